# Bug 4440: a restart brings back a dropped transaction, which pushes out an accepted one

**Fixed.** A tester of the fix for [bug 4360](bug-4360-a-restart-forgets-transactions.md) found it, before any release had that. A payment was dropped for lack of money, and its sender used the nonce for another. After a restart the first was back and ran, and the second was gone.

**The cause.** The pool's journal had only arrivals. Its author knew that dropped ones could return, and wrongly thought that harmless.

**The fix.** It also has the hash of each transaction that is dropped or replaced. What waits at a renewal goes into a file of its own, before the new one, so that no later drop can be overtaken by it.
A restored transaction is not asked for its money again, since that may be in another that waits.

**The cost.** One write for each drop.

**The test** is `pooling::a_restart_brings_back_nothing_that_was_dropped`.
