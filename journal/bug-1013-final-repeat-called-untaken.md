# Bug 1013: In an outage, the repeat of a final block's post is called not taken

**Fixed.** The test under load at 17f47d9e found it. With the quorum gone, the repeat got 503, although the gateway called the block `final`.

**The cause.** A post that was turned away was compared only with the queue, which a final block has left.

**The fix.** It is also compared with the final children that the ledger has proofs of. If its parent may lie below the final tip, and the child is not known, the answer is 500. Nothing else was tried. A gateway on an empty disk that has not learned its tip still answers 503.

**The cost.** Some posts that were not taken get 500. Both answers ask for a repeat.

**The test** is `in_an_outage_the_repeat_of_a_final_block_is_not_called_untaken`.
