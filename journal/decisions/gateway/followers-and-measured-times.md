---
summary: "A follower is a gateway without a key. A gateway declares a measured time only where that gains rate, and a wrong measurement drops no post."
---

# Followers, and the time that a gateway declares

A team that built a chain met both gaps. Its second full node needed a dummy key, and could not get replaced rules. And its truthful `--mean-cpu-ms 10` cut it to one block a second, since each post was charged the most.

## A follower is a gateway without a key

| option | |
|---|---|
| A program of its own | It would need the epochs, the archive and the guard against rollbacks again. Not built |
| **The gateway, without its posts, its lists and its messages** | Chosen. It adds the copying from another follower, and a command |

It copies through `/history`, and verifies every proof. One proof for each page would be quicker, but the archive would then hold proofs that nobody has checked.
It takes no token, so its source is a follower and not a team's gateway.

Rules are fetched when they are scheduled, since validators forget them with their last final block. An archive that is down through two upgrades misses the first.

## A measured time

A measurement makes a block's id depend on the machine, so two gateways give one post two ids. So it is made only if the chain's mean is below its limit. It also costs a run for posts that state their head.

The gateway declares the mean, or a quarter more than it measured. Its machine may be quicker than the backers', and we have no figure for that. If two decline the block, it is signed again with all the time, and the next 1,024 blocks declare four times their measurement.
Two liars in a group can bring that about. The chain then pays for one block what it paid for each before.
