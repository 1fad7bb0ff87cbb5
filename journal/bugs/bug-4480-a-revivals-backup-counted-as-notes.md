# Bug 4480: the backup that follows a revival got past the guard against closed epochs

**Fixed.** A chain got two final blocks of one number, and both proofs verified with the first genesis.

An outside tester of upgrades found it in the fix of [bug 4243](bug-4243-backups-revived-a-closed-epoch.md), in every run. A network was revived, and its operators backed up the new files, as the manual asks. It turned. Three of four then restored those backups, and revived the closed epoch without a warning.

**The cause.** The guard took the note of a founding for a file that no backup has. But a revival writes that note among the files that operators must back up. The later note of an endorsement was in no backup, and its absence was believed.

**The fix.** A revived epoch's note of founding counts for nothing. Such an operator would know of a closing only by its ceremony's notebook, or by its disk. Leaving the note out of the backup was no option, since it keeps a key from being founded twice.

**The cost.** A home that was founded by a turn has no notebook. If it is revived and then loses its disk, it counts like a backup in the next revival of that epoch. If two thirds are in that state, they need `--change-failed`.

**The tests** are `no_backup_of_a_revived_or_older_epoch_has_notes`, and in the long tier the case `backups_of_a_revival_wait`.
