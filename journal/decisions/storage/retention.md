---
round: 2
topic: "Closing the holes"
summary: "Neither a second saving nor a jump of the clocks may cut a block's 24 hours short."
---

# Three ways to cut a block's day short

A saved block must last 24 hours. Two readings left three ways in which it might not. Each was first
reproduced in the simulator, and its test in `sim/tests/retention.rs` failed on the old code.

## Saved twice within an hour

A chunk gets 25 hours, so that saving it again soon afterwards needs no write. Repair took the last of
those hours for slack, and skipped such a block while it was still promised. It now restores a block right up
to its holders' deadline. The restored chunk gets that same deadline, so repair prolongs nothing.

## Saved again after it was orphaned

A ruling's age was taken as proof that a block had expired. But a dropped block can be saved again, and
was then refused as "expired" while every holder had its chunk.

| option | verdict |
|---|---|
| Holders refuse a block that has a ruling | A holder that lost its disk or jumped to a snapshot does not know the ruling. Not built. |
| Only finality proves expiry, and a dropped block is treated like one without a ruling | Chosen. Repair asks the holders for their deadline, and "expired" needs their denials. |

The price is a lookup among all validators for each dropped block that is repaired. Our first test used the
invalid block's child, which backers refuse. It takes a grandchild.

## Most clocks ahead

Relay time follows the clocks after a minute, so one bad time server could make most validators delete
chunks early. With four clocks two days ahead, a final block was gone for good within 81 relay blocks.

| option | verdict |
|---|---|
| Count only the time for which the validator has run | It also covers a wrong clock at the start. But the count must be kept on disk for each chunk or segment, and a test would have to simulate a whole day of running. Not built. |
| Never believe a jump until the next start | A validator that started with a slow clock would never prune. Not built. |
| Delete by the lowest that the clock has been, against the monotonic clock, in the last 25 hours | Chosen. Whatever was saved before a jump has had its life when the jump is believed. |

After a real correction forward, a validator keeps up to two days of chunks for one day. A validator that
*starts* with a wrong clock still cannot tell that from a long outage.

Our first version never believed a jump if the clock was read often, and so would never have pruned again.
Its unit test found that.
