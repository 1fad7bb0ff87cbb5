# Bug 4001: one start with a wrong key deletes the queue

**Fixed.** An outside tester of the clients started a gateway for 2 s with another key file. With the right key again, 19 of 20 blocks that had got 200 were nowhere.

**The cause.** The core dropped every post if its key was no producer's, and the edge deleted a dropped post's bundle at once. A planned change of keys did the same to a gateway that was running.

**The fix** has two parts.

- Records have no signatures, so the queue now waits for whichever key is a producer's. `waiting_for` and `/readyz` say so, and new posts get 403. The queue of an earlier release waits too.
- A dropped post can still become final, so its bundle stays, and is served, until its number is decided. [The decision](../decisions/gateway/a-post-is-kept.md) has the bound.

**It costs** disk for dropped bundles. And a change of keys no longer empties a queue, so whoever wants that uses `lattice gateway queue drop`.

**The tests** are `a_key_that_is_no_producers_holds_the_queue_and_says_so`, and the cases `wrong_key_holds_the_queue` and `stated_heads_behind_a_twin`. Tests that changed a key only to have a block dropped now use an order with `--from`, or `queue drop`.
