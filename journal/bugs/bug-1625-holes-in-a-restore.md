# Bug 1625: Five holes in the restoring of a gateway's backup

**Fixed.** A review of the gateway's fixes found them by reading. None of the fixes costs anything.

| what happened | the fix | the test |
|---|---|---|
| A second process imported into a running gateway's folder, and renamed the backup, before it met the lock. | It takes the locks first. | `a_backup_adds_what_is_lacking_and_replaces_nothing_sound` |
| A sound file of letters kept out a backup's of the same name with more messages. | `mail/merge.rs` adds what only the backup has. | the case `longer_letter` |
| A backup's `epoch-N` hid the failed blocks of a new disk, so its copies of them went on. | Those records move into that folder. | `a_backups_folder_of_an_epoch_hides_no_death` |
| Of three letters that overlap, a file could go while part of it was not taken. | A start gives each part a file of its own. | the case `overlapping_letters` |
| A mount point cannot be renamed, so the start failed. | The log says so, and each start imports it until it is unmounted. | by hand, since a mount needs root |
