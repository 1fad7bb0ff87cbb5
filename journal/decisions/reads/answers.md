---
round: 2
topic: "Closing the holes"
summary: "\"Unknown\", \"expired\" and repair's \"done\" are said only when a count proves them."
---

# Answers that must be proven

A client acts on "unknown" and "expired", and an operator wipes the next disk on "done". A
[reading](../../reviews/review.md) listed ways in which each could be false. They had one root: six places decided
such things, each from its own count of who had answered, and most counts were samples.

Now the stages report only what happened, and `validator/src/absence.rs` alone turns that into an
answer. It has one inequality. At least `data_chunks` honest validators hold any block that is owed, so
any set of more than n − `data_chunks` validators includes one of them. Repair uses the same inequality.
It also no longer calls the validator's public `Handle`, where it competed with clients for the
request queue and the lookups.

| weakness | fix | test |
|---|---|---|
| A lookup said "unknown" once most of 20 peers had answered. The slow ones could be all the honest holders. A client's `faulty` + 1 witnesses did not help, as the honest one among them was wrong too. | A last wave asks everybody, and over two thirds must deny the block. | `sim/tests/answers.rs` |
| Rebuilds were numbered by uptime, so a denial from before a restart could count after it. Lookups and repair's rebuilds had no number at all. | Every question has a nonce, counted on from a random start. | `sim/tests/answers.rs` |
| A validator that restarted every three periods never pruned. | The times at which the last periods began are on disk. | `sim/tests/answers.rs` |
| A holder whose clock was a year ahead kept a block at 503 for a year, if a third were silent. | A validator whose clock is a retention time ahead of the log takes no chunk. | `sim/tests/answers.rs` |
| Repair said "done" without a saved block, when its holders were slow or their inventories were not in the sample. | See below. | `sim/tests/repair.rs` |
| Zeroing the last write of the record of votes undid it unseen. | [Two files.](../storage/store.md#what-one-sync-cannot-tell) | `store/tests/register.rs` |
| One peer could fill all the places for disk reads, and a validator's lookups used up its own budget for chunks. | Each peer has places of its own, and lookups have their own budget. | `sim/tests/floods.rs` |

## What a true "unknown" costs

At 600 it takes 600 requests from each validator that is asked, where it took 20, and a thorough client
asks about 215 validators. These are counts, not measurements. So the last wave has a budget, and beyond it
the answer is "busy". Finding a block that exists costs what it did.

The cheaper design lets a validator's 404 mean only "I do not hold it", and has the client count to two
thirds. We did not take it, because whoever asks one validator with `curl` would get a false answer.

The 503 cannot be removed altogether. A third who are silent, and one honest holder whose deadline has not
passed, look exactly like a block that was saved again, whose other holders are slow.

## Repair's "done"

Take a block that a few hold, while a third are silent. Either the silent ones are liars and it was never
saved, or they are its honest holders and the deniers lie. The messages are the same. So "done" either
sometimes comes too early, or can be delayed by silence. We had chosen the first, and now choose the second:
a delay loses nothing, and a time when validators are silent is a bad time to wipe another.
`inventories_in_doubt` tells the operator that this is the reason. Invented blocks do not delay it, since
the honest validators alone can deny them.

| option | what is wrong with it |
|---|---|
| keep a list of the blocks in doubt | A flood overflows it, and it says nothing of blocks that no sampled inventory named. |
| a larger sample | A third may be silent and only a third hold the block, so no sample has a margin. |
| read two thirds of all inventories at every start | By calculation 11 GB at full load, where the sample takes 0.7 GB. |
| **do so only after a loss** | It needs a mark on the disk, which a restart during repair must not find. |

After a loss those 11 GB are little beside the bundles that must be rebuilt. The mark is cleared when the
validator is fenced, or finds damage among its chunks on starting. A rollback that nobody notices keeps
the mark, and already counts among the faulty.

## Runs, and wrong guesses

The five tests of `answers.rs` fail on the code before the change. The other tests need the new messages,
so each was seen to fail with its fix switched off. Seeds 700000 to 700239 then passed. No drill was run,
so the cost of the second file and of the wider lookups at 600 is not measured.

Two tests at first passed on the old code. A restart replays up to 64 relay blocks, which at 20 heights a
period was enough to prune, so the period is now 70. And a rebuild could not be timed to the millisecond,
so the old denials now cover 60 of them.

The second file changed which bits the log's damage test flips, and it failed. When a relay block and its
finality certificate were both damaged, mending restored only the certificate, and a second request was
needed. Mending now reads the block first. The test is unchanged.
