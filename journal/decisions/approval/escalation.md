---
round: 1
topic: "Approval and disputes"
summary: "The relay chain opens more tranches when too few checkers answer."
since: "**Replaced** by [collectors](collectors.md)."
---

# How many checkers, and when to add more

Escalation has been replaced by [collectors](collectors.md). Commit f62fe12 has its code.
The figures here are from before [the reserve](reserve.md), which has taken over most first raises.

## The problem

A certificate needs 48 approvals from 8 tranches, which hold 48 validators on average. Each further
tranche adds six checkers but raises the need by three. So a thrifty first level often falls short, a
raise costs relay blocks, and a raise is needed more often than once in a hundred blocks: it sets the
99th percentile. The targets allow 65 checks a block when all is well, 100 with 150 validators down,
and 240 for any one block in `scenarios/cascade.toml`.

## How it was measured

`cargo run --release -p lattice-relay --example escalation [-- compare]` drives the real pool and state
machine with 600 validators' real tickets. Delays and checkers are **modelled**, so these are not
measurements of a network. A run counts about 1,000 blocks (130 in a slow spell), so a p99 is good to
about one relay block. Waits are relay blocks from inclusion to approval. In the "congested" log a block
takes 0.9 s to become final and a message 250 ms, with wide spreads. Censors propose a third of the
blocks, all empty.

## The result

Each cell is p99 wait / mean checks / most checks.

| | every 250 ms | every 1 s | 1 s, congested | 250 ms, censors |
|---|---|---|---|---|
| healthy | 8 / 63 / 98 | 4 / 63 / 100 | 7 / 63 / 109 | 14 / 63 / 98 |
| healthy, chains aligned | 8 / 64 / 135 | 4 / 64 / 118 | 8 / 64 / 104 | 15 / 66 / 136 |
| 150 vanish | 8 / 95 / 146 | 4 / 94 / 152 | 8 / 95 / 161 | 12 / 94 / 154 |
| 199 claim and never answer | 15 / 118 / 171 | 5 / 119 / 178 | 9 / 120 / 192 | 17 / 119 / 180 |
| checks 200 times slower for 30 s | 59 / 97 / 240 | 18 / 101 / 238 | 21 / 104 / 235 | 64 / 98 / 216 |
| both, as in `cascade` | 97 / 128 / 180 | 23 / 130 / 188 | 28 / 130 / 194 | 96 / 129 / 185 |

The healthy median is 4 relay blocks at 250 ms and 2 at 1 s. A third of blocks are raised once, and
under 1% twice (2 to 3% on the congested log).

## The options

Healthy, as p99 wait and mean checks. Except for the chosen row they were run at commit f03bfc2, whose
first level was 10. A margin is in standard deviations of the number drawn.

| | 250 ms | 1 s | 1 s, congested |
|---|---|---|---|
| first level 8 | 10, 62.8 | 4, 62.6 | 8, 64.2 |
| **first level 9, raise margin 1.6 (chosen)** | 8, 63.0 | 4, 63.1 | 7, 63.4 |
| first level 10 | 8, 65.1 | 4, 64.8 | 8, 65.1 |
| first margin 1.5 | 7, 78 | 3, 79 | 6, 79 |
| first margin 3 | **5, 107** | **2, 108** | **5, 108** |
| raise margin 1 | 10, 63.8 | 5, 63.7 | 8, 64.5 |
| raise margin 2.3 | 8, 66.8 | 3, 66.1 | 7, 67.2 |
| raise margin 3.5 | 7, 71.6 | 3, 70.4 | 6, 72.1 |
| judge as soon as half the claims are in | 7, 77 | 3, 68 | 6, 123 |

**The limit of 65 checks costs two or three relay blocks at p99.** With 108 checks there is no raise at
all. Whoever has the bandwidth should set `cheap_checks` to 110. Networks of up to about 100 validators
get this for nothing: 54 checks already give them a margin of 3, and up to 12 simply ask everyone.

## What went wrong on the way

- **I expected the first level to matter most.** It hardly does: at 8, 9 or 10 the p99 block is raised
  once. What matters is that the raise is enough.
- **One moving average for the answer rate** must forget quickly to notice 150 validators vanishing, and
  is then so noisy that a whole aligned round got an extra tranche: 72 checks. Now a slow average sizes
  the level, and a quick one resets it when they differ by an eighth. With an eleventh, chance still reset
  it, and we had up to 68.
- **A censor's empty block looked like the end of the claims.** Half had landed, the flow had stopped, and
  the level leapt: 88 checks on average with aligned chains, and 249 at most. A step now counts as landed
  only at a height that brings some news of that block, or after 0.9 s.
- **A raise needs longer to show than a first level,** because it must be finalized before anyone claims.
  With the same 0.9 s for both, 2.9% of blocks on the congested log were raised twice; with twice that,
  and a smaller margin, 0.7 to 1.9%.
- **Margins that suit a healthy network are too small with 150 down,** where the rate is a guess: 2.6% were
  raised twice. Both margins now grow with the share that is missing, which gives 0.3% for five more checks.

## The guards

Without the soft cap and without noting the quiet (commit f03bfc2, 1 s log):

| | guarded | unguarded |
|---|---|---|
| 199 no-shows: median and p99 wait | 2, 6 | 5, 10 |
| slow spell: most checks | 234 | 365 |
| both: mean and most checks | 130, 194 | 156, 306 |

Even unguarded it recovers, unlike an earlier queueing model in which all 600 ended up checking every
block. The likely reason is that these checkers still take the lowest ticket first and drop approved
blocks, and that the log still refuses a backlog. We did not turn those off.

Three guards differ from the first design:

- **A note is lifted by three answers in time, not after a minute.** With a timer, 199 permanent no-shows
  are trusted again every minute, and each time a round of blocks waits for them. An attacker can buy its
  way back with three real checks, and cost one wait for each.
- **Notes are made when a block is approved,** not when a claim goes quiet. A certificate shows that answers
  could reach the log, so censors got no honest validator noted in any run. A slow spell does note up to
  117; they clear themselves.
- **The soft cap gives way when all claims together could not make a certificate.** Then validators are
  missing, not slow, and creeping a level every 6 s could take minutes.

## Not tried

The state could learn whether claims usually land with their beacon, and if so judge at that height. The
last row of the options shows the prize, one relay block, and what guessing wrong costs.
