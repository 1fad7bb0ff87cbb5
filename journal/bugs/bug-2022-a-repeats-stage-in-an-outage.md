# Bug 2022: In an outage, a repeat got 200 with a stage that was out of date

**Fixed.** The check of the clients' record at a33eabe7 found it. A gateway that could reach no validator said that a final block was `received`, and waited for two backers.

**The cause.** A repeat of a queued block gets 200 without a current look, since the block is on disk whatever has become of it.

**The fix.** Its `waiting_for` now says that the validators do not answer, and that it may have come further. That costs nothing.

**The stage** is then a lower bound, and the status says so to programs, with `at_least`. There is no stage for "unknown", and 500 would withhold the one thing that is certain, that the block is taken.

**The test** is the case `repeat_in_the_dark`.
