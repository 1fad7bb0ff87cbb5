# Bug 540: A client could be told "saved" of a block with less than a day left

**Fixed.** It was found by reading, and no run has shown a loss. It takes a block that is handed in again, and a lying backer who shows an old certificate.

**Two allowances were added up as one.** A holder signs again for 30 minutes without moving its chunk's deadline. A client then took that certificate for 30 minutes more: 15 of grace, and 15 for which it remembered the answer.
The floor leaves 40 minutes for both, so the chunks could go 23 hours and 40 minutes after the client's "saved".

The client's grace is now four minutes, so the sum is 38. That costs a survey every four minutes. A later floor would have cost every disk 2%, and a shorter free time would have made a chain pay again for a block that only waits.
`a_certificate_that_was_recent_once_does_not_stay_so` now waits for ten minutes, where it waited for thirty.

**After a stall.** The client counted its grace in ticks, which stand still in a stall, and the floor's clock counts the stall. So a certificate from the last four minutes before a stall of some hours passed just after it, and its chunks had that many hours less.

A tick's day begins with the first step of the clock after its votes have lapsed. A validator's status now has `unaged_tick`, the oldest tick whose day has not begun, and the client takes no certificate of an earlier one.
The clock's time since a tick would not have done, since the clock counts a stall only nine ticks after its end.

The tests are `a_certificate_whose_day_has_begun_is_not_reported`, which failed before, and `only_an_unaged_tick_has_a_whole_day_left_after_a_stall`.

**The cost.** A certificate that has lapsed loses the rest of its grace at the clock's next step, which comes every eight minutes. Validators that do not give the member are judged as before.
