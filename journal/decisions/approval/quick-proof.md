# A quorum signs the approved block

**The problem.** An approved block went through the relay chain a second time, to be ruled final. That was 0.45 s of a small block's 1.56 in the simulator, and far more whenever a leader stalled.
[R24](argument-quick-proofs.md) lets a quorum promise that ruling in three hops.

## What each change gains

Simulated, 100 ms apart, on cold links of 500 Mbit/s, with settled states in every row. `small` has 60 chains of 100 kB blocks, and `burst` has 5 MiB blocks that are all due at once.
Each row adds to the one above. Waits are in ms, from when a block was due.

| 200 validators, seeds 9, 10 and 11 | `small`, mean | `small`, p99 | checks | `burst`, mean | `burst`, p99 |
|---|---|---|---|---|---|
| No producer asks | 1566, 1554, 1558 | 1794, 1780, 1752 | 44 | 2770, 2771, 2775 | 2885, 2988, 2959 |
| **The quick proof** | 1189, 1174, 1171 | 1409, 1380, 1388 | 44 | 2405, 2403, 2430 | 2560, 2558, 2596 |
| **Backers add approvals up too** | 1142, 1135, 1122 | 1366, 1349, 1335 | 44 | 2356, 2354, 2378 | 2509, 2538, 2545 |
| **Cheap blocks are checked uncalled,** to 150% of the first level | 1074, 1071, 1065 | 1248, 1299, 1254 | 56 | not cheap | |
| The same to 175%, which was not chosen | 1084, 1081, 1069 | 1249, 1298, 1233 | 65 | | |

| 600 validators, seed 9 alone | `small`: mean, p99, checks | `burst`: mean, p99 |
|---|---|---|
| No producer asks | 1826, 2019, 58 | 2849, 3011 |
| The quick proof | 1363, 1622, 57 | 2384, 2609 |
| Backers add up too | 1311, 1571, 57 | not run |
| Uncalled checks, to 150% | 1242, 1437, 71 | not cheap |
| To 175% | 1232, 1441, 83 | |

With a third censoring among 200, on one seed, the proof took the mean from 4.9 s to 3.5, and the p99 only from 8.5 to 7.9. Backers that add up gave 3.6 and 7.4.
Five collectors in a team gave 3.4 and 7.3, for 17% more duty messages. That is within one seed's noise, so a team still has three.

**The targets of 1.4 and 2.1 s among 600 are missed** by these changes alone: 1.44 and 2.61. They were set with seats, which are not built. Of a small block's wait, the first pass through the relay chain is now the largest part. In a burst it is the checkers' links.

## What it costs

- For each block, each validator gets two certificates, sends two votes, signs once and syncs about 2 kB. Among 600 on `small` its duty messages rose from 51 to 71 a second, and from 5 to 26 kB. Its event loop went from 3.2% busy to 3.4.
- Hardly any certificate is verified twice. Sums that hold are remembered, and the relay chain mostly gets the one that the backers showed. With the proof, validators verified 1.04 for each block among 200 and 1.02 among 600, against 1.00 without. Uncalled checks make more certificates differ: up to 1.2 among 200, and 1.00 among 600.
  But that pairing no longer shares a relay block's batch. Its CPU on crowded hosts was not measured. A validator declines [while it is short of CPU and approvals queue](../capacity/past-the-knee.md#the-quick-proofs-guard).
- Uncalled checks cost a cheap block a quarter more checks. They are off on a machine that is overloaded, short of CPU or near its peers, and for a lent block. Their gain on `full-target` was not measured.
- About 1,000 lines, without tests.

## Choices

| question | options | chosen |
|---|---|---|
| Who gathers? | Collectors took 3.81 s on crowded hosts in a prototype, and backers 2.70 | Backers. The producer is already talking to them |
| When? | For every block, or only while a client waits | The latter. Old clients cost nothing, and anybody can cause at most one round for each backer and block |
| Where is the lock? | Among the verdicts, a certificate for each block would be 12 GB a day at the target (calculated) | A store of its own, pruned after five minutes |
| Is the sync needed? | Without it every restart would have to spare all pending blocks their lapse | Yes. Locks that become ready during one sync share the next |
| A call of "late" from before a restart | Sync those calls too, or sign only blocks that were included after a nonce of this run | The nonce. It also gives the height up to which a wiped validator calls nothing late |
| Which states count? | Settled ones would be about 0.1 s sooner, where a certificate is ready by then | Only finalized ones. A review had just found a way to replace a settled block |
| Who submits a certificate that a collector kept back? | All signers after a second would send each leader 600 copies | They take turns, 250 ms apart |
| Backers add up alone, and collectors send them nothing | Liars who approve only to collectors would then stop most quick proofs | Both ways stay |

## What is open

A lying leader can show 200 honest validators a relay block that accuses every pending block, and let it be skipped. Those blocks lose their quick proofs, and nobody is punished. They wait as they did before R24.
Voters could forward such accusations, so that the accusers are disabled. Only a sample should, or each true accusation would reach the leaders 600 times.

## The tests

With the lock, the height after a wipe or the sync taken out, the checker fails `a_proven_block_does_not_lapse`, `signers_that_are_wiped_in_turn_…` and `a_power_cut_at_any_moment_…`.
The test of accusations that were only voted for first passed without its rule: it held back the votes to finalize, but the intents had settled the block. It now holds those too.

## Wrong guesses

- Forged quick votes were expected to cost backers a search in every attack. Forgers are nearly always found before, by their beacon shares.
- The first proofs of a new epoch were refused, because the validator added links before it knew its predecessor's closing. The route adds them now, behind the guard that learns it.
