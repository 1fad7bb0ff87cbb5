# Bug 1892: A gateway still began an archive in a mount point

**Fixed in part.** The test of the latest fixes at 71161f8b found it. The gateway's own blocks then got 410 once the disk was mounted over them.

**A mount point with a file** passed for an archive, since it was not empty. It must now have an `owner`, an `import` or a folder. That costs nothing. The case `marked_mount_point` failed before.

**A gateway that is restored from a backup** does not take over `archive-path`, and so does not know that it had an archive. Taking it over would also refuse every restore beside a new, empty archive. That has not been tried.
The case `mount_point_after_a_restore` is expected to fail.
