---
round: 1
topic: "Approval and disputes"
summary: "Further checkers announce themselves early, and check only if the first fall short."
since: "**Replaced** by [collectors](collectors.md)."
---

# Checkers in reserve

The reserve has been replaced by [collectors](collectors.md). Commit f62fe12 has the code and the tests that are named here.

## The problem

At 600 validators a first level of 54 checkers falls short for one block in three. The log then had to
see that the claims had stopped, raise the level with a margin, finalize that, and wait for the new
claims and approvals: two relay blocks or more, and sometimes twice over. In `six-hundred` the stage from
draw to approval took three relay blocks at p99. [Drawing more](escalation.md) cures it, for 108 checks.

A claim is cheap and a check is dear. So the tranches above the level now claim at once, without
checking, and the leader puts on the log just as many as are missing, in the block that carries the
beacon. R6 does not change: a certificate is what it was.

## Options

**All reserves' claims on the log**, with the state machine choosing, leaves nothing to the leader. But
claims are most of a relay block, and this would double them. It was not built. The price of the
leader's choice is that a hostile one can call the whole reserve: about 126 checks, for its own turn.

The rest were run on the model (`cargo run --release -p lattice-relay --example escalation -- compare`),
which is good to about one relay block. Each cell is p99 / worst wait in relay blocks, and mean checks.

| | 250 ms, aligned | 1 s | 1 s, congested | 250 ms, censors | 1 s, 150 down |
|---|---|---|---|---|---|
| no reserve | 8 / 18, 64.9 | 4 / 5, 62.6 | 7 / 9, 63.6 | 13 / 17, 63.6 | 4 / 4, 93.7 |
| narrow reserve, 1 spare | 7 / 13, 61.2 | 4 / 6, 60.4 | 8 / 10, 66.1 | 10 / 11, 61.6 | 4 / 4, 86.2 |
| wide, none spare | 7 / 8, 61.9 | 4 / 4, 59.5 | 7 / 9, 67.3 | | 4 / 4, 86.1 |
| wide, 2 spare | 7 / 8, 70.1 | 3 / 4, 61.3 | 8 / 12, 69.8 | | 4 / 4, 87.1 |
| the same, waiting while claims are in flight | 7 / 7, 60.9 | 3 / 4, 60.7 | 7 / 9, 61.7 | 9 / 11, 61.1 | 4 / 5, 85.6 |

We chose the last row for logs with a pace of up to 400 ms, and the one before for slower ones. There,
waiting cost aligned chains a whole relay block at p99 (4 for 3, and 10 for 7 when congested), and real
runs stayed at about 61 checks without it, even when they were badly congested.

## Wrong guesses

- **We expected exactly enough to be best.** Then a block waits for the slowest of its checkers, and the
  p99 did not move. Two spare claims were what gained the relay block.
- **A reserve that fails once in 400 blocks looked wide enough.** With the spares it failed about once in
  100, and those blocks, which then needed an ordinary raise, were the slowest in `steady`.
- **A wide reserve looked free,** as unneeded claims never reach the log. But a leader who proposes while
  claims are still arriving sees every draw as short, and with a wide reserve can always fill it: 70 checks.
  One block's count is too noisy to show that, but the sum over all the blocks of a beacon is not.

## Dear blocks start lower

With a cheap way to top up, a generous first level is worth it only for blocks that cost little. In
`steady` the slowest blocks are six of 5 MiB that arrive together and wait for CPU. Short runs, one each,
on a machine that was also compiling:

| first level for every block | p50 | p99 | checks |
|---|---|---|---|
| generous, as before | 0.48 s | 2.21 s, and 1.68 in a second run | 58 |
| middling | 0.49 | 1.52 | 44 |
| lean | 0.58 | 1.64 | 39 |

Lean costs small blocks a relay block at the median, and saves the large ones a third of their checks.
So a first level is now widened only as far as 300 ms of CPU pays for, by the backers' figure and the size.

## It hurt the full load

We had tried it with at most 15 blocks to a beacon, and the model has no cost for a leader's work. On 64
machines, with 60 blocks at once, [all three scenarios got worse](../../measurements/full-load.md#a-step-back), and the relay
block with the beacon came 0.6 s later. Each leader was being sent 7,500 claims in place of 3,300, and under
attack tens of thousands, again at each view. So reserves are now bounded by what a leader can read in one
pace. At full load the blocks get none, and the level that they had before. The table above is from before
that bound, which also takes the reserve from the model's aligned chains.

## What it does not help

No-shows. Once a claim has gone quiet its replacements will too, so reserves are no longer called, and an
ordinary raise allows for the rate. The simulator's networks are so small that they ask nearly everybody,
so the reserve is tested by `crates/relay/tests/machine/reserve.rs` and by the drills, not by its seeds.
