# Bug 4029: a gateway that was away calls its own final blocks `expired`

**Fixed.** An outside tester who recorded clients' requests kept a gateway off for longer than proofs last. It called its blocks `expired`, although the chain's tip was in its own queue.

**The cause.** It followed headers down from a quick proof, but not from the final tip or a later ruling.

**The fix.** It does so from all three, at no cost that we could measure. Where another producer's blocks lie between, and their headers are gone, `expired` is still all that it knows.

**The test** is `posts_whose_proofs_have_expired_are_final_if_the_tip_descends_from_them`. Three tests expected `expired` of such blocks. Two now expect `final`, and one has a tip that no header links to.
