# Bug 1006: A gateway that slept through four changes never started

**Fixed.**

**How it showed.** The test of the operator's tools at 17f47d9e found it. The gateway crossed, called a file that it had just written damaged, and advised deleting the queue.

**The cause.** A block whose proof has expired keeps its old header. `describes` tried the sizes of only four epochs, and the queue took its "no" for damage.

**The fix.** `describes` tries every size that the network has had, so the archive's own loop over epochs is gone. The queue tells damage by its checksum alone.

**The test.** `a_gateway_that_slept_through_four_changes_finishes_its_queue`, in `cli/tests/carry_over/changes/backups.rs`.

**What it cost.** A false bundle costs one encoding for each size that the network has had, where it cost at most four.
