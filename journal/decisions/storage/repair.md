---
round: 1
topic: "Bundles"
summary: "Repair keeps trying doubtful blocks, and waits for no single peer."
since: "\"Done\" now [needs a proof](../reads/answers.md)."
---

# When repair is done

Operators wipe the next disk when repair says "done". A [reading](../../reviews/review.md) found that it could lose
a block that was saved but never included, and that one liar could keep it from ever saying so. The
tests in `sim/tests/repair.rs` reproduced both.

Since then, "done" after a lost disk has come to [need a proof](../reads/answers.md#repairs-done). What follows
still decides what repair works on, and when it is done after an ordinary restart.

## A doubt is not an end

Such a block has no certificate on the log. When liars deny it and its honest holders are slow, it looks
exactly like one that was never saved, whose lister is a silent liar. So "done" cannot wait for it,
and it cannot be dropped either.

The first idea was a list of blocks to retry, bounded for each lister. We did not build it: a flooding
producer can fill an *honest* lister's share, and whatever overflows may be the real block. The
lister's inventory is already that list, and costs us no memory. So an inventory that left a doubt,
did not answer, or named a block that nobody knew, is read again after 5 s, 10 s and so on, up to an
hour, for a day. A block leaves no doubt once more lack it than a saved block allows. The price is
the rereading: by calculation 28 MB an hour for each such peer, at full load.

## Stragglers

Inventories were read one page at a time for all peers together, into one queue. Now each peer has its
own pace and two pages of room, and the lists that have wasted fewest tries go first.

Taking just the first twelve inventories of 24 would be wrong: liars can be the fastest, and they are
twelve or more in about 7% of draws. So the rest are awaited for as long as chunks keep coming from
them, and 30 s more, plus 0.2 s for each page of our own inventory. Then they are read in the background.

## No new day

A restored chunk of a block without a ruling now gets the latest deadline that any peer reports. An
early one could lose the block, so it is believed only when over two thirds of all validators
have answered. Otherwise it is a new day, as before. A liar can also still report a late one.

## Runs

On 1199abc, seeds 600000 to 600999 all passed. `amnesia` then **failed** on time: a longest wait of 65 s
(limit 59) and a recovery of 57 s (limit 40). It ran at low priority on a machine with a load average
of about 500. To tell that from the change, the commits before and after it ran side by side under such
a load. Both passed, with longest waits of 38 and 43 s, and recoveries of 32 and 30 s. That points to
the load, but only a run on a quiet machine settles it.

## Limits

- A block's holders must answer within about a second, at some reading. Until then it stays in doubt.
- After an ordinary restart only 24 inventories are read whole. If just a third are honest holders of a
  block, all 24 miss it about once in 17,000 times (a calculation). The validator never signed for that
  block, so nothing counts on its chunk.
- A flood of blocks that were never saved still lengthens repair, since honest peers list them too.
  So does a liar who keeps listing blocks that can truly be rebuilt.
