# Bug 1020: A distant gateway signed a sibling of a final block

**Fixed.** The check of clients' records at 17f47d9e found it. Of two producers, one was 150 ms from the validators and posted every 4 s. It got 200 on a parent whose other child was already final, six times of six.

**The cause.** [Bug 325](bug-325-gateways-in-turns.md) left two exceptions: a post within a second of the last, and one that kept its rhythm, went by a look up to a second old.

**The fix.** Every post and `/prepare` takes a look that began after it arrived, unless the post has `current=false`. The rhythm and the look ahead are deleted.
Keeping the exceptions for chains with one producer key would leave a failover, in which two gateways share that key.

**The tests** are `an_old_tip_takes_no_post_behind_a_queued_block` and `a_post_that_comes_when_it_is_expected_needs_a_look_too`. Two tests demanded the exceptions, and [were changed](../reviews/changed-tests.md#with-bug-1020).

**The cost.** A post takes a round trip and one request to each validator. [Earlier runs](../decisions/reads/current-reads.md#a-gateways-posts) measured 0.12 s among 13 validators 100 ms apart, and 40 to 49 ms against 4 to 6 among 600 on one machine.
So a producer that waits for each answer needs `current=false` if its interval is shorter than that, as in [bug 180](bug-180-one-post-for-each-round.md). In the first seconds of an outage, posts get 503 where some were queued.
