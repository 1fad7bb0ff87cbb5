# Bug 4482: a latecomer whose service started first keeps running the stopped epoch's validator

**Fixed.** We saw no loss and no wrong answer. Latecomers are under a third, so they finalize nothing in the stopped epoch.

An outside tester of upgrades found it, in every run. Three of four operators revived a network. The fourth's service started and found the revival, and its operator then ran `migrate join`. The service still started the stopped epoch's validator beside the new one. That wrote in the old data directory, and never retired, since its epoch never closes.

**The cause.** The service ran every validator that had a configuration, and only a timely `join` replaces the stopped one's.

**The fix.** The service stops a validator once the newest genesis shows that its epoch was revived, and never starts it again. That also covers a latecomer who never joins. Its data stays for `join` to read, and its operator deletes that as after any revival.

**The tests** are `only_a_revival_shows_that_an_epoch_has_stopped_for_good`, and in the long tier the case `a_latecomer_leaves_the_stopped_epoch`.
