# Bug 4640: a revival made a lapsed block final

**Fixed in part.** An outside review found it by reading.

**How it shows.** A block lapses, and its team is told that it will never be final. Every disk with that relay block is then lost. The revival finds the block pending, and keeps it if it has a certificate or [is valid](bug-4019-a-revival-frees-a-saved-blocks-place.md). A team that has sent its contents again on another chain pays twice.

**The cause.** The evidence took only proofs of finality, and discarded those of lapses.

**The fix.** The proof of a lapse is evidence too, from any validator's disk, or through `migrate prove`. A gateway keeps those of its last lapses for that. Such a block and its descendants stay out, and the successor bars it. It costs a gateway one file for each lapse, and 16 at most.

**What remains.** If nobody has the relay block or the proof, the revivers cannot tell that history from one without the lapse. That takes the loss of two thirds of the disks, or liars among the rest.

**The tests** are `the_proof_of_a_lapse_keeps_its_block_out_although_the_relay_block_is_lost` and `the_proof_of_a_lapse_is_kept_in_the_data_directory`, and in the long tier the case `a_lapse_outlasts_its_relay_block`. None shows the rest, or a running gateway's part.
