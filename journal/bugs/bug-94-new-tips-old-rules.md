# Bug 94: a gateway gave a chain's new tips with the rules and limits of the old ones

**Fixed.**

**How it showed.** A tester of the clients found it on real processes, with no liar. Validators' answers to one read were 3 s late, and meanwhile the last block before an upgrade became final.
The gateway gave the new tips with the old rules, limits and schedule. No validator ever had that state.

**The cause.** So that no final tip went back, the gateway remembered the newest, and wrote it into older answers.

**The fix.** That mechanism is gone. The gateway asks validators to consult a quorum first ([bug 62](bug-62-stale-no.md#at-the-gateway)), and passes on what they say unchanged.
That has all that was final before the request, so a tip still never goes back from one answer to a later request. Deriving the rules again would not have sufficed, since a chain update may have come with the block.

**The test.** `new_tips_are_not_given_with_the_rules_of_old_ones` in `gateway/tests/gateway/lagging.rs` failed before.

**The cost.** Every read of a chain at a gateway takes a tick of 100 ms and a round trip more, or up to 2.4 s among 600. It is 503 while no quorum answers.

By reading, this also keeps a second gateway from giving the payments producer a tip that is behind its ledger, which it took for another chain's.
