# Bug 174: A validator overwrote a disk that was mounted after its start

**Fixed.** It came from the fixes of bugs [126](bug-126-replaced-relay-blocks.md) and 127.

**How it showed.** A tester of the operator's tools found it on four real processes. After a power cut, two started 5 s before their disks were mounted, and so ran fenced on the bare mount points.
When the disks came, each took that for a restored backup and wrote what it held there. That replaced the intact record of votes by a fenced one, and overwrote a segment of proofs. The network had stopped for good, as in [bug 36](bug-36-a-third-fenced.md).

**The cause.** A running validator assumed that whatever appears under its path is older than what it holds. The stores know their files only by name, so even their plain work can overwrite or remove another disk's.

**The fix,** in `node/src/data.rs`. Each start leaves an empty file with a random name in the data directory. A backup of the running folder has only marks that the process knows, and any other disk has one that it does not.
The stores look for such a mark before they open or remove any file, and the process looks every second. It then stops, and has written nothing there.

**The tests.** `a_validator_that_started_before_its_disk_came_leaves_that_disk_alone` in `cli/tests/watching.rs` compares every byte, and fails without the fix. The tester's script holds with two mounts and with four renames.

A second tester emptied the folder under a running validator. It wrote its stores again but no mark, so at the next late mount that disk passed for a backup.
The process now leaves its mark again within a second. `a_validator_marks_its_folder_again_if_the_marks_are_removed` fails without that.

**What it cost.** One listing of the data directory for each file that is opened or removed, and up to 32 empty files. A backup that is over 32 starts old is taken for another disk: the validator stops without first writing what it holds.

**What was not kept.** Comparing the two records of votes would have saved the record, but not the segments. A fence also lifts within seconds in a live network, and the empty disk's record is then the newer one.
Holding on to the folder by its handle would have undone the rescue of a folder that is removed.

**Its limits.** Votes that it cast on the bare mount point are not in the disk's record, so the disk is an old one, as in [bug 12](bug-12-old-disks.md). That is the same as if it had been stopped before the mount.
A validator that runs on a backup cannot tell the original from a backup, if the original was not started again after the copy.
