# Bug 720: After a stall of over a day, a block could be included whose chunks were gone

**Fixed.** It was found by reading, while [bug 540](bug-540-two-half-hours.md) was being worked on.

A holder signs again for half an hour without moving its chunk's deadline. Ticks stand still in a stall, so that vote still counts after it. But the clock counts the stall,
so after some 24 hours the floor passed the deadline at once. A pruning could then beat the block's inclusion, and its producer would hear `saved` of a bundle that nobody had.

| option | |
|---|---|
| Count the floor's 40 extra minutes in ticks | It closes all of 540 too. It was built. But nothing could then be freed for 40 minutes after a stall, even on a full disk, and every test that skips a day would have had to play 400 ticks. |
| Holders remember what they have signed for again | A restart forgets it. |
| Every new vote moves the deadline | A write for each vote, and a restart would take it for a new saving. |
| **A stall counts for at most a retention time until the earlier votes have lapsed** | Chosen. It puts that one pruning off by six ticks. |

The test is `no_stall_frees_a_chunk_while_a_vote_for_it_counts`.
