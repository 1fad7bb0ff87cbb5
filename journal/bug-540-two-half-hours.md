# Bug 540: A client could be told "saved" of a block with less than a day left

**Fixed in part.** It was found by reading, and no run has shown a loss. It takes a block that is handed in again, and a lying backer who shows an old certificate.

**Two allowances were added up as one.** A holder signs again for 30 minutes without moving its chunk's deadline. A client then took that certificate for 30 minutes more: 15 of grace, and 15 for which it remembered the answer.
The floor leaves 40 minutes for both, so the chunks could go 23 hours and 40 minutes after the client's "saved".

The client's grace is now four minutes, so the sum is 38. That costs a survey every four minutes. A later floor would have cost every disk 2%, and a shorter free time would have made a chain pay again for a block that only waits.
`a_certificate_that_was_recent_once_does_not_stay_so` now waits for ten minutes, where it waited for thirty.

**What stays open.** The client counts its grace in ticks, which stand still in a stall, and the floor's clock counts the stall. So a certificate from the last four minutes before a stall of some hours still passes just after it, and its chunks have that many hours less.
They have still had their day since they were first saved. To close this, a validator's status could say how much of the clock has passed since a tick, and the client could go by that.
