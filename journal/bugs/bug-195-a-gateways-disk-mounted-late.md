# Bug 195: A gateway went on using a disk that was mounted after its start

**Fixed.** [Bug 174](bug-174-a-disk-mounted-late.md) was the same fault in validators.

**How it showed.** A tester of the clients found it on real processes. A block got 200, and the machine crashed. The gateway started on the bare mount point, and its disk came a moment later.
It stayed ready, called that block unknown, let a second gateway start on the folder, and wrote a sibling beside the block. [Bug 196](bug-196-two-files-with-one-number.md) followed from that.
On another chain's disk it overwrote `final`. That chain's gateway then believed the wrong tip for good, and signed a block on it.

**The cause.** A gateway locks and reads its folder once, and later writes by path. Nothing checked that the path still led to that folder, and `final` did not name its chain.

**The fix,** in `gateway/src/disk.rs`. Before each write and each removal, and twice a second, the gateway checks that `owner` at its path is the file that it has locked. If that is another file or none, it stops with a message.
`final` now holds a copy of `owner`, and is ignored if that differs.
The payments producer cannot start without its ledger, but would have overwritten one that was moved into its place during a command. It makes the same check with its lock file.

**The tests.** `nothing_is_written_or_removed_in_a_folder_that_came_after_the_start` and `another_chains_final_tip_is_not_believed` in `gateway/src/disk/tests.rs`,
`it_stops_when_its_folder_is_exchanged` in `gateway/tests/gateway/disks.rs`, and `a_ledger_that_came_after_the_start_is_left_alone` in the payments producer's `store.rs`.

**What it cost.** Two `stat` calls for each write or removal. A gateway stops if its folder is emptied, or is away for a moment, and must be started again.
A `final` of the older form is ignored with a warning, and the network gives the tip again. So the directory keeps its version.

**What was not kept.** A validator's marks tell a backup from another disk, because it writes its data again over a backup. A gateway does not, so it needs no marks.

**Its limits.** Blocks that were taken on the bare mount point stay there, so the disk is an old one, as in [bug 13](bug-13-gateway-lost-disk.md).
A mount in the instant between a check and its write lets that one write through. The check does not see files that are copied into the running gateway's own folder.
