# Bug 4252: an operator that had missed a turn abandoned its whole data in a revival

**Fixed.** Bundles of which two whole disks had chunks got 503.

An outside tester of the operator's tools found it, in every run. The operator put the stopped epoch's genesis in place of its own, as the manual says. The service then founded the first epoch again in an empty folder.

**The cause.** The first epoch's data is the disk itself, and the service knew that only through `genesis.json`.

**The fix** is that of [bug 4247](bug-4247-a-moved-home-counted-as-a-lost-disk.md): the disk itself is among the folders that are asked what they hold. When such an epoch ends, only its own files are deleted, since the later epochs lie inside it. It costs nothing more.

**The tests** are `an_epochs_data_is_found_under_any_name_that_a_founding_gives_it`, and in the long tier the case `a_missed_turn_is_revived`.
