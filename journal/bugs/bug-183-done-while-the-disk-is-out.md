# Bug 183: `chunks_missing` was 0 while the disk read nothing

**Fixed.** It broke P60. An operator who went by that word could have replaced a disk whose chunks were needed.

**How it showed.** A tester once saw it on real processes, and a developer reproduced it there and in the simulator. All reads failed at four validators of four. In the simulator, each held none of its chunks after 25 s,
and counted none as missing. Only proofs that could not be read either kept the count above 0, if there were any. The chunks came back up to a minute after the disks did.

**The cause.** The count knew only of chunks that were lost and still wanted. In an outage at many validators each hears that the others lack theirs too, and writes its own off.
In an outage at one, the chunks are restored from peers, since writes still work, although they cannot be read either.

**The fix.** The store now knows when its disk reads nothing ([bug 182](bug-182-lists-wait-after-an-outage.md)). `chunks_missing` is at least 1 from a failed read of a chunk or a proof until another read has worked.
After an outage, it stays so until all that could not be read has been tried again. What the validator tells its peers has not changed.

**The tests.** `repair_is_not_done_while_no_disk_reads` and `repair_is_not_done_while_its_own_disk_does_not_read`, in `sim/durability`, fail without the fix.
`a_bad_sector_does_not_pass_for_an_outage`, in `store/outages`, guards against a count that never ends.

**What it cost.** After a bad sector the count is above 0 for at least two seconds, and after an outage for about four.

**Its limits.** An outage counts only once a read has failed, and the scrub reads a share of the chunks only at each pruning. A byte that the system serves from its cache passes for a disk that works, and that is the rule ([bug 215](bug-215-the-probe-reads-the-cache.md)).
The count speaks only for its own validator, so an operator should see 0 at all of them before replacing a disk.
