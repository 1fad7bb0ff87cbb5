# Bug 123: a block that lost to a sibling can get "try again" for as long as its chunks are kept

**Open.** No answer is wrong, and the bundle is served.

**How it showed.** It was reported as a lead: the status and the proof of such a block are 503 for good. In the simulator, a loser was `received` while no ruling on an invalid block had expired.
After one had, it got "try again" at once and after 14 hours, and `no-record` after 28, when its chunks had gone. So it ends, but late.

**The cause.** It is the cost that [the second fix of bug 53](bug-53-skipped-ruling.md#the-second-fix) names. The state forgets a chain's invalid blocks once their number is final.
From then on a validator cannot tell a loser from an invalid block whose ruling is over, unless the chain had 16 final blocks between that ruling and the loser.

**What could be done.** None of these was built.

- The state could keep each chain's highest number at which a block was dropped. Any block above it has had no ruling. That is the right fix for all but the losers at or below that number, and it changes the format of the state.
- A validator could remember the same by itself. That is lost at each restart or snapshot.
- `received` could be false, and `no-record` would deny a block that is saved.

**The test.** `a_block_that_lost_to_its_sibling_keeps_its_stage`, in `sim/durability`, is expected to fail.

**Who found it.** A tester of the clients listed it as a lead, and a developer reproduced it.
