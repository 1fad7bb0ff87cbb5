---
round: 1
topic: "Bundles"
summary: "A producer asks three backers, and tells a frozen one from a busy one by heartbeats."
since: "Replaced by [one state machine](delivery.md)."
---

# Handing a block in

The wait is measured at the producer, so a bad choice of backer counts in full. With a third of the
validators bad, two or more of three random backers are bad for 26% of blocks (arithmetic), so the
99th percentile is decided by how soon the producer gives up on them. [delivery.md](delivery.md) has since
replaced the plan that is described here.

## What it does, and why

- **Frozen is not busy.** One timeout would have to be long enough for 5 MiB and the chain's rules.
  So a backer answers as soon as it has seen the header, and then sends a heartbeat. One that says
  nothing for four round trips (200 ms at least) is replaced, whatever the block's size.
- **Overdue means twice the chain's recent median,** scaled by size. Then two more are asked. Under
  overload the median grows, so the producer does not add copies when they would hurt most.
- **A saved block is not sent again.** Its certificate is offered to three other validators.
- **Groups are fetched and probed in the background,** and bad validators are remembered.
- **Refusals decide nothing.** A whole group may lie. "Invalid" is settled by running the rules
  locally, "lost to a sibling" and "orphaned" by proofs, and "wrong key, rules or size" by
  `faulty + 1` validators, whom anyone can ask with the header alone. I considered a random jury
  of 19, all agreeing (under 2⁻³⁰). But liars answer first and dead validators not at all, so it is
  either unsound or never ends. "Too slow" cannot be checked, and takes 19 backers and 30 s.

## Measured

`lattice drill experiments/hand-in/censor.toml` and `pause.toml`: 19 validators, of which 6 censor
or are frozen; 240 scored blocks; debug build. **One run each, on a machine that others were
loading heavily** (load 45 to 770 on 32 cores), so only large differences mean anything. Seconds,
p50 / p99.

| fault | variant | to saved | saved to included | whole wait |
|---|---|---|---|---|
| censor | as built | 0.02 / 0.36 | 0.11 / 0.56 | 0.58 / 1.52 |
| censor | no early nudge, no blame (before b3d4d65) | 0.01 / 0.35 | 0.26 / 1.44 | 0.75 / 2.10 |
| censor | two backers at first (`AT_WORK`) | 0.01 / 0.54 | 0.11 / 0.41 | 0.45 / 1.10 |
| censor | five backers at first | 0.02 / 0.36 | 0.11 / 0.79 | 0.59 / 1.37 |
| frozen | as built | 0.01 / 0.68 | 0.11 / 1.58 | 0.37 / 2.77 |
| frozen | two backers at first | 0.01 / 0.44 | 0.10 / 1.15 | 0.35 / 2.11 |
| frozen | no memory (`Peers::penalty` is 0) | 0.22 / 0.75 | 0.12 / 1.30 | 0.56 / 2.87 |

Memory takes the 200 ms of waiting off the median. The early nudge helps. **These runs do not show
that three backers beat two**; five gain nothing. I kept three because one may then fail at no
cost, and that choice rests on the argument alone. It should be measured on a quiet machine at 600.

`outage.toml` (10 validators, no quorum for 36 s, 12 chains of 1 to 3 MB), both variants at once:

| | the drill's process, with all producers | recovery |
|---|---|---|
| every queued block retries by itself | 0.40 cores | 4.1 s |
| only the oldest knocks, and retries send the body after the answer (6fe399d) | 0.22 cores | 4.6 s |

The second is kept: it also stops a child from taking the rate-limit token that its parent needs.

## Wrong guesses

- I credited backers for signing. Two censors sign for each other, save the block, and sit on it,
  so they stayed first choice. Now they are blamed if it is not included in time, and a block
  whose third backer does not finish is nudged after 50 ms.
- I took two "already included" answers as reason to stop handing in. A test of the plan showed that
  two liars could then hold a block up for 20 s. Without a certificate it now takes most of a group.
- A fetch went to a random validator, and a rebuild is silent, so a frozen one cost 1.5 s each
  time: p99 3.0 s in a 30 s run of the frozen scenario. It now goes to one that has just answered: 0.6 s.
- The server charged an upload its declared length, so promising 26 large bodies shut everyone out
  (found by reading). It now charges what has arrived.

## The gateway

An event's id is the block's number, and by default only final blocks are events. Ids made of relay
heights would resume every stage, but only for the hour that relay blocks are kept, and a gateway
could not prove them. The queue is one synced file for each block, not a database: it holds at most
64, and the signature and chunk root already are checksums.

A gateway that starts with an empty disk asks `faulty + 1` validators for the tip, twice, four relay
blocks apart. It cannot see a block that its lost self had got saved but not yet included. If that
one wins, the new block is refused as its sibling, and the producer is told so. It has since learned to
[ask the holders](../../bugs/bug-13-gateway-lost-disk.md).
