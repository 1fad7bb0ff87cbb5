---
round: 1
topic: "The relay chain and the node"
summary: "Founders make the beacon's key through a shared folder that they need not trust."
since: "[A flaw is fixed.](../aims/thresholds.md) The founders now [vote on the logs](../../bugs/bug-87-slow-choices.md)."
---

# Founding a network of strangers

## The problem

R5 needs a threshold key that nobody knows. Test networks get theirs from a dealer, who could
predict every draw. Real validators have no network yet when they need the key, and some of them
will be late, absent or dishonest.

commonware's Feldman-Desmedt key generation does the mathematics. Its documentation leaves three
things to the caller: a private channel between each pair, surviving a restart, and agreement on
which dealers' logs count. The last is the hard one. Any quorum of sound logs gives a sound key,
but each quorum gives a different one.

It also tolerates one liar fewer than we promise, which we missed at first: see [thresholds](../aims/thresholds.md).

## The channel

A shared folder, since every group of people has one. Letters are signed, and shares are encrypted
to an X25519 key on the founder's card. My first sketch named each file after its author. That lets
a cheater take an honest founder's file name before it is used, so a letter is now named by its
hash. Acks are batched: one file for each pair would be 360,000 files at 600 validators.

The folder could also show each founder a different list of cards, padded with the attacker's. No
protocol can fix that from inside, so `attend` demands the plan's fingerprint, which people compare
by another road. It becomes the genesis's nonce.

## Agreeing on the logs

**Replaced.** The way chosen here could be split by anybody who adds files, so the founders now
[vote in rounds](../../bugs/bug-87-slow-choices.md) before they endorse. The figures below are from before that.

I weighed four ways on paper and built only the last.

| way | what ended it |
|---|---|
| Everybody takes the logs that are there at a deadline | A cheater posts its log at the deadline, and the founders split |
| A convener chooses | Safe with endorsements, but one absent person stops everybody |
| Rounds of BFT voting in the folder | Survives a founder who rewrites its files, at the price of synchronised rounds and locking, and still cannot survive one who deletes the others' |
| **Anybody offers a choice under the lowest free number, and all endorse the first sound one** | Chosen |

Safety does not rest on the folder. A founder endorses one genesis under a plan, ever, and accepts
one only with a quorum's endorsements. Progress does rest on it: whoever can rewrite `choice-0`
after some have read it can split the endorsements, and the founders must begin again with a new
plan. `a_folder_that_swaps_the_choice_cannot_make_a_second_genesis` does exactly that. A choice
holds its logs whole. With only their hashes, a cheater could make it sound later by adding a log.

## Restarts

A founder derives its polynomial from its seed and the plan, so it deals the same one twice. It
syncs three things to a private notebook before it speaks: each dealing that it acks (the dealer
may delete it, and then the share is lost), its one log (two logs could reveal too many shares),
and its one endorsement.

## What it costs the absent

Dealers publish the shares of those who did not answer. So an absentee can come later and still
get its share, but the share is public. This is why R5 sets the threshold at a quorum. `attend`
waits ten minutes for everybody before it settles for less, and names those who missed it.

## Measured

One process for each founder, all present, on a busy 32-core machine, with the test profile:

| founders | CPU for each (median) | all told | folder |
|---|---|---|---|
| 16 | 0.18 s | 0.9 s | 0.16 MB |
| 64 | 1.7 s | 10.7 s | 2.2 MB |

Each founder parses every dealer's commitment, so the cost grows with the square. That makes about
150 s of CPU each and 190 MB at 600 founders: an estimate. [One founder among 600](changing-validators.md#figures) has since been timed.
