# Bug 1181: an import kept an older mailbox

**Fixed.** The test of the gateway's fixes at 55d2f5e1 found it.

An import never replaces a sound file, and every mailbox had one name. So the backup's newer one was left out. [The fix of 1167](bug-1167-backup-over-mailbox.md) gives each its number.

A backup of only `mail` stopped the start, since it has no `owner`. It is now taken. The case `imported_mailbox` tests both, and neither costs anything.
