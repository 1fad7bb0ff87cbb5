# Bug 1013: In an outage, the repeat of a final block's post is called not taken

**Fixed in part.** The test under load at 17f47d9e found it. With the quorum gone, the repeat got 503, although the gateway called the block `final`.

**The cause.** A post that was turned away was compared only with the queue, which a final block has left.

**The fix.** It is also compared with the final children that the ledger has proofs of. If its parent may lie below the final tip, and the child is not known, the answer is 500. Nothing else was tried. A gateway on an empty disk that has not learned its tip also answers 500 (`an_empty_disk_does_not_call_the_repeat_of_a_final_block_untaken`).
A gateway cannot tell that it has missed the child of its newest block, on an old disk or as a standby, so a post there still gets 503. Otherwise every post in an outage would get 500, which both judges forbid.
`a_standby_does_not_call_the_repeat_of_a_missed_block_untaken` is expected to fail.

**The cost.** Some posts that were not taken get 500. Both answers ask for a repeat.

**The test** is `in_an_outage_the_repeat_of_a_final_block_is_not_called_untaken`.

**A wider fix that was taken back.** A second gateway also answers 503 to the repeat of an included block whose header no validator gives. We reproduced that against stand-in validators, and made it 500. But a rival's post then gets 500 too, which `it_gives_out_no_sibling_of_a_block_that_was_included_during_the_post` and the outside check's promise 17 forbid. The 503 speaks only of that one post, and the manual has a team repeat after it, so it stays.
