# Fault tests that were changed after they failed

The rule is to fix the system, not the test. A test that is itself wrong may be replaced by one as
strict, and someone who did not write the change must check that. These are the checks, made from
the history of every test, checker and scenario up to 7559221. No scenario was ever changed.

| change | was the old test wrong? | is the new one as strict? | what was done |
|---|---|---|---|
| **Plans without a progress check** (2a0605e). Liars that forged votes and then restarted fenced themselves. At 6, 9 or 12 validators that left no quorum, and such plans were checked for safety only. | Yes: progress is promised only with more than two thirds honest. | **No.** It exempted 138 of seeds 0 to 2999 from all checks of recovery, and from rebuilding their saved blocks. | The exemption is gone. A liar now hides its forged votes from its own validator. All 138 pass in full. |
| **The fixed seeds** shrank from thirteen to ten in the same commit, unremarked. | No. | **No.** | Restored. They pass. |
| **Repair says "done"** while a block that could not be fetched is retried (ebb2694, 2a0605e, 24dfda7, af99dfa). This changed the system, but what it changed is the figure that the test reads. | The test was right, and so was the aim: a block that was never saved must not keep repair busy for ever. | **No.** Any six failures counted as "never saved", even lost messages about a *final* block. Repair also said "done" without having read one inventory, and a chunk that a spot check found first was not counted. Operators wipe the next disk on that word. | A block on the log is never given up. Another is only when two thirds have answered and too few hold it. Enough inventories must have been read. `sim/tests/repair.rs` fails without each. |
| **A crash at every sending** restarts its victim when the crash comes late. | Yes: it left a crash armed with nobody to restart the victim, and then asked that victim for a block. | Yes. The crash still strikes, and every point is still tried. The three planted bugs that drop a sync are caught. The old form was never committed, so this rests on its author's account. | Nothing. |
| **The 24-hour test names its backers** (63b4f2e). | Yes: it requires exactly `data_chunks` honest holders, and a drawn backer could be one too many. It failed on that requirement, not on a loss. | Yes, with the same requirements. | Nothing. |
| **Two planted bugs expect other words** (ea487c3). | Yes, both. | Yes. "Sent before it was synced" is seen at the first vote, where "contradicted itself" needed luck. Skipping the re-encode may now also show as a dispute whose outcome is the opposite of the truth, which is as grave. Neither accepts a mere stall. | Nothing. |
| **The checker allows for rot in a write under way** (ef281f9). | Yes: R3 and R10 promise a sync, not that no bit flips. | Yes. It undoes only the flips that the simulator made, and still looks only at synced bytes. | Nothing. |
| **The checker accepts an upheld block without a draw** (ef281f9). | Yes: R7 says that an upheld block counts as approved. | Yes. It counts the two thirds itself, and still compares the outcome with the truth. | Nothing. |
| **Liars stick to their story** (85125b8). | Yes: a liar's own gate stopped it, which says nothing about honest validators. | Yes. The liar lives longer. | Nothing. |
| **The outside check closes its record before it stops the network** (02dcbaf). | Yes: its one failed fetch was cut off by its own shutdown, 0.2 s after the end. | Yes. | Nothing. |
| **The outside check waits only for "synced"** after a fault that spares the disk (02dcbaf). | No. | **No.** Faults now come faster, which is harsher, but the 90 s in which to have every chunk again went with the wait. | The judge reads those 90 s from the record, counted from a validator's last fault. The recorded full run passes it. |
| **The client's fuzzer rewords an assertion** (93f25a9). | No: it found a real bug, and the client was fixed. | Yes, it is the same condition. | Nothing. |
| **A stalled upload keeps its seat** raced with the server's reading of the body. | Yes. | Yes, says a second reader (3dee775). It waits until the seat is taken, and asserts the same. It fails when the fair time is ignored, and when nobody is ever evicted. | Its wait had no end, so a seat that was never taken would have hung it. It now fails after a minute, which a third reader found no weaker. |
| **A liar stops backing once the block is in dispute, or it is disabled,** after seed 702461. | Yes. A slow liar adopted the jury's "invalid", then finished its rigged backing, and its own gate stopped it. An honest backer would have found the same as the jury. | Yes: no check changed, and such a backing could no longer reach the log. A second reader agrees. | Nothing. |
| **The throttle's tests give it late timers** (71c41f7), as its rule now asks for them. | Outdated by the new rule. | **No,** said a second reader: two of them then passed on punctual timers alone. | Their timers are now late throughout (2385de2). A third reader planted seven bugs in the throttle, and **one still got through**: counting chains that spread in vain among the working ones. By its reading the old test caught that, as late blocks turned the throttle on there, and now the log's lag did. A new assertion catches it. A fourth reader found that nothing else was weakened, and that the planted bug fails at that assertion. |
| **The audit lets a block go after a short retention** (1234179). | Only for retentions shorter than a run. | At 24 hours, yes. **Otherwise no:** "unknown" was retried until the retention was over, and then excused. | The first such answer is the one that counts (2385de2). A third reader found that right, but **not enough**: a lost block answers 503, and that too was retried until it had expired, and then excused. Now a 503 "unavailable" to a question asked within the retention counts as well, unless the block comes back. A fourth reader found that strictly stricter, and added a test of how the answers are dated. Still excused: "busy" or no answer until the retention is over, and a wrong "unknown" after which the block comes back. |
| **The outside check's last kills excuse nobody, and one tampering delays later events too** (aea1159). | New kills at the end had blunted both. | Yes, says a second reader. | Nothing. |
| **Rotten twins count as damage** (0c6d301), after seed 501912. This changed the system, and only added to a test. | No. | Yes, says a second reader. The new assertion fails without the fix. | The fix was right but narrow: it needed both headers legible and at most ten bad bytes. [It is now wider.](store.md#what-one-sync-cannot-tell) |
| **Tests of real processes reserve their ports,** after two in `cli/validator` failed once under load, with no output kept. | Yes, though we cannot show that this was that failure. Ports were drawn from 5,000 and let go at once, so two validators could get the same one (we estimate one run in 100). 96 runs on one busy core passed. With only 30 ports, four runs of five failed, one of them in two tests. | No assertion or wait changed. With 36 ports, five of five pass. A second reader agrees, by reading: validators use no UDP, so the held twin shuts out only other tests. | Nothing more. |

When `Lapsed` became `Released`, its test in `sim/retention` had to change. A reader who had not written that found it
stricter, and so too `relay/escalation`. But the test in `priority.rs` had lost three assertions about jurors. They are back.

The short outside check then failed once, on promises 17, 30 and 39, with eight wrong answers "from v7". But v7 was dead.
The check's own impostor had its address, and a reader that was still asking there noted the lies under v7's name. This
began when the impostors were kept up for 20 s, and the three runs before had been lucky. The judge now leaves out what
is asked at a dead validator's address once an impostor has it. A second reader confirmed from the record that this
explains all eight and hides no real answer, and asked for the same for event streams.
