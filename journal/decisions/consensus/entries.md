---
round: 3
summary: "Entries are pushed to every coming leader, and a relay block is pulled on a schedule that no message changes."
---

# Entries go to every leader, and no message puts off a pull

**The problem.** A review held blocks for minutes through five of the last round's mechanisms ([the figures](../../reviews/review-of-53d84b8.md)). In each, something
that nobody had verified took something from an honest validator: the name and size of an entry, the announcement of pieces, a leader's
doubt about announcements, the halving of blocks, and forged certificates that waited in a queue. We could have guarded each. We deleted the first four.

**Entries.** Only the first two leaders got an entry, and later ones had to ask for it by name. Now every coming leader is pushed the oldest
entries that its block could take, up to 128 KiB of each kind. The fear was the collapse that names were invented to cure, so we measured that first.

| simulated p99 | names | pushes |
|---|---|---|
| `narrow-links`, 19 s of load | 3.44 s | 3.07 to 3.11 s |
| `experiments/overload/healthy.toml` | 2.21 s | 2.18 s |
| `full-reference`, with slow start | 4.55 s | 4.07 s |

The second column also has the new [fetching](../availability/fetching.md) and pieces of 13 KiB, so the gain is not that of the pushes alone.

**Relay blocks** went whole, whole through relayers, or in pieces, and were pulled in two ways. Now they go whole or in pieces, and a pull asks
for pieces. Its schedule follows only from the view's deadline and from whether the block is notarized.

**An approved block can no longer be accused.** Liars disputed each of a chain's blocks just as its parent was upheld, so 200 disputes could run one after
another. This changes R7's reach, so here is the argument. By R6 an invalid block gets a certificate with odds under 2⁻³⁰, whatever the network does.
Before, a certificate made a block final at once if its parent was final, so an attacker who could forge one never had to give a late accuser time. The promise thus
never rested on accusations after approval. They are still taken in the relay block that has the certificate. A validator that finds an approved block invalid raises the alarm.
*That last sentence was false: the alarm came only once the block was final. [Bug 23](../../bugs/bug-23-late-accusations.md) has since undone this decision.*

## What an attack on the design found, before it was built

- A stranger could post an entry to every validator once, and all would flood each leader with it. So a client's entry goes to two leaders once, from a queue of its own.
- Producers can have any number of blocks saved that cannot be included, and these would fill the allowance. So only entries that a block could take are repeated.
- Votes could be padded to fill their share. A validator now has one entry of votes at a time.
- The first schedule of pulls was too slow for a large block that was kept from a validator. Its rounds now widen fourfold.

## What it costs, and our wrong guesses

- Leaders that freeze together each cost a deadline now, where doubting made it one in all. The gate's p99 with a quarter down went from 4.3 s to 5.4 to 6.0 s.
  A different order of leaders is part of that. We accept it, because one liar could use the doubt to have 27 of 35 honest leaders passed over.
- We first cut every block over 13 KiB into pieces, and pulled after a fixed 200 ms. On a network that was short of CPU, that multiplied the messages that
  starved it. Both now follow the genesis's block time or the view's deadline.
- We took announcements for harmless once the doubt was gone. A strategy that drops every hint then stopped the relay chain, since every leader was passed over.
  Liars cannot cause that, but a hint must not be needed. Waiting after seven views without a proposal was tried first, and a liar's proposal would have reset it. Next came a count of the leaders
  that missed their announcement, less those that made it. That rose too slowly among 13 validators, and a block waited 60 s. Now one leader that proposes unannounced is evidence enough, which needs no new state.
  On four seeds each, the longest wait without hints is 17 s among 13 validators, and 28 s among 31.
