# Bug 182: After a long outage of reads, `chunks_missing` stayed at 1 for minutes

**Fixed.** No answer was wrong, and nothing was lost. But the operator could not replace the next disk meanwhile.

**How it showed.** The check of the promises found it, in the new act `long_lost`. All reads failed at four validators of four for 220 s. The chunks came back, but `chunks_missing` stayed at 1 for 95 to 114 s, against a limit of 90.
`inventories_in_doubt` was 0. After an outage of 130 s it took 7 s.

**The cause.** A segment in which a read has failed counts as one missing thing until it has been examined. An examination gives up after 16 failed reads. It began again only when one of the segment's records
came back, or at the next pruning, which is two minutes away on an idle network. If peers had restored those records first, none came back. In the act, the segment was one of the proofs. One validator read its own again, and the other three restored theirs from it and then waited.
So it depended on whose pause between tries ended first, and the act sometimes held.

**The fix,** in `store/src/writer/outage.rs`. After a failed read, a store reads one byte every two seconds until that works. If it did not work at first, the disk was out. Then every examination that gave up
begins again at once, and all that could not be read is tried again at once. That holds for every store, so also for the proofs.

**What failed on the way.** The first guess was the pause before a doubted list is read again. A patch that ended those pauses (commit 8cf63c0) did not cure it, and was taken out.

**The tests.** `a_store_is_whole_soon_after_an_outage_without_a_pruning`, in `store/outages`, and `repair_is_done_soon_after_an_outage_in_which_peers_restored_the_chunks`, in `sim/durability`, fail without the fix.

**What it cost.** While a disk is out, each store with a failed read tries up to three more reads every two seconds. If its newest segment is empty, it writes one record of 57 bytes to have something to read.

**What is left.** A validator does not learn that a *peer's* outage has ended. If that left its repair in doubt, it reads the lists again after a pause that can be about as long as the outage.
