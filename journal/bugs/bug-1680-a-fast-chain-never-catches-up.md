# Bug 1680: After an outage, a fast chain that is far from its backers never catches up

**Fixed.** No answer was wrong, but it broke the 60 s on true machines and without liars. The work on [bug 1320](bug-1320-lax-backers.md) found it by reading, and the simulator confirmed it with the real client's state machine.

**How it showed.** In [`fast-outage`](../../experiments/lax-backers/fast-outage.toml), a chain makes a block every 100 ms, its backers are a round trip of 200 ms away, and the quorum is lost for 20 s.
Afterwards five blocks a second became final, for as long as the load lasted.

**The causes** were both in the producer.

1. A held block was handed in only once two backers had taken its parent, and every new block was held behind it. So the queue left at one block in each round trip.
2. A queued block whose one try had failed waited for its parent's certificate. Such blocks were saved one after another.

**The fix.** A chain's blocks of 6 s form a *convoy*. Only its first block waits to be taken before the next leaves. A queued block whose try has failed is held again while its parent is stuck, and has another try when that moves.

| one simulated run each | longest wait, s | final of 1,200 |
|---|---|---|
| before | 120, and growing | 916 |
| convoys of 1 s | 43 | 1,200 |
| **convoys of 6 s, and the second try** | 31 | 1,200 |

The chain has caught up 55 s after the outage.

**The tests** are `ten_blocks_a_second_catch_up_after_an_outage_over_long_round_trips` in `sim/hardware`, and one for each cause in `client/src/deliver/tests/holding.rs`.

**The cost.** A convoy can leave into a credit that has room for only its first block, and the others are then refused once. Chains with an interval of 6 s or more have no convoys.
