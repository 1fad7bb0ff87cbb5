# Bug 2847: after a revival, the service deleted an epoch that still had to serve

**Fixed.** The act `rotated` showed it with seed 1. No release had it.

A turn closed epoch 1, and epoch 2 was revived as epoch 3 a minute later. Ten seconds after their restart, all four services logged "epoch 1 has long retired", and deleted its chunks and proofs. The retention was a day (P2, P119, P326).

`service/src/outlived.rs` took an epoch to have retired if the next but one needed nothing of its own predecessor. A revived epoch has copied its predecessor, and so says that at once, although the epoch before that still serves.

**The fix.** Only an epoch that has waited out a whole retention counts, and no revival.

**The tests** are that act, and the case `services_are_revived`.
