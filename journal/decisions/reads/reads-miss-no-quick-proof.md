---
topic: "Reads"
summary: "A read that finds pending blocks asks a quorum for their locks, and waits for a ruling only if a quick proof may exist."
---

# Reads miss no quick proof

**The problem.** A post ended with its quick proof, and for about half a second every other server gave the older final tip. `lattice-payments transfer` at a second gateway then refused, and two tests failed by chance.
In the case `reads_miss_no_quick_proof`, a second gateway was behind after 12 of 12 posts. Reads of a proof had the opposite fault: they gave 503 for any included block, where earlier releases gave `not-final`.

| option | verdict |
|---|---|
| Say that a tip means "at least" | That was the fault. It breaks programs that read at one server what another has told them |
| Wait for the ruling on every pending block | A busy chain always has one. A block that runs for seconds, or is on trial, would make its chain unreadable |
| Rely on the relay block that a nonce waits for | It mostly has the certificate, and so validators passed the case. A censoring leader can leave it out |
| Wait if this validator has been asked for its own vote | Lying backers can pass over a third of the validators |
| Fetch the quick proof from the backers, and give its tip | It ends sooner. But the backers may withhold it, and history and letters would then trail the tip |
| **Ask a quorum for their locks, and wait for the ruling only if one may stand in the way** | Chosen. It needs no format, and posts pay nothing |

An answer is a validator's final height, and by chain the highest pending block that it may have locked. It counts only once the reader has reached that height, since a validator forgets what it has seen ruled.

## What it costs

A chain with nothing pending pays nothing. Otherwise a read takes one more request to each validator, and a round trip unless that goes beside the look, as it does on a busy chain among up to 100.
A block that has been locked costs the rest of the time until its ruling. A chain of 100 ms always has one, and its reads at a second gateway went [from 294 to 433 ms](../../bugs/bug-1790-posts-behind-a-distant-quorum.md#the-floor), while its posts stayed as they were.

One question covers all chains, and a client's rounds begin 3 ms apart for each validator. So strangers can make a validator send 333 such requests a second at most. Among 600 the ruling then often comes before the next round.

A read gives 503 after 12 s if a locked block is disputed for that long, or if its server cannot reach a quorum while a block stays pending. Orders, posts and mail go by rulings alone, and never wait.

## Wrong guesses

We first had validators answer from the state that their readers get. That waits for the archive, and the stages do not, so a vote can be cast on a block that it lacks.
