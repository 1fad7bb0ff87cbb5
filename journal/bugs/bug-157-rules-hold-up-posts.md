# Bug 157: a post without a head held up all others while rules were fetched

**Fixed.**

**How it showed.** A second reader saw it in the fix of [bug 135](bug-135-large-rules.md). With validators that begin to give the rules and stall, a post without `head` then had no answer in 100 s.

**The cause.** Posts are taken one at a time, and that post fetched the rules in its turn. It also held the lock that the end of a failed block needs.

**The fix.** The rules are fetched by a task of their own (`gateway/src/rules.rs`). Posts wait for it only during its first 5 s, and then get 503. The task goes on, so large rules still arrive over a thin link.
Waiting outside the turn was the other option. But a later post would then take the parent, and the waiting one would land on top of it without its sender knowing.

**The test.** `gateway/tests/gateway/slow_rules.rs`. Before the fix its first post ran into the test client's limit of 100 s.

**The cost.** If rules take over 5 s to come, posts without a head get 503 until they are there, where they used to wait. Running the rules still takes place in the post's turn, and their fuel bounds that.
