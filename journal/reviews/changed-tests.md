---
round: 1
topic: "Tests and reviews"
summary: "Somebody else checks every fault test that was changed after it failed."
since: "It covers all rounds."
---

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
| **Rotten twins count as damage** (0c6d301), after seed 501912. This changed the system, and only added to a test. | No. | Yes, says a second reader. The new assertion fails without the fix. | The fix was right but narrow: it needed both headers legible and at most ten bad bytes. [It is now wider.](../decisions/storage/store.md#what-one-sync-cannot-tell) |
| **Tests of real processes reserve their ports,** after two in `cli/validator` failed once under load, with no output kept. | Yes, though we cannot show that this was that failure. Ports were drawn from 5,000 and let go at once, so two validators could get the same one (we estimate one run in 100). 96 runs on one busy core passed. With only 30 ports, four runs of five failed, one of them in two tests. | No assertion or wait changed. With 36 ports, five of five pass. A second reader agrees, by reading: validators use no UDP, so the held twin shuts out only other tests. | Nothing more. |

When `Lapsed` became `Released`, its test in `sim/retention` had to change. A reader who had not written that found it
stricter, and so too `relay/escalation`. But the test in `priority.rs` had lost three assertions about jurors. They are back.

The short outside check then failed once, on promises 17, 30 and 39, with eight wrong answers "from v7". But v7 was dead.
The check's own impostor had its address, and a reader that was still asking there noted the lies under v7's name. This
began when the impostors were kept up for 20 s, and the three runs before had been lucky. The judge now leaves out what
is asked at a dead validator's address once an impostor has it. A second reader confirmed from the record that this
explains all eight and hides no real answer, and asked for the same for event streams.

## Who checked the changes since 17f47d9e

A reviewer who wrote none of them read every test that lost or changed a line. [Another page](milder-checks.md) has the earlier ones that became milder.

| change | verdict |
|---|---|
| `clients/logs.rs` waits for a refusal's line | As strict on the line. It may now come within 120 s, like the next one that the test reads. The old form raced with the log's writer. |
| Gateways in tests waive the token (bug 1240) | As strict, and `edge/tokens.rs` tests the default. But the case `doors` was missed, and timed out on a gateway that rightly started. It now waives the token too, and holds. |
| `edge/archives.rs` fills a gap through `import` (1004) | The same assertions. Copying over an archive, as version 2 advised, is no longer tested. |
| `freeing.rs`, `idle_mailbox` and the minute with too little CPU are no longer expected to fail | Stricter. |
| Two `a_saved_block_is_served…` and `liars_and_a_wrong_clock…` lose lists too (1009) | As strict. That keeps their premise, a validator without the chunk. Seeds, limits and assertions are the same, and a new test delivers the lists. |
| The two tests of a restart beside a silent holder are turned round (1009) | Stricter on safety: the 0 that they demanded loses a block. They give up that a restart ends its repair beside a silent liar, so bug 90 is wider again. |
| `a_post_that_comes_when_it_is_expected…` demands 503, and `an_old_tip_takes_no_post_behind…` has a third case (1020) | Stricter. |
| `posts_in_a_row_need_fewer_rounds…` posts with `current=false` (1020) | **Milder on speed.** It no longer holds a plain post to bug 180, which is that fix's cost. |
| `it_gives_out_no_sibling_of_a_block_that_was_included_during_the_post` demands 500 for 503 (1223) | As strict. The code is still exact, and it now also demands an empty queue. |
| `changes/backups.rs` | Stricter. A definite refusal fails at once, a final id must be the old one or replace it, no `join` may end, and one test moved to the landing check. |
| `mail_outlives` also removes the validators' mailboxes (1220) | As strict. It needs that to reach the same 410. |
| `unread_mail` demands the exact count for `uncertain` (1166) | Stricter. `silent_partner` keeps the doubt tested. |
| `clients/schema.rs` expects 410 of the new route for mailboxes | As strict for all other routes. It does not check that route's 200. |
| `PROMISES.md` is reworded | No number is gone, and its five exceptions are. |
| `carry_over/payments.rs` and `site.rs`, `edge/main.rs` and `https.rs`, `workers/faults.rs`, the gateway's `archives.rs` and `repeats.rs`, `machine/outgoing.rs`, `disk/unrecorded.rs`, and the cases' helpers | As strict. Only helpers, imports and names changed. |

## Changes since f62fe12

Someone who wrote none of them compared each old test with its new form.

| change | was it justified? | is the new one as strict? | what was done |
|---|---|---|---|
| **The ceremony's cheat carries a proof of possession** (e062dbf). | Yes, the format changed. | No assertion changed. Its bent commitment is now refused for its proof, and its second dealing still has shares that do not fit. | Nothing. |
| **The exact fuel is 7,013** (30349e0). | Yes, entering a loop has a price. | Yes, it is still exact. | Nothing. |
| **The scheduler's tests** (eab25c6). | Yes. | Yes. A dispute's half has the same 10% margin. A long check no longer gives way within its own chain, by design, and the test between chains now asks for an exact wait in all three shares. | Nothing. |
| **The greeting's version test moved** (f2308f0). | Yes. | Yes, with the same two assertions. | Nothing. |
| **Chain updates' limits** (b0cba71, 6290f15). | Yes. | Yes. The debt's test replaces "too fast" and also checks the end of the wait. Both halves of the size test assert their limit, and the oversized module is now one byte over. | Nothing. |
| **Large relay blocks** (b0cba71, 6290f15): 64 KiB on 37 validators, not 900 kB on 16, and 3 s for each part of an upload. | Yes, no chain update is that large now. | Not by itself, since the block is smaller. But 12 validators drop it and not five, the counts are still exact, and `consensus/blocks.rs` tests pieces with a third silent. The 3 s only bound a test's set-up. | Nothing. |
| **A certificate takes exactly its need** (b0cba71). | Yes: a lower level can be met on the way, which R6 allows. | Yes. It still asserts that one approval fewer rules nothing. | Nothing. |
| **Seeds get hardware, and every eighth a low soundness setting** (99b574d, bed811f). | Yes, or the draw is never tested. | **No.** Those seeds excuse an invalid final block that has a true certificate, and later alarms. Fixed seed 7 became one of them. New kinds of liars also changed every plan, so seed 154 no longer replays the run for which it was chosen. | Seed 12 was added, so thirteen fixed seeds have the full check again. The old run of seed 154 cannot be restored. |
| **Tests ask for a certain draw** (2ac8799). | Yes. | Yes. Each search is for a precondition and not for the outcome, and fails if it finds none. | Nothing. |
| **Repair's "done" while holders are slow** (59bf841). | Yes: the old test required the bug. | Stricter. It forbids "done" at every step and across a restart, and requires it at the end. | Nothing. |
| **Three tests of retention** (59bf841): a slow clock for a late pruner, 23 hours for a year, and one answer for two. | Yes. | Yes. The year is in `sim/answers`, with silent liars as well. | Nothing. |
| **Health allows inventories in doubt** (59bf841). | Yes, where liars are silent. | As strict as before in its arithmetic, but **no seed required "done" any more**, which is the figure that an operator waits for. | Every seed without liars now requires it. |
| **A planted bug moved with the record of votes** (59bf841). | Yes. | Yes, it drops the same sync and expects the same words. It was not run again for this check. | Nothing. |
| **A thin link's first upload ends at 390 to 440 ms** (9e4ac0d). | Yes, two copies now share the link and not three. | Yes, the window is as narrow. | Nothing. |
| **The memory hogs' share** (9e4ac0d), after it failed on its seed. | In part. It failed on 7 of 24 seeds before the change too, which is [a weakness of the system](review.md#what-was-open-then). | **No.** It tried seeds until one passed. | Six seeds now all run, and must reach the old figure on average (45c0d60). That is stricter for the honest chain, and still weaker for any one run of the hogs. |
| **Tests of leaders and deadlines** (9b835d1). | Yes, the mechanism was replaced. | The 1.2 s deadline, the bound of 10 s and the certificate's assertions are kept. **Retries may take 13 tries to reach 100 validators, not 10,** which we have only from its author's account. | Nothing. |
| **The backing test's outsider** (13c6b26), after it failed under a new genesis hash. | Yes: its "outsider" was in the last period's group, which may back. | Yes, no assertion changed. | Nothing. |

## Collectors and admission

Another reader, who wrote none of these, compared them in the same way.

| change | was it justified? | is the new one as strict? | what was done |
|---|---|---|---|
| **The first reader's own changes** (59fef74): seed 12, "done" in seeds without liars, hostile owners in random plans, and the bound on a liar who never finalizes. | Yes. | Yes. They only add checks and load, and the owners are drawn last. | Nothing. |
| **The relay chain's tests of approval, disputes and pools** were rewritten for certificates (fea989f). | Yes. | Yes. One approval too few, a signer counted twice, a ticket from above the level and a disabled signer are all still refused. They now also try six forgeries as evidence, and a signer who is disabled in the same relay block. The larger bound on the state follows the commitment's size. | Nothing. |
| **The tests of escalation and of the reserve** went with their mechanisms (fea989f). | Yes. | **Not quite.** Most have a successor among the collectors' tests. Two did not: that liars who answer one by one cannot put off their replacement, and that a block which many commitments missed knows how few tickets it has. | Both are tested again, the second at the point where the count is made. |
| **A block whose answers have stopped keeps the relay chain ticking** was deleted (fea989f). | Yes. A block's age now moves with the idle heartbeat, so it can lag by a second. | `the_next_team_makes_up_for_lost_tickets` fails if age stands still on an idle relay chain, by our reading. | Nothing. |
| **Honest validators in the relay chain's hostile histories** all accuse an invalid block, and not only those who were drawn (fea989f). | Yes, the relay chain no longer knows who was drawn. | Slightly weaker at 24 validators, where a dispute now gets its votes at once. The assertions are the same. | Nothing. |
| **A third that also holds the network** counts the liars' approvals on the wire (fea989f). | Yes, loose approvals no longer reach the relay chain. | Stricter: every liar must have approved. Both planted bugs in R6 were run against the new code and caught. A threshold one too low made an invalid block final, and counting every tranche as the first left a final block without a certificate. | Nothing. |
| **Only the planted bugs must still apply** to the newest code (fea989f). | Yes. The other five patches change code that is gone. | They name commit f62fe12, and all five apply to it. No test checks that. | Nothing. |
| **The explorer, the metrics, the witness and the order of checks** (fea989f). | Yes. | Yes. They lost only the words and the metric that went, and the witness also hears approvals on their new lane. | Nothing. |
| **The tests of the throttle, of overdue blocks and of the backlog** went with their mechanisms (da937af). | Yes. | Yes. That an outage is no overload, that a slow chain holds up only itself and that disputes do not count are all asserted again, and the new tests add fairness. The count of a large block's copies is still exact. | Nothing. |
| **A drill's wait from acceptance** counts an unfinished block by its age at the end (da937af). | Yes, for runs that are overloaded on purpose. | **Weaker by itself:** a block that is stuck shows as a finite wait. The main wait still counts it as endless and fails the run. | Nothing. Read the two figures together. |
| **The hedge's expected times** moved with its slack (81f391f). | Yes, the value changed by measurement. | Yes. The hedge's own window shrank from 80 ms to 10, and its time-out is now asserted exactly. Two other tests wait 50 and 70 ms longer for the same assertions. | Nothing. |
| **Three tests of a collector poll once more** before they begin, as gathering now has a least duration. | Yes. | Yes, no assertion changed. | Nothing. |


## The last changes of the second round

A third reader, who wrote none of these, compared the commits and ran no tests. That reader agrees with the verdicts above
on the thin link, on the memory hogs (still weaker for any one run) and on the wait from acceptance (weaker by itself).

| change | was it justified? | is the new one as strict? |
|---|---|---|
| **A saved block is handed in again only once it has lapsed** (2aea4a8). | Yes, the old test required the resending that was removed. | Yes. The times are still exact, it forbids a hand-in for 60 s, and a new test covers false witnesses. |
| **The count of chunks on a slow network** (812b3cf). | Yes, it now shares its set-up with a test of late backers. | Yes. It allows the same 100 to 110 chunks, and counts for longer. The block has 1.5 s more in which to be saved. |
| **Three tests of a collector poll once more** (5510ae8). | Yes. | Two are. **The test that liars cannot put off their replacement now shows less,** although its assertions are the same. That commit lets approvals put off a replacement, up to a limit. In the test, half approve after 500 ms, and there the limit equals the ordinary wait. From about 1.15 s on, liars do gain time (1.5 s if half took 2 s), and this test does not reach that case. |
| **Four set-ups keep a block time of 250 ms** (35b4698, 391b7e1, 36a5fd6), as the default fell to 100. | Yes, their times were worked out for 250 ms. | Yes, they run as before. But most tests of the relay chain's state, and those of admission, now miss the default. So do the simulator's random seeds, which use 400 ms or more. |
| **The test of a leader's wait for a beacon** was deleted (8910c85). | Yes, with the only function that it called. | Nothing that remains lost a test. |
| **The outside check's first level is 100 where no level suffices** (eeb515b). | Yes. The judge raised an exception on small networks, and validators use the same cap. | Yes. Each certificate's need is checked as before, and the wide form still fails without a certificate from called checkers. |
| **Busy backers are replaced at once** (93f7c71) watches for 300 ms, not 900, and the third backer is silent. | Yes, so that it fails when the rule is switched off. | Stricter about the rule. It no longer shows that nobody else is asked in the next 600 ms. |

Two of these losses were then made good, by additions that no second reader has checked. Every seed of the memory hogs
must again reach its figure by itself, and a new test drips approvals on a slow network, where liars can gain time.

Since f62fe12, only three older scenario files have changed, and each became tighter in both of its limits (7bafce3):
`full-healthy`, `full-150-down` and `full-third-malicious`. None was deleted.

## One state machine for a delivery

[A second reader](#the-second-reading-of-the-third-round) has checked these.

| change | was it justified? | is the new one as strict? |
|---|---|---|
| **The tests of `Plan`** are rewritten for `Machine`. | Yes, the plan is replaced. | Each case that remains has exact times again. Three promises are given up by design: a saved block is now handed in again after 12 s, a busy backer is asked again after 4 s whatever it says, and a slow network is given more backers every 4 s. Silence counts from 250 ms, not 200. |
| **Two tests of uploading in turn** are deleted, and **a thin link's first upload** ends at 590 to 640 ms, not 390 to 440. | Yes, with the mechanism. Three copies share the link again. | The window is as narrow. |
| **Losers and their children** (`cli/clients`) expects `RefusedByTerms` for wrong rules and keys, and `Undetermined` for an unknown chain. | Yes, "refused" claimed too much. | It has two more cases. |
| **The simulator's honest producers** run the client's machine, and censors lie to them. | Yes. | Every seed's run differs. Honest producers no longer repeat a hand-in at each turn, so a batch failed for want of `hand_in_merged`. The `oversize` producer now hands each block in twice. |
| **Every warning shows when blocks wait** (`sim/http`) now requires `/readyz` to stay 200. | Yes, liars could make every validator unready. | Yes. `lag_s` and the alert are checked as before. |

## The change of engine

[A second reader](#the-second-reading-of-the-third-round) has checked these.

| the change | why | is it as strict? |
|---|---|---|
| **Four tests of the estimate and of long expressions** in `executor/admission` were deleted. | The estimate is gone. | Each cap is now tested at its exact value, and `adversary/shapes` prepares such shapes at full size. |
| **Three figures of fuel and the deepest call** in `executor/verdicts` and `executor/prices` changed, and a run of ten slices takes 10 steps, not 11. | Prices and the stack have changed. | Yes, all are still exact, and every run is also made in slices of 1 fuel. |
| **The frame swollen by the optimiser** in `executor/verdicts` was deleted. | There is no native frame. | The review's larger one is among the shapes, and in `sim/unrunnable_rules`. |
| **Five tests of the compiler's thread, accounts, queue and cache** in `net` and `validator` were deleted. | So was what they tested. | The cache that remains has a test. It no longer keeps one chain from pushing out another's program. |
| **`slow-compile` owners use other modules,** in drills and in the simulator. | Theirs had several results, which are now refused. | Drills use the shape that is slowest to prepare. The simulator charges no time for either. |
| **The review's two tests of unrunnable rules** (`sim/unrunnable_rules`) **failed twice as we brought them in, and were changed.** Their hostile chains now have 16 million more fuel. | Both times the test called an invalid block valid, and so blamed honest verdicts. First we had made its function recurse for ever, and went back to the review's. Then that function, which now pays in advance for arms that it skips, needed over a million fuel, more than its chain had. | We think so. The function, seed, times and expectations are the review's, and the upgrade must now be accepted, where the review let a refusal pass. With that fuel, both still fail on 53d84b8 as the review saw. |
| **`every-owner-attack`** gained 41 hostile chains and a restart of every honest validator. | To hold the shapes to the promise. | Stricter. Its limit is the same. |

## Pushed entries, the secret order of holders, and admission windows

[A second reader](#the-second-reading-of-the-third-round) has checked these.

| the change | why | is it as strict? |
|---|---|---|
| **`relay/inclusion`** no longer expects a saved certificate of a later period to be refused. | That refusal was a stall. | The refusal of an old period is still tested, and `sim/stalls` has the attack. |
| **`consensus/entries`** counts entries sent, not fetched, and its test of spare entries is deleted. | Names are gone. | Unit tests of the outbox cover spare entries. |
| **`consensus/blocks`** is rewritten for pieces. A relayer may send 11,200 bytes, not 11,000. The test of relayers has a block of 12 KiB. The test of halving is deleted. | Whole blocks no longer go through relayers, and a piece carries a proof. | The bound is 2% looser. The test of pulls later failed when pulls became quicker, and we changed the pulls. |
| **Leaders that freeze together** may cost four deadlines, not one. | Doubting is deleted. | No. That property is given up. |
| **A leader's pool** keeps one entry of votes from a sender, not 64. | A validator has one at a time. | Stricter. |
| **`sim/attacks`** also decodes pieces when it censors. | Small blocks now travel as pieces. | Yes. |
| **The tests of fetching** have other times, and those of data chunks first, peer scores, hedging and the old window are replaced. | So are the mechanisms. | The times are exact again. |
| **`relay/admission`** is rewritten. | The budget is replaced. | It has the same cases of overload and fairness, but for backers that apply the window. The relay chain's own limit is now wider. |
| **The outside check's wide form** sets `--idle-blocks 0` in place of a small budget, and **`mechanisms.txt`** loses two counters and renames one. | The option and the mechanisms are gone. | Refusals must still be provoked. |
| **`consensus/catching_up`**: every peer that is asked drips its snapshot, and not validator 3 alone. | It failed when a change moved the random draws, because validator 3 was never among the few who were asked. | The bound is the same, and there are three liars in place of one. |

## The second reading of the third round

A second reader, who wrote none of the system, compared every test, checker and scenario of 53d84b8 with those of 8e4f8ca.
No scenario's limit was loosened. The rows above stand, but for these.

| test | what the reader found | what was done |
|---|---|---|
| **`relay/admission`,** under overload | **Weaker, and its row did not say so.** It had 30 chains, waits under 13 s, and service equal to within one block. It came to have 8 chains, 20 s, and half the mean. | The 13 s are back for 8 chains, both old limits hold for 16, and equal service for 30. **The system does not pass the rest.** With 30 chains a block waits 22.25 s, which is one block of each. With 8, the chains get 32, 26, 24, 8, 8, 8, 8 and 8 blocks. |
| **A healthy network refuses nothing** (`sim/overload`) | **Weaker, without a row.** It still added up the counter of the budget, which no longer exists, and so missed refusals by admission. | It counts them again, and passes. |
| **Three tests of the outbox** | **Deleted without a row,** though only the names in them were gone. | They are back: a spent entry is not sent, modules push out no candidate, and variants take one place. All pass. |
| **What relayers may send** (`consensus/blocks`) | **Weaker without need.** The system keeps to 11,000 bytes. The case of a block that is cut short had gone too. | Both are back. Relayers cannot tell a piece of junk, so that case is now held to the same bound, where it used to be dropped. |
| **A quick third cannot shorten the time-out** | Given up without a row. The time-out now follows the quickest third, so liars can bring it down to its floor of 400 ms. | Nothing. That only hastens further requests. |
| **Leaders that freeze together** | Weaker, as its row says. With it the gate's p99 with a quarter down was recorded anew, from 4.3 s to 6.0 s and then 5.2 s. | Nothing, since the mechanism is deleted. |
| **`sim/unrunnable_rules`** | As strict. The function, seed, liars and times are the review's. A block that ran out of fuel would be invalid and fail the checker, so the recursion really runs. The reader did not repeat the run on 53d84b8. | Nothing. |
| **Other deletions without a row:** asking a second backer for a whole bundle, the oldest block knocking alone in an outage, hoarded turns, and blocks accepted just before the budget fell | Each tested a deleted mechanism. | Nothing. |
| **The outside check's wide form** | **Its new genesis provoked no refusal by admission,** so it failed its own demand for one. | See below. |
| **`consensus/catching_up`** | As strict: the bound is the same, and no draw can now spare the victim. | Nothing. |
| **A drill that falls short** no longer lists late blocks as broken promises. `overloaded` counts the 60 s from acceptance. | As strict. Such a drill still fails, and no older scenario is `overloaded`. | Nothing. |

Two properties are thus no longer tested because they no longer hold: equal service for few chains, and that no chain can push another's program out of the cache.

## The outside check of the third round

The second reader made these changes, and [another reader](#the-last-outside-check-of-the-third-round) has checked them. [The runs](outside-third-round.md) are listed apart.

| the change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| **Check 43** leaves out a tip whose final number is below one that was given before the suspension. | Yes. A validator woke from a pause of 10 s and showed the previous suspension, as it may. The judge took that tip for the start of the present one. | Yes. Only tips that are provably older are left out, and check 52 bounds their age. A new tampering, of 17 blocks in a suspension, is caught. |
| **The wide form has one more chain,** which sends eight blocks at once. | Yes. Its chains' rates put admission's limit above the 16 unfinished blocks, so only a backer that happened to be overloaded refused. | Stricter. The rest of the plan and all limits are the same. |
| **The driver carries on** when a repair is left with only doubts after 90 s. | No. | Yes. Check 18 still fails the run, and the other checks are now made too. |

## The last outside check of the third round

A reader who wrote none of these changes, and none of the system, compared each with its old form on ea42361.

| the change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| **Check 43** leaves out older tips (b6b3ad6). | Yes. In the record of the failed run, the rule drops one of 228 tips. Its validator gave it 0.1 s after waking from a pause of 10 s. | Yes. Final numbers only rise, so a tip from the present suspension is never left out. |
| **The wide form's chain of bursts** (b6b3ad6). | Yes. It demanded a refusal that its load did not provoke. | Stricter. The demand is the same, and it was met 28 times. The new chain's blocks must become final, but their waits are not held to the 60 s. |
| **The driver carries on** after a repair is late (b6b3ad6). | No. | Yes. It records the failure first, and check 18 reports it. It does so for any repair that ends in a second 90 s, and not only for doubts. Later waits excuse doubts, but only in a run that has already failed. |
| **`consensus/catching_up`,** the dripped snapshot (c0a2276). | Yes. It failed because its one liar was never asked, so the attack had not happened. | Yes. The seed, the pace and the bound are the same. With the snapshot's deadline switched off it takes 99 pieces and fails. |
| **`policy/hedge`** expects 105 requests, and then 15 late ones and 18 more (278bfa7). | Outdated: a fetch now asks five in a hundred more from the start. | Yes. The figures are exact, and follow from the rule. It fails without either kind of spare. |
| **Collectors take turns to repeat a certificate** (c535e7c) loses its case of a spare. | Outdated, with the mechanism. | Yes, for what remains. The range of 20 to 39 now includes the two certain sendings, so it has moved by up to two. It fails if collectors take no turns, and if the first two leaders are not sent it at once. |

That reader made one change, before the run. **Nobody else has checked it.**

| the change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| **Check 42** no longer limits the bytes that come before a refusal on `/v1/hand-in/ahead`. | Outdated: padding and bundle now go there unasked, by design. The old rule would have failed the wide form on two refusals, and the form for answers on four. | On the other routes, yes. **On that route nothing replaces the limit,** so a refusal may cost 5 MiB. Only `client/deliveries` tests that later tries cost no more. |

## The last round

A second reader found these replacements less strict than the tests that they replaced, and proposed the changes.

| test | what had been lost | now |
|---|---|---|
| `sim/retention` | The restart after each ageing, and several demands that data is gone. | The restarts are back. The demands are the tests of [bug 85](../bugs/bug-85-kept-too-long.md). |
| `sim/early_expiry` | Its three hours switched off aged nothing. | It also ages for three hours. |
| the act `ageing` | Its hurry hid [bug 86](../bugs/bug-86-chunk-outlives-proof.md). | It demands the 410 before it hurries. |
| `sim/lag` | It lost every answer about the height, so it showed nothing about too few or old ones. | Two more tests deliver those, and demand no signature. |
| `sim/floods` | It demanded "unknown" only of the last 1,000 lookups. | Also of every lookup that began after repair and was not refused as busy. |
| `fixed_seeds_keep_every_promise` | Four more seeds helped to reach its totals. | They help only to get an invalid block included. No single seed is sure to, so that is demanded of the sum. |
| `gateway/lost_disks`, with holders out of reach | It watched for only 50 s. | It watches for 65 s. |
| the case `lost_proof` | Chunks that were left could bring the proof back. | It waits until their files are gone, demands each repair, and asks all four validators. |

**A race in the simulator's tests.** `World::run_heights(1)` returned once one validator had the first relay block. The others still took the relay chain for stalled and refused blocks, so a test that handed
one in only once passed by luck. The helper now waits for them. `crash_at` had a wait of its own for that, which was as strict: it counts its points from the hand-in, so it still covers the block's whole life.

**Only the liars who accuse take turns at false disputes,** after `fixed_seeds_keep_every_promise` had none with [the fix of bug 12](../bugs/bug-12-old-disks.md#why-the-intents-were-held-back-at-first).
No test changed, and each accuser has at least as many turns as before. A second reader found it as strict.

Another reading, of the changes since the fix of [bug 41](../bugs/bug-41-costly-blocks.md), found these.

| test | what had been lost | now |
|---|---|---|
| two tests of neighbours in `sim/costly_neighbours` | Honest backers ended the runs of 104 s after 24 s. | They allow 240 s again. |
| `quick_checks_cannot_evict_a_slow_honest_check_for_ever` | Each chain had room for one pending block, which could throttle the evictors. | Each has room for three, and must have 20 included. No check is evicted in either form. |
| `crash_at` in `sim/restarts` | The helper's wait for all to begin gives up in silence. | It demands that all have begun. |
| `sim/retention` | Only a restart had to free the space. | Five tests demand it before the restart too. |
| the pinned genesis, and `make_room` | They hid a slow return of finality, and that the default genesis is too small for the brief. | Three tests show those, and are expected to fail. |
| the drills | The cap on fuel shortened dear blocks in silence. | Such a run is `NOT PLAYED`. |
| the case `too_slow` | The ending of bug 31. | The case `slow_backers` demands it. |
| the act `ageing` | It measured disks after 132 to 192 s, and not 96. | The act `freeing` plays the old order too. |

## Since every start counts as a loss

These changed with the last fix of [bug 66](../bugs/bug-66-votes-outlive-their-disk.md). A second reader found the first three as strict as before.

| test | why | now |
|---|---|---|
| `a_sample_of_inventories_is_enough_after_a_restart_but_not_after_a_lost_disk` | Its first half required a restart to be done while all of a block's holders were silent, which is bug 67. | `a_sample_of_inventories_is_enough_neither_after_a_restart_nor_after_a_lost_disk` requires it not to be done then, and to be done within the same 60 s once they answer. The second half is as it was. |
| four tests of a start in `validator/src/recovery/repair/tests/proof.rs` | The harness plays a validator whose start is proven. | They clear that flag first. |
| tests that build or match a `Lookup` | It has one more field. | Those that build one send a client's. |
| `the_doctor_tells_a_healthy_validator_from_a_lonely_one_and_a_dead_one` | A validator that starts a moment after the others now counts missing chunks until its proof is done, and the doctor rightly warns of that. | It waits for the count to be 0 before it asks the doctor. |

### Five changes that had no second reader

A reader who wrote none of them compared 5a09828 with 125200a.

| the change | is the new one as strict? | what was done |
|---|---|---|
| **`the_state_shows_which_final_blocks_are_old…`** went with the numbers that it tested (04f8027). | **No.** The archive now says which numbers have expired. Its tests tried single moments, where the old one swept time over blocks that ended unevenly. | `pruning_shows_which_final_blocks_are_old…` in `validator/src/archive/coverage.rs` sweeps the same pauses, and allows no lag. It fails if a proof counts as over a second early. |
| **`client/deliveries/warmth`:** its backers certify the block that was handed in, and not another (9d0c9ab). | Yes. The client now checks the certificate, and no assertion or wait changed. | Nothing. |
| **`cli/validator`:** the test of a panic shares a helper with two new ones (5231dd2). | Yes. It demands the same exit code, and a validator that returns still fails it. | Nothing. |
| **`cli/clients/liars`** reads with `certain_chain` (9d0c9ab), and expects `UnknownSigner` (7094bc5). | Yes. The other way to read is gone, and the liar must still have been asked. The ending is demanded exactly, with the same word. | Nothing. |
| **`outside/history.py`** passes options to `verify` (f1d863c). | Yes. Results are remembered by their options too. Only evidence gets `--offences`, and proofs and forgeries go as before. | Nothing. |

### Reproducers that CI did not run

Five reproducers of bugs 28 and 34 were ignored because they read the wall clock. On crowded cores both tests of `false_pieces` did fail, with 42 and 46 s of the 30 allowed.
CI now runs all five, and `nor_does_it_among_120_validators`, which is unchanged. It leaves out two ignored tests: `cost_at_600_validators`, a measurement, and
`the_default_genesis_ends_sixty_hostile_chains_blocks…`, whose first half alone takes over five minutes of one core.
[A second reader](#with-the-fixes-of-bugs-38-to-120) has since checked these changes.

| the change | is the new one as strict? | without the fix |
|---|---|---|
| **`false_pieces` and `old_certificates`** measure on a clock that counts one thread's work, and never outruns the wall clock (`consensus/tests/common`). Limits, seeds and floods are the same. | On a server's free core it is the wall clock. On a slow or busy machine it allows more, so CI runs them when little else does. | Three relay blocks took 145 s, against 19 s with it. The replays stopped finality for all 120 s, against under 1 s. Those runs had about a sixth of a core for each thread, and a tick of 5 ms, which is now 4. |
| **`old_certificates`** holds its ports. It had let one go for ten minutes. | Yes. Calls to the absent validator are still refused. | |
| **`the_backings_that_a_third_may_send…`** counts its thread's CPU time, and its second is 10,000 checks of a signature. Each backing is now a new forgery. | Stricter: that is 0.35 s on a server. And the old form missed a check of every signature, since good ones are remembered. | With such a check they take ten times the limit, and without it a seventieth. |
| **`many_chains_that_begin_their_uploads_anew…`** runs on a paused clock. | Yes. It has the same six fair times, and a slow machine can no longer let the uploads grow old. | Not tried. |

With free cores, 150 s of that clock were 153 s on the wall, and three relay blocks took at most 17.1 and 13.8 s of the 30 allowed. In six runs on crowded cores they took 16 to 25 s.
The engine's own time-outs still follow the wall clock, so enough starvation could yet fail `false_pieces`.

## Since the fix of thin links

| test | why | now |
|---|---|---|
| `chunks_that_come_slowly_shrink_the_window` | It required the window to halve, which was the most that a round could cut. That is now a quarter ([bug 38](../bugs/bug-38-thin-links.md)). | The same delay must give exactly the rule's value, which is 4/9. |

## With the fixes of bugs 38 to 120

Somebody who did not write each change has read it.

| test | the change | the second reader's verdict |
|---|---|---|
| `a_producer_that_is_killed_while_it_waits_finds_the_head_a_day_later` | It demanded the double payment of bug 98, and now runs `sync` after each kill. | As strict, but for a deadline of 60 s that was lost and is back. |
| `many_chains_that_begin_their_uploads_anew…` | It runs on a paused clock. | As strict: it fails with its mechanism off. |
| `the_doctor_tells_a_healthy_validator…` | See above. | The same assertions, after a bounded wait. |
| `costliest` | Its slow chains have an interval of 4.5 s, since 200 ms is now refused. | As strict: all twelve cases give the same inclusions and disputes. |
| `no_genesis_allows_a_block…` | It founds its network in another way. | Identical. |
| `false_pieces`, `old_certificates` | They measure on a clock that counts work, and CI now runs them. | As strict only on a free, fast core. |
| `the_backings_that_a_third_may_send_in_a_second…` | It counts CPU time and sends new forgeries, and CI now runs it. | Stricter where a signature check takes under 100 µs, and looser on a slower machine. |
| `chunks_that_come_slowly_shrink_the_window` | It expects 4/9 and not 1/2, since a round may now cut the window to a quarter. | As exact as before. |

## With the fix of bug 87

All are in `cli/tests/ceremony.rs`. A second reader found `a_folder_that_swaps…` as strict as before, and the node's `rogue_tests` unchanged in substance. The other three had become weaker, and were mended as the second table says.

| test | the change |
|---|---|
| `a_choice_that_is_written_slowly_is_the_same_for_all` | It was expected to fail, and read numbered choices, which are gone. `a_stranger_who_writes_a_choice_slowly_does_not_split_the_founders` plays the same attack on whole founders. |
| `a_folder_that_swaps_the_choice_cannot_make_a_second_genesis` | Swapping a file no longer gets a choice endorsed, so it forges a quorum's votes to finalize each of the two. The assertions are the same. |
| `a_file_of_holes_is_not_read`, and the cheater of `five_of_seven…` | They use the new functions and letters. |

| test | what the reader found | the mend, which another reader found at least as strict as at first |
|---|---|---|
| `a_stranger_who_writes_a_choice_slowly…` | The attack wrote `choice-0` and `choice-1`, which nobody reads any more. | The first leader proposes the choice, and its only file, `choice-ROOT.x`, is written slowly. Nobody may vote for it while it is short, and the two who find it whole must. It is then cut short again. |
| `five_of_seven…` | The cheater's rubbish and its directory were never read, and no test showed all founders an unsound proposal. | The first leader proposes the rubbish to all, and the directory has its name. Nobody may vote for it. |
| `a_file_of_holes_is_not_read` | It also passed if nothing was listed. | A real file lies beside the holes, and exactly that must be read. |

The first two fail if founders vote for a proposal without checking it.

## With the wait for a retired key's block

`a_wiped_gateway_signs_no_sibling_of_a_block_that_a_retired_key_signed_first` was expected to fail. It demanded that the gateway build on the block unasked, which [it must not do](../bugs/bug-13-gateway-lost-disk.md#the-retired-key-once-more), since the block may be a thief's.
It now demands 503 until the bundle is posted again, and then that block as the parent. Two validators list the block, where all four did. A second reader found it stricter.

## With the rest of the fix of bug 120

| test | the change |
|---|---|
| `so_does_one_that_nobody_notices` | It is no longer expected to fail. |
| Those that forge an inventory, or call `Chunks::hold` | They fill in a new field, with nothing or a fixed period. No assertion has changed. |

A second reader found these as strict, and also the move of `held/tests.rs` to a simulated disk for bug 130.

One change was taken back. On a commit in between, seed 159 failed because a *liar* stopped itself over two verdicts: by its log, it approved an invalid block blindly just as it adopted the true verdict from the dispute.
Excusing that stop in any liar was weaker than before, so the check is as it was. If a seed shows it again, the liar must be mended.

## With the rest of bug 62

| test | the change | why |
|---|---|---|
| `a_validator_that_was_just_cut_off_gives_no_old_tip` | It is no longer expected to fail, and has more routes. | The bug is fixed. |
| `…denies_nothing_that_exists`, `a_true_no_is_given…` | The first reads the chain without `current=true`. The second also reads tips and lists. | That is now the default. |
| the stand-in of the gateway's tests | It gives its old state to `hint=true`, and no longer to a plain read. | Validators do the same. |
| `a_block_has_no_time_of_saving…`, and one read of events in `sim/retention` | They add `hint=true`. | They are not about freshness, and would else depend on a quorum's answer within 4 s of real time. |
| `a_network_that_fails` | Its three stranded blocks are posted through a proxy that passes only reads, just before the second validator is killed and not just after. That takes one more restart of the gateway. | A gateway now takes no post without a quorum. The blocks are still only on its disk, and every assertion is kept. |
| `a_chunk_that_outlives_its_ruling_in_a_stall_gives_no_stage` | It demands `expired` in place of "try again". | [Bug 122](../bugs/bug-122-invalid-after-its-ruling.md). It still gives no stage. |
| `a_block_that_was_saved_without_this_validator_waits_while_cpu_is_short_but_not_for_ever` | It is now `…waits_during_an_overload_but_not_for_ever`. It expects 60 s for 20 s, and the case of an overload with enough CPU waits too. | [Bug 38](../bugs/bug-38-thin-links.md#it-came-back) changed the rule. The cases of a signer and of no overload are as before. |

A second reader found the first seven rows as strict or stricter, but for the read of events in `sim/retention`. That now makes the plain request as well, and asks again after a 503, which a third reader found slightly weaker than at first, and acceptable. The last row has been read only by a maintainer who did not write it.
That reader also found that the new default had disarmed `testing/promises/liar.py`, which now asks for hints, and that no rule would notice an old tip from a validator. `vouched` now covers validators, and `certain` is new.

The stand-in of the payments producer's `cut_off.rs` only gained abilities. The bound of the new test `silent_validators_do_not_get_the_time_of_a_transfer` was raised from a guess of 60 s to the 90 s that its name states,
before its first commit. The reader accepted that, since it still fails without the limit that it tests.

## Bugs 123 and 143

| test | the change | why |
|---|---|---|
| `a_saved_block_is_served_after_every_holder_has_lost_its_archive` | It demands `received` in place of "try again". | [Bug 123](../bugs/bug-123-a-losers-stage.md). The block never had a ruling, and the state now shows that. It still demands the bundle, but no longer of a block without a stage. |
| `strangers_that_hold_sockets_open_or_send_junk_keep_nobody_out` | Its junk begins with the present version of the peer protocol, and not with 1. | The version was raised. With the old one, the junk would be refused at its fourth byte. |
| `an_opening_does_not_take_a_disk_that_is_out_for_damage` | It is no longer expected to fail. It opens as the real process does, after 0 to 12 and 1,000 failed reads, and demands the value. | [Bug 143](../bugs/bug-143-unreadable-record.md). Before, an error would have passed too. |
| `a_start_waits_only_if_a_read_failed_and_no_copy_was_read` | It is gone. | So is the look that it tested. |

## With the seeds at the default block time (bug 49)

`some_seeds_play_the_default_block_time` was expected to fail, and only looked at the first 200 plans. Those plans stay as they are, so that no seed changes.
It now plays three of them at the default block time, and CI plays 48.
With [bug 146](../bugs/bug-146-deadlines-of-another-clock.md), `a_deadline_that_damage_made_up_is_not_taken_for_the_present` lost its second half, which demanded that a start beside an empty archive takes the running time from the bounds.
That rule is gone. Its purpose, that old deadlines neither age young records nor keep old ones for long, is tested by `store/runs` and `sim/tests/durability/running_time.rs`.
## With the rest of bug 13

| test | change | why |
|---|---|---|
| `a_block_that_was_dropped_with_its_key_does_not_hold_its_gateway_up` | Replaced by `a_dropped_block_that_may_be_saved_is_waited_for…`, which has the same two cases and demands 503 until the block is posted again or forced, and by `a_dropped_block_that_is_not_saved_does_not_hold_its_gateway_up`. | It demanded a sibling from the very disk and lists for which `an_old_disk_signs_no_sibling…` forbids one. [The wait is the safe side](../bugs/bug-13-gateway-lost-disk.md#a-dropped-block-is-waited-for-after-all). |
| the two tests of bug 13 that were expected to fail | The mark is gone. | They pass. |
| `validator/src/held/tests.rs`, `sim/repair`, the gateway's stand-in | The first reads all pages of a list, the second passes the new argument, and the third can give pages. | Lists come in pages. The block may now be on any page, where one answer had to list it. |

## The check from outside, after bug 62

It still let an answer be 13 s old, although [bug 62](../bugs/bug-62-stale-no.md#the-rest-certain-by-default) promises that none is older than its question. Every change is stricter.

| check | before | now |
|---|---|---|
| 13 | No tip from a validator that has been cut off for 13 s | 2 s, since the cut is recorded before it is made |
| 39, 52 | No tip lacks, and no 404 denies, a block whose proof was out 13 s before the question | At any time before the question. Two new tamperings are 1 ms late |
| 43 | A suspension shows in tips, and its end in posts, after 13 s | At once. A post may still be taken for 13 s, since it may be a repeat |

`/readyz` keeps its 13 s, which is its promise. The short form passed with these rules. It suspends no chain, so check 43 has not been played as it is now.
## Ages that peers vouch for (bug 85)

| test | the change | why |
|---|---|---|
| `replacing_the_disks_again_and_again_keeps_no_bundle_alive` | It is no longer expected to fail. | That part of [bug 85](../bugs/bug-85-kept-too-long.md) is fixed. |
| `strategies/no-hints.toml` | It also drops and forges `AskAges` and `Ages`. | Every new hint must be in both of its lists. |
| `the_oldest_go_first` | It also removes an entry. | The cache of chunks now does. |

## With the second fix of bug 145

`a_large_copy_is_freed_when_it_expires_and_not_a_life_later` demanded that copying ends within four lives, which was a guess. With the second fix it takes five ever smaller rounds, and 4.6 lives.
The test now allows nine, which follows from the rule, and watches twenty in place of six. Its limit on the space is unchanged.

## The second reading of the changes since ffa1c23

Two testers who wrote none of them read these changes, and found them as strict or stricter, but for the following.

- `a_saved_block_is_served_after_every_holder_has_lost_its_archive` no longer covers the serving of a block that has no stage. `a_saved_block_is_served_although_its_stage_is_not_known` now does, at a holder and at a validator without a chunk. There the stage is unknown because nobody has learnt which rulings are over. The other way to that state takes 65 dropped blocks, and no test plays it.
- `a_deadline_that_damage_made_up…` did not show that any time had passed. It does now.
- The replacement in `key_changes` did not force the case with one validator down. It does now, and the guide says that a post alone does not end that wait.

A third tester accepted the new bound of `freeing`, since four lives was no promise and the bound on space is unchanged. Nothing bounds the bytes that are copied.
The new act `lives` got 700 s in place of the 400 s watchdog, which its plan did not fit. A maintainer who did not write it checked that no rule has changed.

**A drill's wait "from acceptance".** If the proof comes before any certificate, that wait used to count from when the block was ready, and so included the time for which it was refused.
With bug 45 it counted from the first backer that did not turn the block down. That tester showed that this could be after the inclusion, and so too kind. It now counts from the first agreement of any backer. [It can still be late.](#the-time-of-acceptance-in-a-drill)
The 44 and 45 s of `six-hundred-overloaded` were measured before that correction, and may be too low.

## The remaining changes since 5a09828

A reader who wrote none of them compared 5a09828 with db2bcde, for the tests and checkers that had lost lines and had no second reader on record. This was by reading only.

| the change | is the new one as strict? |
|---|---|
| **`cli/clients/devnet.rs`** draws a free port and holds its UDP twin. | Yes. No assertion or wait changed, and the search for a port has an end. |
| **`client/denials`** reads with `certain_chain`. So do `cli/clients/warmth` and the client's fuzzer. | Yes. `chain` is gone, and it passed a doubtful denial on to `certain_chain`. The same lies must still give `Unavailable`. |
| **`consensus/formats`** lengthens the record of votes through `Register`. | Yes. That is where the record now lives. It adds the same byte, and the assertions are the same. |
| **`store/one_key`** and the test of a double put are now in `store/register`. | Stricter. The 2,000 torn writes keep their bounds. Two bad bytes at any place, garbage and heavy damage must be reported at two openings, now when both files have them. Damage to one file must be mended. |
| **`consensus/restarts`,** the damaged record | Stricter. It has twelve rounds for six, and each of the six that spoil both files must fence, where one of any had to. |
| **`relay/disputes`:** an approved block can be accused. **`absence.rs`:** a disabled validator's silence is no denial. **`serving`:** a chunk past its deadline is not denied. | Each old test required a bug (23, 17 and 1), and the new one demands the opposite as exactly. |
| **`sim/answers`** pauses the network where it switched it off. | Its assertions are the same. What it no longer demands, that time switched off counts, is [bug 85](../bugs/bug-85-kept-too-long.md). |
| **The steady clock's unit test** is gone. | So is that clock ([bug 1](../bugs/bug-01-clocks-ahead-at-a-start.md)). |
| **The client's fuzzer** demands a true certificate of every hand-in, reads no body after `HEAD`, and its stand-in drops a request that is begun ahead. | The first is stricter. An answer to `HEAD` has no body, and the stand-in had taken padding for requests. |
| **The outside check's rules 13, 39, 43 and 52** | Stricter, as their section above says. |
| **The simulator's checker** no longer forgives votes after a rollback, and **`new_seeds…`** takes its seeds from the commit. | The first is stricter. The second plays as many seeds, but a rerun no longer plays others. |
| **The drill's audit** treats `no-record` as it does `unknown-block`, and a late sample of the costs stands for those that it missed. | Yes. Both answers count as a loss within the retention, and the samples only measure costs. |
| **The planted bugs** that drop a sync or the fence | The two syncs are the same, in their new places. The fence's patch also takes out the rule that would hide it, and expects the same words. |
| **The planted stalls** get 3,000 runs and `--unpatched`. | **No,** as [bug 48](../bugs/bug-48-slow-ci.md) says itself. They test the search less sharply. No check of the unpatched system changed, but for a stall that such a search used to find by chance. |
| Files that only follow a new field, argument, version or message: `protocol/proofs`, `protocol/signatures`, `store/store`, `sim/search`, `sim/http`, `sim/repair`, `sim/early_expiry`, `cli/offences`, `consensus/leaders`, `client/deliveries` | Yes. No assertion is looser. |

### The time of acceptance in a drill

**It can still be later than the acceptance was,** so a wait "from acceptance" is a lower bound. 74e3a5e corrected only the case in which the proof comes before a certificate.

- When a certificate comes first, as it usually does, the time is the first agreement among the backers whose hand-ins have not failed since. A broken connection and the answer `already-included` count as failures, though neither turns the block down.
  If the first two backers save the block and their answers break off, the wait counts from a third backer's agreement. This rule is the same as at 5a09828.
- In both cases the producer dates an agreement when it hears of it. A small or warm bundle can be backed although the answer never comes, and a later backer's agreement is then the first.
  Where the proof comes first, 5a09828 counted from when the block was ready, so there the present rule is kinder.

The waits that count from when a block is due are not affected, and they decide the 60 s in every scenario that is not `overloaded`. The rule was not changed, and the gap belongs to [bug 49](../bugs/bug-49-mild-checkers.md).
## With bug 197

`an_old_disk_signs_no_sibling_of_a_block_that_it_drops_while_the_lists_come` needed the gateway to hand a queued block in before it had the lists, which is [the bug](../bugs/bug-197-a-queued-sibling.md).
`an_old_disk_signs_no_sibling_of_a_queued_block_that_only_one_list_names` replaces it. It has the same disk, and again one holder is down and one list names the block. It demands the same 503 that names the block.
The holder then comes back, the block is dropped, and the gateway must still wait for it.
**`posts_get_a_clear_error_while_a_full_disk_holds_up_a_burial`.** It asked for 503 to the repeat of a block whose file is still in the queue, which is [bug 200](../bugs/bug-200-a-queued-repeat-called-untaken.md).
It now asks for 500 to that repeat, and for the 503 to another bundle. Both must name the disk, within the same time as before.

## Second readings of the last changes

| the change | who read it | verdict |
|---|---|---|
| The test that bug 197 replaced | a tester of that fix | The old one demanded the bug. The new one is as strict, and also demands the wait after the drop. |
| `posts_get_a_clear_error_while_a_full_disk_holds_up_a_burial`, with bug 200 | that tester, and a maintainer who did not write it | It demanded the false 503. It still demands a prompt and clear 503 for a new block, and now a 500 for the repeat. |
| The rule `schema` of `testing/promises/judge.py` | a maintainer who did not write it | It refused the members of a block's status in a problem document, which the schema allows in words. It now holds them to `BlockStatus`, and still refuses any stray member. One tampering was added. |

## Saved at inclusion

| old test | why | now |
|---|---|---|
| The nine of `gateway/rivals`, one of them expected to fail | They demanded the contest between a queued block and a stored sibling, which is gone. | `nothing_is_built_on_a_queued_block_whose_sibling_is_saved`, among four and five with both siblings held by all: the case that was open. `a_stored_block_is_called_saved_only_once_it_is_included`. |
| Four of `gateway/key_changes`, two of `lost_disks` and one of `long_lists` | They demanded a wait for a retired key's block that is not included. | `no_disk_signs_a_sibling_of_a_saved_block_that_a_retired_key_signed_first`, on an empty disk and on copies from before and after the drop. `a_dropped_block_does_not_hold_its_gateway_up` demands the opposite of the wait. |
| `of_two_files_with_one_number_the_saved_one_goes_on_and_the_other_is_kept` | Saved meant held. | Both are held, and the saved one is included. |
| Three of bug 209 in `gateway/src/disk/tests.rs` | They read which files a start deletes. | The same files. They demand that the block is kept and queued, or that the replacement goes first. |
| The acts `forgetful` and `crowds` | `wait=saved` no longer ends before inclusion. | They wait until the block is stored. Only `once_dropped` waits for inclusion the second time, since holders list its retired key. |
| Both outside checks' lists of saved blocks | They went by the stage. | `is_stored` also counts a block that waits for inclusion, so each must still last its day. |

## A tip's proof no longer expires (bug 216)

| test | what changed |
|---|---|
| `a_chunk_that_outlives_its_proof_does_not_bring_the_bundle_back`, `a_final_block_is_never_unknown_even_on_new_disks` | The tip's proof must now be served. Its bundle must still be expired, and its parent's answers are as before. |
| `what_has_expired_is_gone_over_http…`, `new_disks_remember_which_proofs_are_over…`, `a_liar_cannot_fill_a_new_disk_with_proofs_that_are_over` | The block that must expire has a child, so that it is not the tip. |
| `repair_is_not_done_while_evidence_is_missing`, `proofs_are_over_only_on_the_word_of_a_third_and_one` | The exact count of what is missing has the tip's proof too. |

## Genesis version 2

A new genesis hash gives every seed other leaders. Two tests had passed by the luck of the old ones.

| test | what was wrong |
|---|---|
| `a_block_is_final_one_deadline_after_a_quorum_is_back` | As the comment below it said, it holds only if the next leaders are among those that are down. It now picks them. The other case is open bug 12, with its own test. Seed, numbers and limit are the same. |
| `a_block_that_is_being_saved_when_a_disk_is_replaced…` | It allows 15 s, but its producer hung up 4 s after the hand-in, and nobody else notes a certificate. The new disk epoch now began later, all seven held their chunks within 2 s of the network's release, and nobody listened. The producer now stays. Seed and limit are the same. |

## The rule `siblings`

Its excuse for a block that went with its parent passed three forks that its first form caught, and every form excused a block that was ever seen dropped. A drop now counts only after the block's last sign of life, and a parent's only if it was asked for after that, and before the parent was final. `testing/promises/tests/test_siblings.py` has the eight forks.

## Who checked the changes since d7b9d78

A tester who wrote none of them read each against its old form.

| change | verdict |
|---|---|
| The gateway's tests under "Saved at inclusion" | As strict for a block that is called saved. They no longer protect a stored one against a queued sibling or under a retired key, and the product no longer promises that. |
| `is_stored` in both outside checks, and the act `forgetful` | As strict. |
| The act `crowds` | `among_failures` is as strict. `once_dropped` now tests only an included block, for the reason above. |
| The rule `siblings` | It excuses less than before. But no form of it sees a saved block lose to a sibling that was signed earlier, which is bug 197. The new rule `unbeaten` does. |
| The simulations of bug 216 | As strict. |
| The two tests under "Genesis version 2" | As strict. One arranges the leaders that its seed used to give. In the other only the observer stays longer. |
| `a_start_that_refuses_any_stores_version_leaves_all_data_as_it_is` | Stricter: every store, and every file. |
| `cli/tests/workers.rs`, for `a_run_that_panics_ends_without_a_verdict` | Stricter, since it ends real workers. It kills them, and does not make one panic. |
| Check 42's taps, and the two tests of `deliveries/uploads.rs` | As strict. Each `send` needs its own invitation. |
| The drill's promise "no validator stops by itself" | Only its name changed. |

## With bug 180

| old test | why | now |
|---|---|---|
| `it_signs_no_sibling_of_a_final_block`, `four_validators_cannot_make_it_sign_a_sibling_of_a_final_block`, `an_old_tip_takes_no_post`, `it_is_not_ready_while_the_chains_terms_refuse_every_post` | They demanded a quorum's word for every post, which is bug 180. | They demand the same of a post with `current=true`. **A plain post is held to less:** 503 once the gateway is not ready, `after_a_gap_one_proof_does_not_make_it_take_posts_again`, `a_post_gets_no_sibling_of_a_block_that_a_reader_was_told_is_included` and `a_forged_proof_of_the_chain_changes_nothing`. |
| `a_third_sets_neither_the_status_nor_the_readiness` | Readiness now rests on proofs. | The honest who are not synced refuse the proof too, as real ones do. |
| `a_look_that_was_overtaken_does_not_take_the_included_tip_back` | Looks are ordered by height, and not by time. | The same three steps. |

## In the second check from outside, after the first release

Each was changed after it failed. Nobody else has read these yet.

| old test | why | now |
|---|---|---|
| The rule `valid` demanded the schedule's first rules of the next block. | Those are the rules of the block after the *final* one. A long queue now puts an upgrade's start long after its order. | It demands the schedule's rules for that number, or outgoing rules that cover it. The twin still recomputes every head. |
| The acts `ageing` and `freeing` demanded 410 for the proof of an idle chain's tip. | That proof no longer expires (bug 216). | They demand the proof, and 410 for its bundle and for one more block before it. |
| The case `slow_backers` paused only validators. | Rules run in workers, which went on. | Every pause stops the server's workers too. |
| The first form of the new act `long_queues` made up to 1,000 blocks due at once. | The chain's own rate needs 110 s for those, so `minute` could not hold. | Up to 400, which still overfill the queue. That run also found bug 326, which has its own case. |

## Two changes that a second reading found less strict

- Four of the gateway's tests demanded a quorum's word for every post, which was [bug 180](../bugs/bug-180-one-post-for-each-round.md). They posted with `current=true` until [bug 325](../bugs/bug-325-gateways-in-turns.md) was fixed, and are now back in their first form.
- `accepted_blocks_end_within_a_minute_with_too_little_cpu` is expected to fail since the simulator charges the event loop. `accepted_blocks_end_within_a_minute_if_the_event_loop_is_free` was then added, to hold the old run to its old limits.

## A last reading

| test | verdict |
|---|---|
| The act `long_queues` | Weaker: after its workload was cut, under one round in a hundred overfilled the queue. Now 320 to 400 blocks are due in every round. That form has not been played. |
| The rule `valid`; the acts `ageing` and `freeing` | Looser, with reason. The first trusts a server's `outgoing`, and the others excuse a 503 for a tip's proof while the network is unsettled. |
| `full_size.rs` in the simulator | Inventories are no longer scaled with bundles, so scaled runs became cheaper. |
| `unbeaten`, paused workers, the carry-over's two, `Events::open`, the gateway's other two, and the run with a free event loop | As strict. |

## With ticks and records

[Inventories, disk epochs and vouched ages are gone](../decisions/storage/ticks-and-records.md). No limit on a wait and no seed was changed, except where a row says so. Nobody else has read these yet.

| old test | why | now |
|---|---|---|
| The unit tests of `inventories`, `unruled`, `hearsay` and `chunks/tests/proof.rs` | They tested the removed mechanisms. | `repair/chunks/tests.rs` has the same questions for records: not done before old votes lapse, while a page or a chunk is missing, or on denials from before. `ticks/tests.rs` and the relay's `ticks.rs` test the rest. |
| `a_block_that_a_start_cannot_restore_keeps_counting…` | Bug 90 asks for `chunks_missing` 0 after a restart. | **Weaker by design:** a block with only a held record counts as unsure 30 s after the old votes have lapsed. One with a ruling still counts as missing. |
| `repair_is_not_done_while_no_inventory_arrives`, `a_false_inventory_hides_no_real_block`, `endless_empty_pages…`, `a_chunk_that_a_spot_check_found…` | No inventories. | No page arrives; pages are false or come one at a time. There are no spot checks. |
| `endless_blocks_that_were_never_saved…` | A liar alone can name no block now. | A producer and a liar make a held record each second. **The limit is 90 s, and was 60:** it includes the wait for old votes. |
| `a_sample_of_inventories_is_enough_neither…`, `done_needs_its_proof_after_the_folder…` | The same. | Thirteen of 22 deny the chunk and eight are silent. The restart is now on a copy that lacks it. |
| `inventions.rs` | The same. | The liars vote for held records, and give chunks to an honest validator. It watches for 45 s, not 15, and no record may come. The blocks have a number that the chain may use. There is no control that gets a record, since the simulator's checker rejects a vote for an invented block. Tried once, the honest validator did take one within the limits. |
| Tests that kept a validator from restoring by dropping inventories | The same. | They drop its repair's requests for chunks, or the votes for the record. |
| Tests in `retention.rs`, `forgotten.rs` and `old_proofs.rs` that relied on a chunk outliving the others | Bug 85. | Restored and switched-off holders must now free it too. Where the test needs a last holder, a liar sends the chunk again. `a_chunk_that_outlives_its_proof…` drops the votes for the clock. |
| `vouched_ages.rs` | No ages are asked for. | The liars vote for false steps of the clock. One false age too many must now give the right answer, which it did not have to. |
| `the_founding_start_ends_no_epoch…`, `a_block_that_is_being_saved_when_a_disk_is_replaced…` | No epochs. | Done must come after the old votes' lapse; the second waits for the fence's nonce. |
| `a_new_disk_is_not_done_while_no_other_reads` | It read `in_doubt`, which counted inventories. | It demands that `missing` stays above 0. |
| `bounds_that_outlast_their_stores_age_nothing` | Chunks no longer go by running time, and fill one segment here. | It takes the last segment of both chunks and verdicts. Seven more blocks give it verdicts. |
| `a_liar_who_replays_nonces_fences_nobody` | A new disk is done only when the old one's votes have lapsed. | It must still vote within 20 s. **Its repair has 40 s more.** |
| `a_restart_does_not_forget_how_long_a_stall_has_lasted` | Its two backers' chunks made a held record, so repair brought the chunk. | The chunk is sent with no backer. |
| Three tests in `floods.rs` | Backers now ask for votes by themselves, a restart ends free votes, and repair waits for old votes. | Those asks are dropped, 40 s replace the restarts, and the flood of lookups begins after the wait. The counts are the same. |
| `commitments_come_ahead_of_need_and_the_state_stays_small` | The state has a page of records. | It bounds that page apart. |

## Every validator denied a stage

`liars_move_a_block_neither_forward_nor_back` failed with `unknown-block`. Every other *answer* lied. A hasty client asks each validator twice, without and with a nonce, so every validator that it asked lied to it.
Our first guess was that over a third had denied in a race, and a cap of 199 lies changed nothing. Now every other *validator* lies, up to 199, and each of the two clients meets a liar first. The assertion is unchanged.
A second reader saw that a client then meets only one liar. So `one_proof_outweighs_a_third_who_are_all_asked_first` has it meet all 199, and compares the whole status.

## A third and a gateway's readiness

`a_third_sets_neither_the_status_nor_the_readiness` failed once on a crowded machine. Its 199 liars answered a reader's nonce with a new relay block that all 600 had signed, which no third can do.
It passed only if its reads ended within the 1.5 s before a gateway sends a nonce. The liars now have a genuine older proof, and the same assertions are held for 3 s.

## With bug 720

Three tests demanded that the floor move at once after a stall of over a day, which is the bug. Each now lets the earlier votes lapse first, and asserts what it did before:
`the_floor_passes_a_tick_a_day_and_40_minutes_after_its_votes_have_lapsed`, `it_is_not_done_and_frees_nothing_until_every_page_is_read_or_below_the_floor` and `a_pruned_chunk_is_not_served_from_the_cache`.

## With proven stages

| test | what changed | why it is as strict |
|---|---|---|
| `thirds/stages.rs`, `thirds/lagging.rs`, `crowds.rs`, `denials.rs`, the fuzzer's and the gateway's scripted validators | They gave statuses, and now give proofs. | The same lies come as old proofs, or as another place in a current one. `backed` and `saved` are no longer among the truths, since the library does not say them. |
| `liars_alone_do_not_hold_a_stage_back_when_few_others_answer` | It expected "try again". | It demands the true stage. |
| `a_stage_is_asked_for_from_a_height…`, `a_status_that_is_longer…` | Deleted with the survey. | `a_current_stage_takes_one_request_among_600`, and `liars_park_little_in_a_client` for proofs. |
| `no_dropped_block_is_ever_said…`, and bug 123's expected failure | They tested the cap on dropped blocks. | `machine/places.rs` drops more than the cap, and proves each answer. |
| `a_chunk_that_outlasts_a_skipped_ruling…`, `a_holder_that_skipped_a_ruling_misleads_no_peer` | They expected `no-record`. | They demand `expired`, which is true and says more. Neither may be `received`. |
| `a_saved_block_is_served_although_its_stage_is_not_known` | It expected "try again". | Renamed. It demands the bundle as before, and the true stage. |
| `held/tests.rs` | Its made-up final blocks began at number 0. | They begin at 1, as true ones do. |

## With the horizon

| test | what changed | why it is as strict |
|---|---|---|
| Five tests in `old_proofs.rs` and `forgotten.rs` that paused for 52 hours | A ruling now ages from the clock's next step. | The 52 hours come as 2 and 50. Where the chunk outlived its ruling in that stall, a liar now brings it back. |
| `new_disks_remember_which_proofs_are_over…`, `repair_is_not_done_while_a_proof_is_missing`, and two in `forgotten.rs` | They dropped or forged `Expired`, which is gone. | The first drops the tip's proof instead. The others keep their checks, but for "not done" while `Expired` was dropped. |
| `proofs_are_over_only_on_the_word_of_a_third_and_one`, and three tests of pruning's notes in `coverage.rs` | Deleted with those mechanisms. | `proofs_are_over_only_once_the_clock_has_left_them_a_whole_life_behind`. |
| `store/runs.rs`, `ages_and_runs_are_as_pinned`, `a_deadline_that_damage_made_up…` | Deleted with the running time. | No deadline depends on a disk's own clock. The simulator's tests of old and mixed disks in `running_time.rs` stay. One no longer demands that verdicts fill two segments before it removes the last. |
| `proofs_that_are_lost_with_the_archives_bounds_are_restored` | It kept the segment with the saved marks, and none are saved now. | The proofs' segment goes even if it is the only one. |
| `the_evidence_against_an_accuser_outlasts…` | It took a failed read by id to show that the ruling was over. An old tip is now read like any other block. | For a tip it asks the horizon. The evidence is checked as before. |
| `a_chunk_that_outlives_its_proof_does_not_bring_the_bundle_back` | It stopped the clock to keep the chunks, which now keeps the proofs too. | The chunks get new lives by the loss of their bounds. The hours and the checks are the same. |

## With bug 1020

| test | what changed | why |
|---|---|---|
| `posts_in_a_row_need_fewer_rounds_than_there_are_posts` | It is `posts_that_waive_the_look_need_fewer_rounds_than_there_are_posts`, and posts with `current=false`. **A plain post is held to less speed.** | It demanded that a plain post skip its look, which is the bug. |
| `a_post_that_comes_when_it_is_expected_waits_for_no_look` | It is `a_post_that_comes_when_it_is_expected_needs_a_look_too`, and demands 503 where it demanded 200. | The same. |

## With lists at every start

| test | what changed | why it is as strict |
|---|---|---|
| `liars_and_a_wrong_clock_cannot_end_a_blocks_day_early`, and two `a_saved_block_is_served…` | They keep a validator from repairing a block by losing the votes for its record. A list now tells of the block too. | They lose those lists as well, and keep every check. `nor_can_they_while_the_block_is_being_repaired` plays the first with the lists delivered. |
| `a_silent_liar_and_a_half_spread_block_leave_nothing_missing_after_a_restart`, `after_a_restart_such_a_block_is_unsure…` | They demanded the 0 that [loses a block](../bugs/bug-1009-old-copy-asks-for-lists.md) on an old copy. | With the same faults, their successors demand a count above 0. The first also demands 0 and the chunk once the silent holder answers. |

## With the gateway's gaps and twins

| test | the change |
|---|---|
| `no_flipped_bit_is_believed` | A damaged queued block must show as a gap, where it had to fail the start (bug 1620). |
| `a_queue_crosses_although_the_tips_own_file_is_lost` | It was expected to fail. It now starts a gateway, and also has a winner that is no twin (bug 1182). |
| `calls_losers_wrong` | Its winner is a real block with a proof, since only that shows that it is no twin (bug 1520). |
| The helper `patiently` | It also repeats a post that gets 500 because the gateway has not learned its tip (bug 1013). |
| The case `mail_answers` | The same body in another envelope must get its first block, and 409 only with another head (bug 1524). |
| The cases `damaged_mail` and `overlaid_mailbox` | They wait for the mailbox's file, since `whole` is gone (bug 1411). |
| The case `crossings` and the act `crowds` | They have their first forms again (bugs 1400 and 1401). |

## With bug 1013, in the judge of the acts

| test | what changed | why it is as strict |
|---|---|---|
| The rule `errors` | It forbade 500 at a sound gateway, and allowed 503. So it demanded bug 1013's wrong answer, and `zeros`, `write_offs`, `lost_losers` and `long_lost` failed after that fix. | For the repeat of a final block it now forbids 429 and 503 at all times, and allows 500 only in an outage or just after one. Every other request is judged as before. Two tamperings show both. |

## With bug 1320

| test | what changed | why it is as strict |
|---|---|---|
| `liars_and_slow_machines_get_no_honest_chain_suspended` | Its producer now holds children back, so no block outlasted the grace, and nobody could call one late. The machines now slow down once the first block is saved. | It still demands six callers, no honest one besides, and that all blocks become final. The old run stays as `nor_do_they_if_its_first_backers_are_slow_too`, with at most six callers. A third run has machines that are slower still. |

## Who checked the changes since a2351c27

A model that wrote none of them read every test that lost or changed a line, up to 30a85626. It ran none. No scenario, gate figure or golden value changed.

| change | verdict | repair |
|---|---|---|
| The simulator and the consensus tests keep genesis version 2 | As strict for version 2, and **milder for the default.** Only a batch of 96 seeds and the three of `new_seeds_keep_every_promise` play version 3. The scripted tests, the scenarios, the gate, the search, the fuzzers and all consensus tests do not. Yet version 3 changes the leaders after ten views, so a late validator disagrees on them. No simulated change goes from 2 to 3. | Consensus tests of a late and a restarted validator under version 3. |
| Six tests in `machine/outgoing.rs`, one in `leaders.rs` and the golden tests keep version 2 | As strict. `queues.rs` and `first_leaders.rs` have the new rules. But nothing pins a state root or a plan of version 3, or shows that its *second* seed waits a period. | Golden values for version 3, and the test in `leaders.rs` under both. |
| `mail_answers` | **Milder.** The same body in another envelope gets 200 where it got 409, even if it takes other messages. A repeat needs that (P114), and another head still gets 409. | That is [bug 1587](../bugs/bug-1587-another-envelope.md). A post that takes other messages needs an expected failure. |
| Three planted stalls | Their limits are the same, but **the bugs are easier to find.** One strikes after 2 s and not 5. Two also remove the hurry, while their control keeps it, so a find may be due to that removal alone. One was replayed by hand, and was not. The other is still not found. | Remove the hurry from their control too. |
| `a_large_snapshot_arrives_over_a_thin_link` has relay blocks of 3 s, and was first committed with 20 ms | Size, link and limit are the same, but the pace is **milder,** and no reason is recorded. The older test keeps 20 ms. | Restore the pace, or record why it was wrong. |
| `spared_queue` makes room by a second command, with a smaller first module | Milder than its first form, since bug 1570's fix took that convenience out. Stricter on rejected upgrades. | The first module has its size back, which showed [bug 1980](../bugs/bug-1980-making-room-was-charged-as-a-module.md). |
| `liars_and_slow_machines_get_no_honest_chain_suspended` | As strict, as three tests. The old run keeps every check except that it reaches six callers, and two new runs must reach them. | |
| The rule `errors` | Stricter: 429 and 503 never do for a final block's repeat. It excuses 500 only for such a repeat, within 15 s of an outage or of any trouble at that gateway. | |
| The drill's retirement | As strict. Exits are still collected before the switch-off, and the audit's rules are the same. | |
| `a_fifth_validator_joins…` | Stricter. The wrong `--api` is refused in the same words, now in the newcomer's stopped home, and a second join is refused too. | |
| `no_flipped_bit_is_believed` | As strict. Each flip must leave an empty queue, and exactly that gap. P234 changed with it. | |
| `blackouts` waits for `synced`, and not for `/readyz` | As strict on voting and on data, within the same 60 s. `/readyz` now means more. Nobody had recorded this change. | |
| `ten_blocks_a_second_catch_up…` plays 90 s, and was first committed with 60 | Milder than that first form, which no promise backs. A chain that falls behind still fails. It bounds only the last block's wait. | It now also demands that all 900 blocks are final within 60 s. |
| The checker allows a first epoch's beacon of height 0 under version 3 | As strict. A successor's is checked as before. | |
| The expected failures of bugs 49, 1150, 1182 and 1320 | Each went with a fix. 1150's is for version 3, and a test pins the rest. The rests of 49 and 1320 have new ones. | |
| `crossings`, `crowds`, `every_order`, `upgrade`, `current_inbox`, `proxies_end_a_delivery…`, `chain_check_gives_no_time…` | Stricter. | |
| `calls_losers_wrong`, `patiently`, `damaged_mail`, `overlaid_mailbox`, the slow snapshot, the schema's paths, the tokens' files, the mixed change of version 2, bug 503's expected failure | As strict. Only their set-up changed. | |

It also read the four earlier edits that only their author had.

| change | verdict |
|---|---|
| `doors` | As strict. A gateway now makes its own token, so only `--no-token` reaches that refusal. |
| `retires` | Stricter. The excused time can only shrink. |
| `ageing`, `freeing` | Stricter. They mark a tip's read with `over=False`, and the rule asks only whether that key is there, so it does demand 200. |

## A second check, of tests and of four promises

A model that wrote none of them read these changes. It ran none. The first table has those from 17f47d9e to a2351c27 that had no verdict, and some that it read again.

| change | verdict | repair |
|---|---|---|
| `a_repeat_on_a_twins_old_id_is_not_called_untaken` takes 200 as well as 500 | **Milder.** Both are true answers, and 429 and 503 still fail. But a run that gets 200 never meets the doubt of bug 1168, and only the block's number is compared. | Repeat the post until it gets 500, and demand the first id of every 200 before that. |
| `a_flood_displaces_only_its_own_chains_oldest_blocks`, in `disk/unrecorded.rs` | **Milder on memory,** although the first check saw only a new name. It bounded all that is kept, and now bounds only the active part. That is the recorded cost of bug 1261's fix. | Demand that exactly ten wait aside, and none once their day is pruned. |
| `a_rival_link_of_retired_keys…` demands `RivalLink` for `OtherGenesis` | As strict. The error is still exact. | |
| The test in `rhythm.rs` is gone | It went with the code that caused bug 1020. Two tests in `lagging.rs` demand the opposite. | |
| `a_queue_crosses_onto_the_tips_twin…` | Stricter. It plays its old form, and one without the first file. | |
| `inherited_mailbox`, `crossing_mail` | As strict. They wait as long for the mailbox's file, in its new place. | |
| `mail_cases.py` and `net.py` | As strict. The program and a bank's terms can now be chosen, and are the old ones by default. The verdicts on `mail_outlives` and the token stand. | |
| `changes/mod.rs` | As strict. It lost no line. The helper that it took from `backups.rs` also fails if a `join` ends. | |
| `retention.rs` and `forgotten.rs` | As strict. The first still demands exactly two rebuilds, and now counts those of repair and names the askers. | |
| `repair.rs` | The verdict stands: stricter on safety, while a restart beside a silent holder need no longer end its repair. It must end once that holder answers. | |

These came after a2351c27.

| change | verdict | repair |
|---|---|---|
| The gateway's `answers.rs`, which did not change before | As strict. `calls_losers_wrong` keeps its assertion. `a_parent_that_may_still_win_is_not_called_wrong` demands exactly 500 for 503, with the same words, so 409 still fails. The other tests that changed with the rest of bug 1013 were not read. | |
| `a_change_completes_while_half_of_each_epoch_run_version_2` | Its assertions, limits and mix of programs are the same, and the old program needs a genesis of version 2. **Milder in one way:** the old program now makes the plan, since the new one plans only version 3. The changelog records that cost. | It now first demands that an old `join` refuses the new program's plan, and that the epoch stays open. |
| The rules `same` and `proofs` take a restated block's new id | The old rules were wrong where the number of validators changes (P283). The new ones are **milder everywhere else,** since they never ask whether it changed. In any act, a second id with another `chunk_root` now passes if it has `replaces`. The record in `test_restated.py` has no change, and passes. Two final ids still fail `history`, and `bytes` and `valid` now cover the new id. | Record each successor's size, and restate a block only after one of another size has begun. Add a record without one, which must fail. |
| The case `sluggish` posts its quick chain with `current=false` | **Milder.** Its workload changed after it failed, and the old test was not wrong: P11 holds for every chain with default settings, and this one waited 157 s. The third chain has a fifth of that rate. So bug 180 is back for plain posts. That is a recorded cost of bug 1020's fix, but no test shows it, and the known issues do not list it. | Keep the old form too, as an expected failure of bug 180, and list that bug as open. |
| The runner of planted bugs judges side by side | As strict. Each test must still pass without its patch, and fail in the expected words with it. Each runs its own copy of the program, and the searches keep their limits. A patch that does not build now always counts as missed. | |

Four promises were reworded.

| promise | verdict | repair |
|---|---|---|
| P88 | Stronger. Under version 3 lower limits spare a queue too. A cut of time still does not, which is the open rest of bug 303. | |
| P232 | **Weaker.** By default a gateway takes 21 blocks where it took 64, and "up to" promises no least number. The old number broke P11, so this is the recorded cost of bug 1401's fix. | Promise that it does take all that fit the burst and 30 s of the rate, up to 48 beyond the window. Name the loss under "Where the system gives less". |
| P234 | Stronger in that the gateway starts, and **weaker on the block's place.** It took an operator to give up a confirmed block, and now a post that names the parent can. The wording allows that anywhere in the queue, while bug 1620's page allows it only for the last block. | Promise that only the same block takes the place, unless it was the queue's last and the post names its parent. Name that exception as a loss. |
| P264 | The same under version 2. Under version 3 it is stronger for the queue, and **weaker for the owner:** on an idle chain the wait has no end. That is the recorded cost of bug 303's fix. | Promise that an upgrade to the present rules with `--from` ends the wait. Name the lost minute as a loss. |

## On a fast core

`a_block_that_overruns_its_time_is_turned_away` failed, also on a2351c27: its block took under the 39 ms that any block may take, so it overran nothing. It now does twice the work, and demands the same answers.

## After the gateway's fixes were merged

| test | what changed | why it is as strict |
|---|---|---|
| The case `imported_proof` | Since bug 1528's fix the receiver renews this proof by itself, from the mailbox that validators keep. They now lose that first. | Only the import can renew it, as before. No assertion changed. |
| `a_gateway_builds_on_no_block_that_only_liars_vouch_for` | Its stand-ins ignored the nonce, so the gateway never learned its tip, and the test took over four minutes. They now sign it. | The posts now reach the liars' answers. No assertion changed. |

## For the long tier (780)

| test | what changed | why it is as strict |
|---|---|---|
| The judge's `same` and `proofs` | `late_successor` failed when a block was queued as four validators became six. That block gets a new id, as the manual says, which the judge did not know. | After the review, it takes a new id only if a successor has another size, the answer names the old one in `replaces`, and only the chunks and the parent's id differ. The new id's bundle is now compared with what was sent. `test_restated.py` has the cases. |
| The case `sluggish` | It fails since bug 1020's fix. We first had its quick chain post with `current=false`, which the reviewer called milder. | It is now unchanged, as the expected failure of [bug 1790](../bugs/bug-1790-posts-behind-a-distant-quorum.md). The other form is a case of its own. |
| `a_network_of_the_first_release_is_carried_over_whole` | Its post behind a carried queue of over 21 blocks gets 429, since a gateway takes no block that would wait over 30 s. The harness now repeats after 429, as it did after 503. | The manual has always said to repeat after both. Every block must still become final, within the same limits. |

## A third check, from 57e10ceb to b2ec4ffd

A model that wrote none of them read these changes. It ran none. The first table has those of [bug 1013](../bugs/bug-1013-final-repeat-called-untaken.md).

| change | verdict | repair |
|---|---|---|
| Three tests in `old_terms.rs` and two in `repeats.rs` demand 500 for 503 | The old tests were wrong, since a gateway that cannot see a parent's child may not say "not taken" (P50). A sibling's 200 and a false 409 still fail. **Milder in one way:** a panic while a post is decided gives 500 too. The sixth test, in `answers.rs`, also reads the words. | Demand `retry_after_ms`, which only the 500 of a doubt has. |
| `a_standby_does_not_call_the_repeat_of_a_missed_block_untaken` | Stricter. It must pass, with exactly 500, and the second post must be quicker. | |
| `a_post_that_there_is_no_room_to_read_may_be_a_repeat` repeats until it gets 429 | **Milder.** It has up to 600 tries, and never asks whether its stand-ins were starved. A healthy gateway that nearly always says 500 passes. | Give the stand-ins a runtime of their own, and demand 429 at once. Or excuse a 500 only while `/readyz` fails. |
| The outside judge's checks 17, 43 and 50 excuse some 500s | They take one more answer, which P50 needs, and are otherwise as strict. It must be to a post with a parent, have `Retry-After`, and come within 10 s of an outage or of a fault at that gateway. A 503 passed there before. A panic's 500 still fails. | The judge's own test has no 500. Add one in calm, and one without `Retry-After`. The text of check 50 still allows none. |
| The other judge's rule `errors` | The same, within 15 s. It excused only a final block's repeat, and now any post with a parent. Stricter in that the repeat needs `Retry-After` too. Since such posts get no 503 in an outage, `untaken` has fewer to judge. | |
| `patiently`, `insist`, and the posts of `late.rs`, `caches.py` and `gateway_cases.py` repeat after a 500 with a time to retry | As strict on the last answer, within the same limits. Any other 500 still ends them. They no longer notice a doubt that passes. `late.rs` now also repeats after 429. | |

These are the others.

| change | verdict | repair |
|---|---|---|
| `genesis_after_more_moves` is now in `move_cases.py` | **Milder.** A moved validator must only vote, where it had to be whole. `restart_after_moves` kept that assertion. | Assert `whole` after each move again. |
| `padded_votes_cannot_swell_the_state_and_still_count` | The same under version 2. **Milder under version 3,** where the limit is 21,000 bytes and not 20,000, and 22 of the 30 ballots are not padded. Both follow from the rule of bug 1602, and a ninth padded ballot must be refused. | Keep 20,000 for the first eight ballots, and bound the others by their own size. |
| The planted stall `stall-entries-go-to-two-leaders` also draws a lot | The limits are the same, but **the bug is easier to find.** Its sender now uses one turn in four. The search had missed the old form. | Say so on the page of bug 780, with the run that finds the new form. |
| `a_trial_does_not_wait_for_other_chains_long_ones` replaces an expected failure | **Milder than that one,** which had the second trial begin at once. Now it begins after 20 s of the first. The old demand contradicted `trials_are_run_one_at_a_time_and_chains_take_turns`, which is unchanged. Long trials still wait for each other. | Keep an expected failure for that rest of bug 1629. |
| A public file that ends in its checksum is no longer replaced | That half of the test is now an expected failure of bug 1843, whose fix caused the worse bug 1870. The ledger's half is stricter. | |
| The stand-ins of `one_liar.rs` | As strict. The old ones did what no network can (bug 1923). A command that sends no nonce still meets the old terms, and the liar's rejection now counts at once. | |
| `no_earlier_message_undoes_a_move_after_fifty` | As strict, and it must pass. The command must fail and say why, where it had to succeed safely. A false success fails both forms. | |
| `forged_early_replayed_and_late_arrivals_change_nothing` tries its registration before the arrival | As strict for the rule of bug 1600. `long_trials.rs` demands the answers after it, under both versions. | |
| The expected failure `a_stamp_counts_in_the_root_under_version_2` is gone | As strict. That root cannot change. Three tests in `stamps.rs` play the attack itself, and one is expected to fail. | |
| The test of repair's rate in `priority.rs` | It follows the new rule of bug 9. It demands more speed, for seven sizes and four loads. It pins the usual rate at 31 validators, and no longer at seven. | |
| `a_failure_is_repeated_only_with_more_time` fails for a second first | As strict. Since bug 1922 a failure that took no time is forgotten, which a new test demands. | |
| The simulator's and the consensus tests' seeds | As strict. Those below 2³² still play version 2, and those that a commit draws still play the newest. | |
| The tests of padded proofs, backups, locations and lookups, the golden file of version 2, the switches, and the builds of earlier releases | As strict. They moved or follow new signatures, and lost no assertion. | |
| `.ci/run` | As strict. No step or case is gone. The long tier's real networks have three lines on half of the cores, for two on a third. | |
| `a_repeat_on_a_twins_old_id…`, `a_flood_displaces…`, `a_large_snapshot…`, `a_change_completes_while_half…`, `ten_blocks_a_second…`, `mail_answers`, `spared_queue`, `sluggish`, and the rules `same` and `proofs` | Each has the repair that an earlier check asked for. The 200 of bug 1524 is now demanded in `same_body_other_messages`. The two rules take a new id anywhere in a record that has a successor of another size, and not only after it. | |
| The carry-over's harness repeats after 429 | As strict on every block's end. The 429 is the loss that is named under P232. | |
| The expected failures of bugs 130, 380, 1546, 1572, 1586, 1587, 1589, 1600, 1602, 1630 and 1705 must pass | Stricter. The rests of 380, 1572, 1600, 1602 and 1630 have new ones. | |
| `a_burst_that_is_spent_makes_no_room`, `same_body_other_messages`, `every_route`, and the tests of `accept`, receipts, metrics, alerts and late registrations | Stricter. `heavy_blocks_in_a_minute` and the test of a slow spell keep their numbers. | |
| `fail_over` and `absent_archive`, which are newer than 57e10ceb | As strict as their first forms. An old envelope must get exactly 409 `wrong-mail` where it got 200 (bug 1881), and its body must still get the twin. The second adds a read. | |

Two promises were reworded.

| promise | verdict | repair |
|---|---|---|
| P232 | Stronger, since it promises a least room. But after a start or a failover that can be 5 blocks of a default chain, which is the recorded cost of bug 1585's fix. | "Where the system gives less" names only the 21. Name the 5 too. |
| P234 | Stronger. No other block may take the place below a sound queued one. | |

## After that review

`genesis_after_more_moves` has its assertion back, and `padded_votes_cannot_swell…` its 20,000 bytes for the padded ballots. The gateway's harness fails on a panic's 500, and the outside judge's own test has a 500.
`a_post_that_there_is_no_room_to_read…` has five tries for its 429, which is still milder than one. The planted stall of entries has its first form again, and is sought among 64 validators.

A model that wrote none of these edits found them stricter than before, apart from two. The planted stall is **milder**, since the search still misses it among 31. Without the patch, the strategy that finds it gives 6.3 s.
`a_block_that_overruns_its_time_is_turned_away` is **milder** too. Its set-up once measured 32 ms for a block that usually counts 80, so the block now has three times the work.
The likely cause is that `scaled` in the sandbox trusts one benchmark of 1 ms. Taking the least of several would make lapses likelier on busy machines, and has not been tried.

## A fourth check, up to a33eabe7

A model that wrote none of them read these changes.

| change | verdict |
|---|---|
| `a_rejected_registration_ends_at_its_last_height`, in `capacity.rs` | Stricter. It lost no line, and demands exactly `NameTaken` for a late copy. |
| `changes.py` records a successor's size | Stricter. Without that note the judge takes no new id. |
| `fixes.py` | It has not changed since 57e10ceb. The verdicts on its last two edits stand: `crowds` is stricter, and `blackouts` as strict. |
| `costly_neighbours/lapses.rs` | Stricter. The old tests play the same three crashes, and the expected failure of bug 380 must now pass. One new test demands a lapse, and one shows that bug's rest. |
| `Site::post` repeats after 429 | As strict on each block's end and on the time. **Milder on room:** no carry-over test notices a queue that is too short. That is [bug 2180](../bugs/bug-2180-a-shorter-queue.md), which now has an expected failure. |
| `.ci/run` plays `slow_real_time` before `promises`, and not beside it | No test, limit or step changed. But the **conditions are milder,** and they changed just after two tests of a change of validators had failed, with starvation as a guess. The tier's own rule gives such tests their cores, so the order stays. [Bug 2140](../bugs/bug-2140-two-stalls-at-a-change.md) has their likely causes. |

It then made the milder tests strict again.

| test | now |
|---|---|
| `a_post_that_there_is_no_room_to_read…` | It demands 429 at the first try. Its servers have threads of their own. It passed 60 times of 60, at a load average near 200. |
| `posts_in_a_row_need_fewer_rounds…` | Its first form is back, and fails. That is [bug 1790](../bugs/bug-1790-posts-behind-a-distant-quorum.md). |
| The test of bug 1629 | A second one demands that a long trial does not wait either, and fails. So that bug is only fixed in part. |
| The test of bug 1150 under version 2 | It pinned the bug as right. An expected failure now stands beside it. |

Nine of the 236 promises differed from the list of 17f47d9e. P56, P88, P91 and P301 are stronger. P218 and P240 gave up what was itself a hole or a loss.
P232, P234 and P264 had been **weakened** to fit the system. P232 and P264 have their words back, and P234 its substance. The shortfalls are bugs [2180](../bugs/bug-2180-a-shorter-queue.md), [2181](../bugs/bug-2181-a-damaged-blocks-place.md) and [2182](../bugs/bug-2182-an-idle-chains-upgrade.md).

### The producer of the acts

That reviewer made these two changes itself.

| change | why the old form was wrong | why the new one is as strict |
|---|---|---|
| `Producer` fetches proofs on a thread of its own | It asked for none while a post was due, so the rule `minute` [counted its own delay](../bugs/bug-780-the-long-tier.md#ageing-and-freeing). | A wait still runs from when the work is due until its proof is in hand. The judge, the faults and the rates are unchanged. Posts no longer pause for reads, so the load is higher. |
| The quick chain of `sluggish` has no cap on its backlog | No work fell due while 30 pieces were untaken. With posts of 2 s, that held the true wait to 59.2 s, and hid bug 1790. | More work falls due. The longest wait was 86.3 s. |

Every other producer keeps that cap, so its waits show a slow gateway only if a post takes over 2 s.

## Changes after a33eabe7

The same reviewer, who wrote none of these, read each hunk of a test that lost a line.

| change | verdict |
|---|---|
| `fail_over` | Stricter. Two of its four bodies now name what they take, and must still get exactly `wrong-mail`. The other two must get their twin's id, where the old test demanded bug 1856. That fix was then undone, and the test has its old form again. |
| `second_envelope_after_a_restart` | It is an expected failure again, since that undoing. Exactly `wrong-mail` for a named `take` is now demanded in `wish_after_a_backup`. No case shows the bug at a standby any more. |
| `outbox_before_the_queue` | Stricter. It has a limit of 60 s. |
| `blocks_that_are_posted_as_the_seal_begins_are_kept` | Stricter on the outcome, since all 24 must be final, and it pauses the real seal. The old stand-in also showed that a queue is dropped if its chain was already suspended. Now only that chain's saved blocks are demanded, and a paused gateway shows the rest of bug 1301. |
| `a_ledger_is_kept_whoever_may_read_it`, and the test of bug 1843 | As strict for real ledgers. The second must pass again, with more bodies. |
| The outside judge's rules 16 and 43 allow 30 blocks, and not 16 | The old rules were wrong, since the documented window of those chains is 30. The new ones take it from the registered interval, and 31 is caught. But rule 43 is **milder in effect:** its chain has only 24 blocks queued, so a real run hardly reaches the bound. It needs a queue of over 30. |
| `a_gateway_that_slept_through_four_changes…` | As strict on the queue. Its wait also ends once every validator of that epoch has exited with 0 and left its mark. |
| `a_block_that_overruns_its_time_is_turned_away` | It has its form from before 579e330d again. |
| `crowd`, `rival_like_an_envelope`, `new_chain_old_silence`, `mount_point_after_a_restore` | Stricter. |
| The list of cases, in 841c51fd | A merge **dropped** all cases of heirlooms and of the outbox. They are back. |
| `the_ways_to_save_time_keep_the_figures` is now two tests | The old one was wrong, since its two runs had different draws. The exact half is unchanged. The other is stricter on a bias, with half the margins over eight seeds, and no longer bounds any single run. |

## A second reviewer's check, after a33eabe7

A model that wrote none of these tests read the changes, and the records and logs of the acts. It ran no test.

**The old producer was wrong.** In the failed runs of `ageing` and `freeing`, all 2,507 of the busy producer's requests for a proof got 200, the slowest in 0.51 s. A reader saw each piece final within 31 s of falling due, with the outage of 28 s counted in. So the product did not miss the minute.

**But those failures also showed slow posts.** The busy chain's backlog stood at its cap for 36 and 54 s of the acts' last step, so work that should have fallen due did not. That fits [bug 1790](../bugs/bug-1790-posts-behind-a-distant-quorum.md), with no distance at all.

| change | verdict |
|---|---|
| `Producer` fetches proofs on a thread of its own | As strict on limits, faults, rates and seeds, and a wait ends where it did. **Milder in effect on slow posts:** the old one failed once posts were slower than the work for a minute. With the cap of 30, the new one passes posts of up to 2 s, and it did pass `sluggish`. Lifting the cap in `ageing` and `freeing` would close that gap. |
| `sluggish` and `sluggish_without_looks` lift the cap | Stricter. The first shows bug 1790 again, and the second held with 20.3 s. |
| `a_post_that_there_is_no_room_to_read…` | Stricter, with one try for five. Its servers have more threads, but the crowd is the same. |
| The tests of bugs 180, 1401 and 1629 use shared functions | As strict. Their inputs and assertions are the same. |
| P232 and P264 | They are word for word as first listed. |
| P234 | Stricter than at a33eabe7, but **milder than its first words,** since it lacks "does not start". |
| `blocks_that_are_posted_as_the_seal_begins_are_kept` | The verdict above stands, but it is **milder in reach.** No test now shows the drop of 24 queued blocks of a chain that was suspended by hand, and that part of bug 1301 is open. |
| `fail_over` | As strict. It is as at a33eabe7 again, so the verdict above no longer applies. |
| `second_envelope_after_a_restart` | **Milder: it passed, and is now expected to fail,** since the fix of bug 1856 caused bug 2061 and was undone. `second_envelope_at_a_standby` and the test of the file `wishes` went with it. All three were newer than a33eabe7. `wish_after_a_backup` demands `wrong-mail` for a named `take`. |
| `outbox_before_the_queue`, `limits_and_suspensions_that_are_ordered_during_a_seal_stand` | Stricter. They only gained steps and assertions. |
| The golden file of version 3, and `wait_for` in the carry-over's tests | The first gained two lines. The second does as before. |

No test that passed at a33eabe7 is now expected to fail, and `.ci/run` has lost none of that commit's cases. `posts_in_a_row_need_fewer_rounds…` did pass before the fix of bug 1020.

The long tier is stricter by 32 acts. It still leaves out `removals` and `rot`, which fail. Their judge is unchanged, and a new case shows that as [bug 2184](../bugs/bug-2184-a-restart-of-mended-disks.md).
`bundle_of_an_unfinished_restore` is stricter, since it must now pass.
