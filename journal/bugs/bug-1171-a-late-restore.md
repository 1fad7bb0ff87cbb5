# Bug 1171: a late restore deleted queued blocks above the tip

**Fixed.** The test of the operator's tools at d3265877 found it.

**How it showed.** A backup with a queue was restored two days after a change of validators. The 27 blocks above the tip were called `expired`, and never became final.

**The cause.** A block whose number's proof had expired got no twin. So the tip's parent was unknown, the tip was not recognised, and its children were signed on the old id.

**The fix.** Parents are not compared where the parent's proof has expired. The bundle still is.

**The test.** `a_queue_crosses_onto_the_tips_twin_although_earlier_proofs_have_expired` failed before.

**The cost.** None.
