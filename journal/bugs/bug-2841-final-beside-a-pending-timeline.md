# Bug 2841: the library calls a block final beside a timeline without approvals

**Fixed:** such a status has no timeline. It is [bug 2645](bug-2645-a-final-block-with-an-old-timeline.md) by a second way, which that fix missed.

`client/src/stages.rs` raises a pending block's stage to `final` if it remembers its quick proof, and keeps the pending timeline. A gateway passes that on.
So the answer shows a final block with no approvals and no end, and a later one gives another timeline (P4, P117). The block itself is approved and final.

The case `trial_changes` showed it in 3 of 15,771 requests, by the rules `earned` and `onward`. To see it, ask a gateway for a status with a short `wait_ms`, just as the quick proof comes.
