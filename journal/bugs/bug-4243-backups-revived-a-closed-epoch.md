# Bug 4243: with their backups, operators revived an epoch that had closed, and chains forked

**Fixed.** A chain got two final blocks of one number, and both proofs verified with the first genesis.

An outside tester of the operator's tools found it, in every run. Three of four operators lost their machines after a turn, restored the documented backup, and ran `migrate join --absent 1`.

**The cause.** Since epochs turn by themselves, every backup soon names one that has closed. The only guard was the note of an endorsement beside the key, and no backup has that. So a missing note was taken for "this key has endorsed nothing".

| option | what decided it |
|---|---|
| Keep the newest genesis among the backed-up files | A backup is as old as the day on which it was made |
| Refuse if no disk at all has a relay block | One operator who slept through the turn has such a disk, and makes a quorum with two who have only backups |
| Demand an option for each lost disk | Operators would give it as a matter of course, and it says nothing about the epoch |
| **Count those who would know** | Chosen |

**The fix.** An operator *would know* of a closing if its key still lies among its notes, or its disk has the relay chain. Any other binds itself only after over a third have. A closing takes a quorum, so one of those has endorsed it, and refuses. Meanwhile the command says why it waits, and can be withdrawn. `--change-failed` stands for the operator's word.

**The cost.** If over two thirds lose both their homes and their disks, the revival needs that option. And the count trusts what it counts: liars who bind themselves are among the third, and so is a whole home that was restored from before the turn. That is [bug 4521](bug-4521-restored-homes-revive-a-closed-epoch.md). Bugs [4480](bug-4480-a-revivals-backup-counted-as-notes.md) and [4481](bug-4481-older-backups-counted-as-notes.md) were holes in this fix.

**The tests** are `backups_alone_revive_no_epoch_since_it_may_have_closed` and `a_backups_files_are_no_notes`, and in the long tier the case `backups_revive_no_closed_epoch`.
