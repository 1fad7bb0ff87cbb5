# One version in one program

The program runs only version 4. An epoch ends on the program that ran it, and hands its chains over by the usual change of validators.

## The problem

aaa20719 ran versions 2 and 3, with 23 checks of the version in 14 files. Several bugs could be fixed only for version 3, and stayed open for version 2. One of them, [1722](../../bugs/bug-1722-a-stamp-outside-the-root.md), had a protocol of its own in the consensus crate.
The simulator's scenarios and its gate played version 2, so the version that new networks got was the less tested one. The next changes replace the block's path and the chains' terms, which would have meant two of each.

## The options

| option | for | against |
|---|---|---|
| Add a third set of branches | Operators upgrade in place, one at a time | Two pipelines. Version 2's bugs stay in the program |
| Migrate only stopped networks | One way in | Every chain stands still until the operators have met |
| **Hand over from the old program** | A chain stands still only while its team swaps its gateway. The old program needs no change, since it sees only hashes of its successor | The new program must read the old one's records and answers. Each machine runs both programs for two days |

Stopped networks have [a way of their own](../../../docs/upgrading.md). Taking the branches out removed 517 lines of the product and added 151, before the orders were rebuilt.

## What had to stay readable

We expected old genesis files, headers and the record of a chain. It was more.

- **Headers lie inside everything:** proofs, letters, archives, queues, evidence and signatures. A frozen second type would have needed a second type of each. So the new header extends the old bytes: the byte that said "mail or none" has a third value, which the lines follow. The price is one type with two states, and `is_old` tells them apart.
- **Proofs of a chain** are in letters from idle chains, and so in final bundles. They are also in the proof of a block's stage, by which a new validator learns that the old epoch never included a block. We first meant to drop them. Now today's `ChainInfo` can be a view of an old one, whose digest it then gives. The two digests have different kinds, so no bytes can be read both ways.
- **Which epochs are old.** A link hides its epoch's version. Clients must know it, since old validators sign no answers. So a genesis states the network's first epoch of version 4, under its hash. That costs 4 bytes.

## Converting a chain

Version 3 keeps up to 32 sets of replaced rules for queued blocks, and version 4 one. The conversion keeps the oldest that the next block may name, which is the one at the front of a queue.

- Keeping simply the oldest was wrong: rules that were spared only for later blocks would have come forward, past the block that their owner had named.
- Taking modules only from the converted opening was wrong too. A queue can drain between the adoption and the closing, and bring rules to the front that the conversion had left out. No arrival with that chain would ever have been valid, and a closing cannot be undone. Such modules now come from the opening's own bytes.

**What is lost:** a queued block under a second set of replaced rules is refused after the change, and its team must post it again. That takes two orders within one queue, just before the closing. The manual says to let queues drain after an order.

## What failed

The first run from an old network's second epoch stopped before the adoption. The check that the chains fit a plan made up a genesis of epoch 2, which then claimed version 4 since epoch 3. A run from a first epoch had passed.

## The tests

`golden/release-2` and `release-3` were made by those releases' programs. The landing check reads them, and lets their chains arrive. The long tier hands real networks of both over, and lets their validators retire.
