---
round: 1
topic: "The relay chain and the node"
summary: "Consensus is commonware's Simplex, with votes sent to a few collectors and not to everybody."
since: "Its time-outs and order of leaders are **replaced** by [leaders](leaders.md)."
---

# The engine

The log needs 401 of 600 validators to agree about once a second, with all 600 on one machine in
our largest drill. We did not want to write a consensus protocol, so we tried commonware's Simplex
first (`experiments/relay-engine`, whose figures are marked *experiment*). The other candidates were
only read: Malachite checks each vote on its own, 1,200 checks a block for every validator;
AlephBFT is all-to-all; and GRANDPA needs separate block production and allows forks.

As it comes, Simplex sends every vote and certificate to everybody. At 600 that took 3.2 s from
proposal to final and 28 cores (*experiment*). Sending votes to four collectors made it 0.36 s and
8 cores. So we keep its safety rules untouched, and replace what surrounds them.

**No marshal.** Commonware's layer for blocks adds syncs of its own, has the leader send each block
to everybody, and knows nothing of our snapshots. We did not measure it. See `relay-blocks.md`.

## Figures

    cargo run --release -p lattice-consensus --example network -- --validators 600 --pace-ms 500 --seconds 14 --entries 20 --freeze 199

600 processes with one runtime thread each, on loopback and 32 virtual cores that compilers were
also using. Single runs. CPU is user and system, for each validator and block. Our blocks held 10 to
20 signed entries; the experiment's held nothing, and it ran on commonware-p2p and 28 cores.

| | Proposal to final, p50/p99 ms | Longest gap, ms | CPU, ms | Memory, MB |
|---|---|---|---|---|
| *Experiment*, pace 1 s | 357/447 | | 9.3 + 4.6 | 87 |
| Pace 1 s | 255/343 | 1,100 | 6.6 + 1.4 | 16 |
| Pace 0.5 s | 228/406 | 577 | 5.8 + 1.0 | 16 |
| …199 frozen, so every other vote is needed | 198/383 | 2,177 | 7.3 + 1.1 | 16 |

The frozen run made 24 blocks where 28 were possible, and its median gap was 507 ms. Woken after
14 s, all 199 were voting again within 2.7 s.

The saving has four parts, of which only the last was measured alone: three syncs a view for eight
and a new file (`restarts.md`); our own mesh; about 9,000 messages a view for 15,000; and cheaper
signature checks (`cargo test -p lattice-consensus --lib -- --ignored --nocapture`, best of 20):

| At 600 | Library | Ours | How |
|---|---|---|---|
| Assemble 401 votes | 28.8 ms | 8.1 ms | Check that the sum is in the group, not each vote |
| Verify a certificate | 1.76 ms | 1.22 ms | Subtract the absent keys from the sum of all |

## Collectors

This section and those after it describe the first version. [leaders.md](leaders.md) says what replaced the
choice of collectors, the time-outs and the search for forgeries, and why.

A view's collectors are three of the coming leaders, who have just announced themselves. A vote
that brings no certificate goes again to 8, then to 24 fixed and 8 changing ones. The experiment
sent retries to everybody, which at 600 is 360,000 messages each time, just when the machine is
already late. Ours is at most 32 recipients. About 24 random validators echo each certificate, where
the experiment had all 600 do it.

We first made the next leader a collector, so that it would have the certificate soonest. But it
then reads 1,200 votes and broadcasts twice just when it should be building. With the log running
flat out at 600, sparing it raised the count from 19 blocks in 8 s to 28. That is one noisy run
each, so take only the direction. The first version is the parent of the commit "Log: the next
leader does not collect".

## Passing over dead and frozen leaders

A frozen process keeps its connections, so the experiment noticed it only after 60 s. Now a leader
announces itself seven views ahead, one broadcast a view, and one that has not is passed over.

The engine has no call for "give up on this view". We considered forging the leader's nullify vote
locally, but that would shadow its real vote, which a bare quorum needs. What works is to tell the
engine that *we* lead the view, and then decline to propose. That is only an early time-out.

Two things went wrong.

- The engine's own rule, "skip a leader that I have not heard while I have heard a quorum", made
  collectors give up on healthy leaders, since they hear a quorum and little else. The test with
  hostile collectors caught it. Each announcement is now shown to the engine as a sign of life.
- Freezing 150 of 600 stopped the log for about 12 s, or four time-outs. We put that down to leaders
  who had announced themselves and then frozen, each costing its own. Now the coming leaders
  announce again when a view is late, and after a time-out only those count. Freezing 199 cost one.

## Time-outs that stretch

The engine's time-outs are fixed. In the first full run of 600, with the machine overloaded, one
validator was in view 57 at height 44: over a fifth of the views had been worked on and thrown away.
A network slower than the time-outs would never finalize at all. The engine takes its clock from
us, so we slow that clock: by up to four times when votes take long, and by half again for each
failed view after the second ([to 10 s at most](../testing/simulator.md#ten-thousand-seeds)). In simulation the log then survives a one-way delay of twice the
leader's time-out. We have not measured the gain at 600.

## What is left

A hostile leader that announces itself and then stays silent costs a whole time-out, once in each
rotation. Forged votes make a collector fall back on checking them by halves, on its runtime
thread: 171 ms for one forgery among 401, and 814 ms for 199. It then ignores the forgers, for 10 s
and twice as long each time, but every new collector has to find them for itself.

The routing reads the engine's encoding and leans on how it
elects and skips, so its version is pinned, and the tests in `crates/consensus/tests` guard an upgrade.
