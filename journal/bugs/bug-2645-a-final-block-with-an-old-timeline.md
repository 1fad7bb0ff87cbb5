# Bug 2645: a block with a quick proof is called final beside an older timeline

**Fixed.** Such a status now has no timeline. The act `revivals` shows it at times, by the rule `earned`.
The first fix missed a second way, which an outside tester of the core showed in version 4. That is [bug 2841](bug-2841-final-beside-a-pending-timeline.md).

A gateway takes a validator's status of an included block, and raises its stage to `final` if it has the quick proof. It keeps the `timeline`, which then shows no approvals and no end.
So the answer describes a block that is final without approval, and a later one gives another timeline (P4, P117). The block itself is approved and final.

It showed in two of 23,042 requests, among seven validators 100 ms apart. To see it, ask a gateway for a block's status without waiting, just as its quick proof comes.
