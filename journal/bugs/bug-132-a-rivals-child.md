# Bug 132: `wrong-parent` was said of a parent that had no child, and became final

**Fixed.**

**How it showed.** A tester of the clients had two gateways of one chain hand in siblings. The first had also queued a child of its own block. A post to it on the other's block got 409 "that would fork the chain".
That block then became final, and the same post got 200.

**The cause.** The gateway took whichever block had the next number for the parent's child, without looking at that block's parent.

**The fix.** Only the parent's own child, or a final block, is in the way. Any other post goes on as one whose parent is not the newest block: it gets 409 if the parent has lost to a final block, and otherwise 503.
That also covers a rival's child that is included and not final.

**The test.** `a_parent_that_may_still_win_is_not_called_wrong`, in `gateway/tests/gateway/answers.rs`.

**The cost.** A post on a parent that will lose is told so only once the rival is final.
