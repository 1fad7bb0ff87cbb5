# Bug 1013: In an outage, the repeat of a final block's post is called not taken

**Fixed.** The test under load at 17f47d9e found it. With the quorum gone, the repeat got 503, although the gateway called the block `final`.

**The cause.** A post that was turned away was compared only with the queue, which a final block has left.

**The fix.** It is also compared with the final children that the ledger has proofs of. If its parent may lie below the final tip, and the child is not known, the answer is 500. Nothing else was tried. A gateway on an empty disk that has not learned its tip also answers 500 (`an_empty_disk_does_not_call_the_repeat_of_a_final_block_untaken`).

**The cost.** Some posts that were not taken get 500. Both answers ask for a repeat.

**The test** is `in_an_outage_the_repeat_of_a_final_block_is_not_called_untaken`.

**A wider fix that was taken back.** A second gateway also answers 503 to the repeat of an included block whose header no validator gives. We reproduced that against stand-in validators, and made it 500. But a rival's post then gets 500 too, which `it_gives_out_no_sibling_of_a_block_that_was_included_during_the_post` and the outside check's promise 17 forbid. The 503 speaks only of that one post, and the manual has a team repeat after it, so it stayed for a time.

## The rest

A gateway cannot tell that it has missed the child of its newest block, on an old disk or as a standby, so a post there still got 503. Each fix had added one more case of doubt to a list.

Now the list is of what is certain (`gateway/src/repeats.rs`). A post that names its parent gets 429 or 503 only if that parent has failed or has another final child, or if the gateway follows the network and has all of the parent's children.
Every other gets 500 with `Retry-After`. That covers an included child whose header nobody gives, the child of another gateway's stored block, and a held block's body in another envelope.

**The tests.** `a_standby_does_not_call_the_repeat_of_a_missed_block_untaken` failed before. `a_standby_does_not_call_the_child_of_a_stored_block_untaken` was written with the fix.
Six tests of the gateway demanded 503 of a blind gateway, and now demand 500. Both judges allow such a 500 only for a post with a parent, with `Retry-After`, and during a fault or just after one.

**The cost.** In an outage, every post with a parent waits for up to 20 s and then gets 500, where it got 503. The `lattice-payments` of 17f47d9e gives up at a 500, and claims nothing.

A block that is only in another gateway's queue still [cannot be seen](bug-1622-refused-by-new-rules.md).
