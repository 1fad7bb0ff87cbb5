---
round: 2
topic: "Rebuilding the pipeline"
summary: "The beacon shuffles the leaders, and a view has one deadline that liars cannot stretch."
---

# Leaders, deadlines and vote collectors

Figures come from the deterministic tests and the simulator unless they are called drills. Nothing here was
measured at 600 validators.

## The problem

A review found that seven hostile leaders in a row stopped the relay chain for 70 s, and thirteen of forty
for 191 s. Each announced itself, voted for a digest and sent no block. Three things added up. A proposal
earned its leader a second, longer time-out. Each failed view lengthened the next by half. And the order came
from the genesis, so the run recurred in every lap, and a founder could grind for it.

Now eight such leaders in a row cost eight deadlines and under a second more
(`each_of_eight_withholding_leaders_in_a_row_costs_one_deadline`). [protocol.md](../../../docs/protocol.md) has the
rules and the bound.

## The order

| option | verdict |
|---|---|
| Shuffle each lap from the newest final beacon | What is final differs between validators, and the engine fixes a view's leader at first use. With a bare quorum, one validator with another order fails every view. Not built. |
| Draw each leader from the last certificate | Ours are multi-signatures, so a collector chooses the signers and with them the leader. Not built. |
| **The state holds a seed and its first view, a period later** | Snapshots carry it, and voters check it with the root. Chosen. |
| Also pass over those whose last turn failed | It does nothing for a liar's first turn, which is what the bound is about, and a lap of 600 takes minutes. Liars who make honest views fail would raise their own share of the turns. Not built. |

The delay was first a constant of 128 views. Then we saw that a random seed of the simulator has only about 25
heights, so no seed ever changed its order. It is now the genesis's period, which seeds set as low as 5 views.

Liars can show a finalization to one validator alone, which then has another order for good. So a validator
whose newest finalization is old sends it along with its votes.

## The deadline

A leader who withholds looks exactly like a network on which blocks are slow. So we looked for evidence that
does not depend on the leader.

| evidence | why it is or is not used |
|---|---|
| How long votes take to make a certificate (the old estimator) | A leader can send its block to some validators late. Dropped. |
| How long successful views take | A leader can propose at the last moment. It may only slow the deadline's fall. |
| How long our time-out vote takes to make a certificate | Liars can hold back one that only they can assemble. Not built. |
| **How long a view goes on after its deadline** | Honest votes alone end it. Used. |
| **Time-outs far outnumber successes** | Liars can only wait for luck. Used, for when votes are quick and blocks are slow. |

The count's threshold trades one against the other (`python3 experiments/leader-runs.py`):

| time-outs tolerated | a third of the leaders hold a block for 45 s | slow blocks stall the chain for |
|---|---|---|
| 4 | 1 in 900 | 10 s |
| 8 | 1 in 26,000 | 18 s |
| **12** | 1 in 630,000 | 25 s |
| 16 | 1 in 5,000,000 | 33 s |

A deadline that was reset at each finalization would pay that stall for every block, so it decays instead.

A validator that is shown a nullification early starts the next view's clock early, and would give up on an
honest leader. So everybody echoes nullifications to the collectors, where other certificates are echoed by
about 24. Retries now follow from the deadline too, so the estimator of vote times and its five constants are gone.

## Collectors

They used to be the coming leaders, because those had just announced themselves. A run of hostile leaders then
collected its own votes. They now come from a second shuffle and announce themselves as well, which is one more
broadcast in each view. We considered choosing them among the last certificate's signers instead, but those
are whoever answered first, and so up to half liars.

This uncovered an older flaw. After a time-out, only validators that had announced themselves during that view
were trusted. One that announced as the view began, and then froze, passed that test and cost a second
time-out. With twice the announcements a test met it. Only announcements made because the view is late count now.

## Forged votes

The library checks votes one by one once their sum is wrong, and our first try, the sum of all, was repeated
for each new forgery. A certificate claims only its sum, so we now halve on plain sums, and keep the groups
that hold. Among 67 votes the first forgery costs at most 16 pairings, and each later one costs one. In a block
of 199 at once nearly every vote has to be tried, about 0.5 s by arithmetic. A collector serves three views in
a row, so two of a view's three already know those forgers.

Known forgers used to be ignored for up to 320 s. Their votes are now [set aside](../approval/forgeries.md) until ours has
had to be sent again. A test then showed a view that never ended: the engine takes no second vote from a
validator whose first was forged, so only the mended forger could make the certificate, and we ignored its
certificates too. They are now checked while we are stuck, one a second from each.

## Under attack

A simulated minute of `hostile-leaders`, with small bundles and without `over-call`, gave a 99th percentile of 10 s.
Sixteen views timed out, and the deadline never grew. The whole drill passed in its one run, on a machine at a load of
180 to 530: all 900 blocks were final, with a 99th percentile of 19.8 s (the limit is 30) and a longest wait of 22.3 s.

## After an outage

We guessed that a restarted validator should be sent the votes that it had missed, and should send its own first
vote to the collectors of the last resort. We built both, no test could tell them from nothing, and we removed
them. A restarted engine waits one deadline before it gives up on its view, and the others' retries arrive
within that. What mattered was that an outage no longer leaves the time-outs stretched, and that a vote which
fell due during the handshake (R11) is cast within 0.2 s.

In `second-crash`, scaled down to 58 validators with small bundles, the simulator has a final relay block 0.4 s
after the total outage ends. After the second crash it has one within 0.5 s, then loses a deadline to a leader who
proposes two blocks, and has cleared the backlog after about 5 s.

The drill itself has not passed. On a machine that compilers kept at a load of 40 to 200, the full scenario took 22 s
to recover, against its limit of 10 s, and the copy with 58 validators took 14 s at a load of 400. The full one was
three blocks further within 4 s of the quorum's return, and then made about one a second. On a quiet machine it
[misses too](../../measurements/slowest-blocks.md#why-second-crash-misses).

## The block time

A view takes three or four one-way hops, so on a 100 ms network a block time under 150 ms never makes a leader wait.
These are the waits of `wide-area` at 150 validators with bundles of at most 20 kB, in 13 simulated seconds, while
claims were still on the relay chain:

| block time | mean | p90 | p99 | relay blocks |
|---|---|---|---|---|
| 250 ms, the old default | 1,439 ms | 1,528 | 1,589 | 58 |
| 150 ms | 1,321 ms | 1,417 | 1,564 | 73 |
| **100 ms** | 1,306 ms | 1,381 | 1,523 | 72 |

So 130 ms of the mean costs a quarter more views. With the scenario's 5 MB bundles, at 60 validators, the mean fell
by 90 ms and the 99th percentile did not move, since fetching makes that tail. Leaders no longer wait for a beacon,
which they did only so that its claims would share its block. Making the next leader a collector would save one hop
between views, about 25 ms of waiting in each round. We did not try it again.

## What is left

- If blocks are too slow for the deadline while votes are quick, liars can put off its growth by making their own
  views succeed quickly. With a third of them the count has no drift, and takes about a hundred views to pass 12.
- In a network that includes no blocks there is no beacon, so the order stays public.
