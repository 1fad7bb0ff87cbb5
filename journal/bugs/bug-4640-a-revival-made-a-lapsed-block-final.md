# Bug 4640: a revival made a lapsed block final

**Fixed in part.** An outside review found it by reading.

**How it shows.** A block lapses, and its team is told that it will never be final. Every disk with that relay block is then lost. The revival finds the block pending, and keeps it if it has a certificate or [is valid](bug-4019-a-revival-frees-a-saved-blocks-place.md). A team that has sent its contents again on another chain pays twice.

**The cause.** The evidence took only proofs of finality, and discarded those of lapses.

**The fix.** The proof of a lapse is evidence too, from any validator's disk, or from a file that is given to `migrate prove`. Such a block and its descendants stay out, and the successor bars it. That costs nothing.

**What remains.** If nobody has the relay block or the proof, the revivers cannot tell that history from one without the lapse. That takes the loss of two thirds of the disks, or liars among the rest. A gateway does not keep that proof, so a team must save it from `/v1/blocks/ID/ruling`.

**The test** is `the_proof_of_a_lapse_keeps_its_block_out_although_the_relay_block_is_lost`.
