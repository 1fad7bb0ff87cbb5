# Bug 54: a retry of a post got 409, and its block became final

**Fixed.**

**How it showed.** A tester of the clients paused a gateway for longer than proofs are kept. Its block ended as `expired`, and was the chain's final tip. A post on that block got 200, and the same post again
got 409 `wrong-parent`. A team that believed it would send the contents twice.

**Cause.** The gateway has its final tip in two places. The copy in the chain's terms is not renewed when one of its own blocks becomes final, and the search for a post's parent used that copy.

**Fix.** It uses the newer one, `Ledger::final_tip`, both to find the parent and to say that an expired block does not lead there. Nothing else in the gateway decides a post by the old copy.

**Test.** `a_post_on_an_expired_block_that_is_the_final_tip_can_be_repeated` in `client/deliveries` fails without the fix. The tester's case holds on real processes.

**Cost.** None.
