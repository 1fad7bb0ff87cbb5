# Bug 2583: lent blocks that overran were pending for 74 s

**Fixed.** It was never released. The tests of the costliest allowances found it, and we had not run them before landing.

**The cause.** The meter's pool had 36 s of declared time. A block may run for twice what it declares, and every chain can do that at once.

**The fix.** The pool has the 24 s that the registrar sells, so lending adds no pending time to the worst case. **The cost** is that a network which is sold out lends no more time than each chain's own credit.
