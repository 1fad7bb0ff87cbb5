# Bug 4242: a service founded a revived epoch a second time, beside its whole data

**Fixed.** The new validator had no fence of its own, and the chunks from before the revival were never used again.

An outside tester of the operator's tools found it, in every run. It took a revival after a turn, and then a lost home or one damaged genesis file.

**The cause.** The service knew an epoch's data only by the name that it gives such a folder. `migrate join` gives another. And the disk's note `saw-open` said that no later epoch had been founded on it, which `join` does not keep true.

**The fix.** Before it founds an epoch, the service looks for a folder that has that epoch's mark, as in [bug 4247](bug-4247-a-moved-home-counted-as-a-lost-disk.md), and goes on with that. It refuses to choose between two. A revived epoch whose data it cannot find starts fenced.

**The cost.** A service that takes a revived seat without `migrate join` now starts fenced, so it votes only once it has caught up.

**The tests** are the case `moved_homes_are_revived`, and `an_epochs_data_is_found_under_any_name_that_a_founding_gives_it`.
