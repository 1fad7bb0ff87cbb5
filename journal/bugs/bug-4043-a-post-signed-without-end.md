# Bug 4043: a gateway signs one block without end, and eats all memory

**Fixed.** An outside tester of the clients found it in plain use, on a chain with `--mean-cpu-ms` and a gateway that had just started. The gateway answered nothing, grew by over 100 MB a second, and mostly did so again after a restart.

**The cause.** Backers declined a parent's measured time, so its child was signed again with its own. Then they declined that child. The gateway remembered declines by block, and asked about the post's block with the greatest id. If that was the first one, it saw no decline, and made the declined block once more. That never fitted, and each record began another turn of the same pass.

**The fix.** A decline belongs to the post. A post that has had all its time keeps it, also across a restart.

**Its kind** is a step that writes a record and changes nothing. There are now three guards.

- A block that is signed again must pass the very test that its predecessor failed. Otherwise its post is dropped, with its bundle kept.
- A second such loop was in the mending of a damaged bundle, if validators gave other bytes than the record named ([4007](bug-4007-another-envelope-under-an-id.md)). It now writes a record of those bytes.
- A pass that takes 10,000 turns breaks an invariant, so the process ends at once.

The other loops of the core each end a post, strike a listed block or go back an epoch in every turn.

**It costs** nothing that we could measure. A gateway that has just started still measures too little, and its first blocks are then signed twice.

**The tests** are `a_post_that_is_declined_after_its_parent_gets_all_the_time`, which ran out of 2 GB before, and `a_header_that_was_queued_with_another_envelope_gets_its_own_from_the_validators`.
