---
since: "**Landed** as [one credit](one-credit.md), with another rule for backers."
---

# The window follows a chain's rate, and reservations wait for lapses

## The problem

Four mechanisms limited a chain: a window of 16, pending work, admission windows and rests. A chain of ten blocks a second fell behind with nothing amiss.
A truthful genesis admitted five chains. And in `full-third-malicious` on 150 machines, 41 s of a p99 of 44 were spent being refused.

One rule was to replace them all. We built it ([the patch and the commands](../../../experiments/reservations/README.md)), and played it against the old ones.
All figures are simulated seconds, of one seed unless it says otherwise. No run had over 150 validators.

## The window, by itself

It now holds a chain's blocks of 30 s. These are p99 waits.

| | 16 blocks | 30 s of blocks |
|---|---|---|
| ten blocks a second, round trips of 250 ms | 154.8, and only 245 of 900 final | 4.5 |
| four a second; a third withhold, accuse and stall as leaders | 20.5 | 8.3 |
| four a second; a third accuse them in turn | 10.8 | 6.5 |
| the same with ten a second | 72.0 | 6.8 |

We had expected the old window to carry 16 blocks in the 3.3 s that each is pending. It carried 1.4 a second, probably because a refused queue is handed in one block at a time.

Pending work still bounds what is included, so the wider window admits no more work than the genesis allows. The registrar still asks for room for at most 16 blocks,
so that it refuses nothing new. A fast chain with a small part can therefore still fall behind.

One accusation can dispute a whole window, and a validator checked a chain's disputes one at a time. It now checks one for each 16 blocks of the window. That came after these runs, and is argued, not measured.

## The whole rule

With the patch, a truthful genesis for 16 cores admits the target, and one for 8 admits 60 chains of 5 MiB and 0.8 s.
These runs have 150 validators, a third of the target's chains, and compiled rules. The old rules needed a genesis that lies. Cells are the p99, old and new.

| | fast | heavy, halved | standard | quiet |
|---|---|---|---|---|
| calm | 2.3, 2.2 | 5.5, 5.5 | 5.3, 5.2 | 2.2, 2.2 |
| a quarter down | 3.3, 4.1 | 6.9, 5.3 | 4.6, 5.9 | 2.8, 4.2 |
| a third withhold and accuse | 10.6, 5.4 | 7.8, 7.1 | 6.0, 6.5 | 4.0, 6.4 |

The two programs have different draws, so we read only the fast class under attack as a gain.

## The backer's rule

The new rule takes 2 s off a credit for each second that the backer's checks are overdue, and always allows one block. A check is due 36 s times its ticket's rank after the inclusion.
Here only the backer's rule differs.

| | windows and rests | no rule | the new rule | counted from the call | remembered | due at inclusion |
|---|---|---|---|---|---|---|
| **p99 from when it was due** | | | | | | |
| `third-malicious` | 20.5 | 18.5 | 18.5 | | | |
| the same on starved hosts | 40.6 | | 20.0 | | | |
| `false-disputes` | 7.4 | 7.6 | 7.6 | 7.9 | 7.4 | 8.3 |
| `thin-links` | 34.6 | 29.0 | 31.5 | 33.2 | 37.8 | 31.0 |
| **p99 from acceptance, under lasting overload** | | | | | | |
| `slow-checks` | 31.5 | 119.1 | 49.2 | 48.4 | 48.1 | 38.6 |
| too little CPU, as in [bug 45](../../bugs/bug-45-too-little-cpu.md) | 66.8 | 141.6 | 112.6 | 113.2 | 111.0 | 104.1 |

The whole patch gave 51.8 and 135.7 in the last two rows.

**The new rule halves the wait under attack, and doubles it under lasting overload.** We had guessed that forgetting was its weakness, but remembering changed nothing.
It reacts only after a queue of 10 s or more has formed, and it never goes below one block of each chain. So it cannot replace rests yet.

## Rests

The starved run looks like the real one: a p99 of 41 s, of which half is spent being refused. So we looked for the smallest change that cures it.

| | starved attack, p99 | too little CPU, longest from acceptance |
|---|---|---|
| as they were | 40.6; other seeds 43.7, 36.6 | 67.3; other seeds 60.5, 57.1, 57.6 |
| no rests | 22.7 | 91.4 |
| rests end once no block is late | 31.4 | 67.3 |
| every block is late only 10 s later | 23.4; other seeds 26.2, 24.1 | 72.7; other seeds 67.3, 73.0, 64.7 |
| **the same, but only during a dispute and for 10 s after** | 25.5; other seeds 30.6, 23.3 | as they were, since it has no dispute |

We chose the last. Liars can keep that excuse in force by accusing every 10 s, at the price of one liar each time. A starved network then does as in the row above it.
The aim of 20 s is missed, and no real machines have played this.
