# Bug 1865: A gateway imported a later epoch's backup, and then called its own data another's

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it. The fixes of bugs 1582 and 1943 had brought it.

The import knew the newest epoch, and the start only its genesis file. Now a start whose directory was begun in no epoch of that file looks for the newest too, and goes on there. If it finds none, the error names the cure.

**The test** is the case `backups_of_a_later_epoch`. **The cost** is that look at each such start.
