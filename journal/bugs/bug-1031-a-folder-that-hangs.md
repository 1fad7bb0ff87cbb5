# Bug 1031: Blocks waited for the folder of compiled code

**Fixed.** The test of other systems' reports at 17f47d9e found it. With a named pipe in the place of a file in the shared folder, a block was still `received` after 65 s.

**The cause.** A run read the folder on its checker's thread, with no limit.

**The fix.** Every use of the folder has a thread of its own, and is waited for 2 s beyond any wait for a lock. While one is overdue, the folder is not used: rules are compiled and kept in memory, and the log says so.
Reading only on the compiling thread would have hung that thread, and left every chain interpreted. A run now looks in the folder once for each set of rules.

**The test** is `a_file_that_hangs_is_done_without_until_it_answers`.

**The cost.** The runs that meet the hang first wait 2 s.
