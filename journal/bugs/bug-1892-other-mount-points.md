# Bug 1892: A gateway still began an archive in a mount point

**Fixed.** The test of the latest fixes at 71161f8b found it. The gateway's own blocks then got 410 once the disk was mounted over them.

**A mount point with a file** passed for an archive, since it was not empty. It must now have an `owner`, an `import` or a folder. That costs nothing. The case `marked_mount_point` failed before.

**A gateway that was restored from a backup** did not take over `archive-path`, and so did not know that it had an archive. The import now takes it before all else.
It does so once, and notes that in `imported-archive-path`: a backup may stay in place, and would bring the file back after the operator has removed it. The case `mount_point_after_a_restore` failed before.

**The cost.** A restore beside a new, empty archive at the old path is refused, until `archive-path` is removed as the error says.

**Its limit.** If the backup itself holds the archive, since that lay in the data directory, it is restored to that place whether or not a disk belongs there.
