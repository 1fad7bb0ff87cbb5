# Bug 1527: Posts kept a gateway from following a change of validators

**Fixed.** The test of the clients at a2351c27 found it. With 16 posters, the chain stood still for 80 s.

**The cause.** The crossing waited for its turn behind every post, and each asked the closed epoch in vain for 5 s.

**The fix.** Once the chain has arrived, a post gives its turn up and waits for the next epoch's gateway. The crossing waits for one post at most. It costs nothing. The test is the case `posts_during_a_change`.
