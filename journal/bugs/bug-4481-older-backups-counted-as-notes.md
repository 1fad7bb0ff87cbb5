# Bug 4481: backups from before the hand-over to version 5 revived the closed epoch

**Fixed.** Chains forked, as in [bug 4243](bug-4243-backups-revived-a-closed-epoch.md).

An outside tester of upgrades found it, in every run. A running network of version 4 handed its chains over. Three of four operators later restored the backups that they had made before, and `migrate join --absent 1` went on at once.

**The cause.** The guard left out every genesis before version 5, since those epochs close only by their operators' own commands. But a backup does not show those commands either.

**The fix** removes that exception for all versions. Every release's ceremony leaves a notebook beside the key, so old homes count as new ones do. The manual now asks for a new backup after a hand-over.

**The cost.** If two thirds of an earlier version's operators have lost both their homes and their disks, the migration needs `--change-failed`. Version 4 needed no option for that. The command says so while it waits.

**The tests** are `no_backup_of_a_revived_or_older_epoch_has_notes`, and in the long tier the case `backups_of_version_4_wait`.
