# Bug 4247: after a turn, `migrate join` took a whole disk for a lost one if its folder had moved

**Fixed.** Final blocks were reverted, and nothing said `LOST`.

An outside tester of the operator's tools found it, in every run. Two of four operators had lost their disks, and the other two had moved their homes or their data. The final tip went back from block 7 to block 2.

**The cause.** An epoch's configuration names its data by an absolute path, and only the service's start rewrote that. `migrate join` read the old path, and took a missing folder for a lost disk without a word.

**The fix.** The service and the command now find an epoch's data in one way, by the mark that each folder has of its epoch. This also mends bugs 4242 and 4252. If there is no such data, `join` says so at once with `LOST`, while the operator can still interrupt it.

We did not make a lost disk need an option. Operators who follow version 4's manual give none, and the others' disks mostly make up for it. A disk that is merely not mounted thus still counts as lost, if its operator reads past that line ([bug 4520](bug-4520-an-unmounted-disk-counts-as-lost.md)).

**The cost** is a listing of two folders when an epoch is founded or its data has moved.

**The tests** are the case `moved_homes_are_revived`, and `a_revival_reads_the_data_where_a_moved_home_has_it_now`.
