---
topic: "Reads"
summary: "Clients keep a poll open at the backers from the certificate on. A quick proof changes what a gateway says, and nothing that it keeps."
---

# The quick proof for clients

**The problem.** A quorum signs an approved block about 0.4 s before the relay chain rules on it. That gains nothing until a producer's wait ends with it. But everything after a wait had assumed the ruling: reads, letters, archives and epochs.

## What it gains

A drill of 10 validators as processes, 100 ms apart, with four chains of a block a second, for 20 s. Each ran once on four cores of a busy machine.
"Before" is a release build, and "now" an optimized debug build that also has settled states. So the stage `proven` is the fairest measure of this change alone.

| seconds | before | now |
|---|---|---|
| The library: p50, p99 | 1.17, 1.28 | 0.93, 1.12. 78 of 80 waits ended with a quick proof |
| of that, the stage `proven`, p50 | 0.29 | 0.15 |
| Through gateways: p50, p99 | 1.52, 1.97 | 1.24, 1.79. All 80 did |

The second pair ran beside several builds, and with a new gateway. Nothing was measured on many machines.

## How it is fetched

| option | verdict |
|---|---|
| In the hand-in's answer | That would hold the warm connection until the block is approved, and a restarted gateway has no hand-in |
| Poll once the block is included | The news of that comes about when a small block's checks end, so it would cost a round trip |
| Poll only the certificate's two backers | Another pair's candidate may be the one that is included |
| **Poll each backer that took the block, from the first certificate on** | Chosen. It costs three or four requests a block |

The polls for the ruling stay as they were. So lying backers cost only the gain.

## What a gateway does with it

We first meant to make it a second kind of `Finality`, which ends a post. That would free the bundle, and feed the archive and the mail, on a proof that cannot halt restored validators or cross into an epoch.
So the core only logs it, and the post stays open until the ruling. The edge calls the block final once that record is synced. That costs one sync, and no restart can take the word back.

| after a quick proof | what a reader gets |
|---|---|
| The block's status, or the chain, at that gateway or library | final, and the higher tip |
| The same elsewhere | at least included |
| `/proof`, `/final/N` or `/letters`, anywhere | The ruling, after a wait of up to 2 s, or 5 s at that gateway. Then 503, and never `not-final` without a hint |
| `/history` at that gateway | It waits too |
| Events | The ruling, as before. They must be the same at every server |
| A look that lacks the block | 503. Only a final rival raises the alarm, since restored validators may include it again |

**A block that sends messages asks for none.** A team that hears "final" may tell the receiver, whose gateway would find no letter yet. So such blocks gain nothing.

`submit --proof` still writes the ruled proof. We had planned the first one, but a stored quick proof dies with its epoch, and old verifiers cannot read it.

## Limits

`lattice migrate prove` finds a gateway's newest quick proof in a file that is written once a second, and not in the log. The library's raised tip lasts only as long as its process.
