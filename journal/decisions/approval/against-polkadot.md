---
round: 1
topic: "Approval and disputes"
summary: "We keep our way of adding checkers: it beats Polkadot's against no-shows, though it loses when validators just vanish."
since: "Measured on escalation, and not repeated."
---

# Our escalation against Polkadot's, and against itself without guards

## The question

[escalation.md](escalation.md) chose our rule on a model. Does it beat Polkadot's published rule in
real validators, and do its guards earn their place?

**When checkers claim and go quiet, ours takes about a quarter of the median wait or less, and half
the checks. When validators simply vanish, Polkadot's rule is cheaper, and faster at the median. Without the guards,
a harder scenario cascades and does not come back.**

## What was compared

The same validator, log, fetching and audit, [patched](../../../experiments/escalation/README.md).

- **Unguarded:** no soft cap, no noting of the quiet, first come first served, no dropping of work on
  approved blocks, no limit for each chain or on the checks taken on, no refusal of a backlog. A chain
  still has at most 16 blocks pending.
- **Polkadot:** unguarded, with 89 tranches of 6.7 validators. The first five count as tranche 0.
  Whole tranches are taken until 30 are announced. All must approve, or be covered by one further
  tranche for each no-show. Each round of cover sets the tranche clock back. 201 approvals suffice
  alone. The audit asks for 30 approvals in place of R6.

**The no-show time is ours:** 2 s plus twice the block's cost, and three relay blocks. The tranche clock
is scaled with it. Polkadot's 18 s is sized for checks of up to 12 s, and would lose by the timer
alone; one run shows by how much.

This is Polkadot's rule, not Polkadot. Its announcements go over our log, so opening a tranche takes
two or three relay blocks where gossip takes half a second. In return we open all the tranches that a
shortfall needs at once, and skip its wait of two ticks. At b38d023 all variants share a cap on the
bytes being fetched.

## Every run

600 validators on an otherwise idle machine with 32 cores, a relay block every 937 ms. Each row is
**one run**, and none is left out. The main pairs have two runs each, at different commits, so small
differences mean nothing. Waits are in seconds. Checks and cores are those of honest validators.

| scenario | rule | commit | p50 | p99 | longest | recovery | checks: mean, most | cores | `[expect]` |
|---|---|---|---|---|---|---|---|---|---|
| cascade | ours | c5c07a1 | 2.2 | 19.3 | 24.5 | 2.7 | 126, 217 | 11.6 | met |
| | ours | b38d023 | 3.5 | 16.2 | 27.5 | 3.4 | 113, 217 | 10.5 | met |
| | ours, [stubborn liars](#a-flaw-in-the-attack) | e1ab49b | 2.1 | 26.3 | 28.6 | 3.9 | 120, 215 | 10.7 | met |
| | Polkadot | c5c07a1 | 13.3 | 34.3 | 44.6 | **33.6** | 249, 401 | 14.7 | missed |
| | Polkadot | b38d023 | 13.0 | 24.5 | 29.1 | 15.1 | 268, 401 | 14.5 | met |
| | Polkadot, 18 s | fb60aad | 73.5 | - | **7 unfinished** | **47.1** | 145, 246 | 10.0 | missed |
| | unguarded | fb60aad | 5.8 | 24.9 | 30.9 | 12.4 | 154, 401 | 12.0 | met |
| cascade-heavy | ours | fb60aad | 5.7 | 26.6 | 27.7 | 15.0 | 118, 233 | 11.2 | met |
| | unguarded | fb60aad | 33.8 | 73.3 | **75.5** | **40.6** | 316, 401 | 15.5 | missed |
| fetch-storm | ours | c5c07a1 | 4.5 | 5.2 | 6.9 | | 94, 143 | 18.3 | met |
| | ours | b38d023 | 4.4 | 7.7 | 7.8 | | 95, 146 | 18.5 | met |
| | Polkadot | c5c07a1 | 3.7 | 7.8 | 7.9 | | 34, 45 | 12.5 | met |
| | Polkadot | b38d023 | 3.7 | 7.6 | 7.9 | | 34, 53 | 11.8 | met |

Ours met the further targets in every run: no block checked over 240 times in `cascade`; in
`fetch-storm` under 100 checks a block, and fetches within 0.45 and 0.69 s at p99 (Polkadot's rule:
0.43 and 0.41 s). 401 checks is every honest validator.

## What it shows

**No-shows.** Under Polkadot's rule each no-show calls 6.7 validators, of whom 2.2 are no-shows again.
That does not die out, so blocks end at about the 201 approvals that suffice alone. Even long after the
slow spell, blocks took 190 to 250 checks on average and the longest waits were 15 s or more. Ours counts
approvals and needs no particular checker's answer: 110 checks, and about 6 s.

**Vanished validators.** Here we lose. Those who are gone never announce, so they are no no-shows, and
Polkadot's rule gets by with 34 checks and 5.6 Mbit/s a validator, against our 95 and 13. That is the
price of R6, which holds even if the attacker controls the network; [the attack that it
stops](../../../experiments/announced-checkers) finalizes an invalid block under Polkadot's rule.

**The guards.** In `cascade` the unguarded rule calls everybody during the slow spell, but then recovers:
at 20 ms a check, everybody *can* check everything. A lasting cascade needs checks so costly that
validators keep up with their share and not with all. `scenarios/cascade-heavy.toml` is built so, and was
run as first written. Its slow spell lasts from 48 to 78 s.

| from second | 0 | 15 | 30 | 45 | 60 | 75 | 90 | 105 | 120 | 135 |
|---|---|---|---|---|---|---|---|---|---|---|
| ours: mean checks | 55 | 75 | 90 | 189 | 202 | 192 | 105 | 72 | 91 | 81 |
| unguarded | 57 | 89 | 114 | 367 | 399 | 396 | 399 | 399 | 399 | 398 |
| ours: longest wait | 10 | 11 | 18 | 28 | 27 | 16 | 9 | 10 | 9 | 11 |
| unguarded | 15 | 11 | 26 | 53 | 53 | 47 | 59 | 70 | 71 | 75 |

The guards were turned off together, so this does not say which of them matters most.

## A flaw in the attack

With the 18 s timer, blocks of the slow spell were approved after only 25 honest checks, which the rule
does not allow unless liars approve. They did: a no-show liar approved any block that its allies alone
had backed, a habit meant for invalid blocks. That should be about one block in nine, and more in a slow
spell, when the liars are the fast backers. So **all the cascade and cascade-heavy rows but one faced a
milder attack than their files describe**, whatever the rule.

Commit 9bc5a23 closed the gap. Our rule ran once against such stubborn liars, on e1ab49b with its
`experiments/escalation/stubborn.patch`, which does the same in this scenario. The p99 was
worse, 26 s, and every target was still met. Against those liars, both rules later ran three times
in turn, on 67e4bc7 and an idle AMD EPYC:

| `cascade` | longest wait | recovery | checks: mean, most |
|---|---|---|---|
| ours | 23.2, 24.8, 21.8 | 5.1, 7.0, 5.7 | 117, 204 |
| Polkadot's rule | some never ended; 86 to 90 blocks took over 60 s | **70.8, 64.1, 68.4** | 268, 401 |

`fetch-storm` ran the same way on fa6d848. Polkadot's rule is faster at the median, about as fast at p99, and much cheaper:

| `fetch-storm` | p50 | p99 | checks | Mbit/s out |
|---|---|---|---|---|
| ours | 4.2, 4.1, 3.8 | 6.6, 5.4, 6.2 | 86 | 12.0 |
| Polkadot's rule | 3.0, 3.0, 3.0 | 6.5, 8.0, 6.6 | 34 | 5.6 |

In `cascade` our command cut off the first lines of the failed runs, so their percentiles are lost. Both rules ran with the
first, eager [throttle](../capacity/overload.md).
