# History, archives and receipts

Validators keep a bundle for a day and a proof for two. A follower that came later could not rebuild a chain's state, and one that came in time needed three requests for each block.

## Pages of history

| option | verdict |
|---|---|
| One streamed answer for any range | An error after the first byte has no status, so a cut stream looks like a whole one |
| A page that names the chain's final tip | Each page would wait for a current relay block, and an archive could not answer while the network is down |
| **A page that ends before its first failure, with a cursor** | Chosen. The failing block is the first of the next request, and gets its own status. Only the empty last page needs a current answer |

Bundles come as hex inside the JSON, which doubles their bytes. A follower of large blocks can fetch them by id instead. A header states its bundle's length, so no bundle is rebuilt that would not fit the page.

One run on a busy machine: four validators on loopback, the tests' build, and a client in Python whose parsing counts. Every id and bundle was compared with what was posted.
The archive's gateway was killed five times while it took the 400 blocks. Within a row, later columns may find signatures already verified.

| seconds | 400 proofs | with bundles of 1 kB | the same, one by one | ten bundles of 5 MiB | the same, one by one |
|---|---|---|---|---|---|
| validator | 0.03 | 0.66 | 1.10 | 1.21 | 0.28 |
| gateway | 0.22 | 0.48 | 2.14 | 1.40 | 0.42 |
| archive | 0.14 | 0.07 | 0.42 | 1.01 | 0.16 |

So pages lose for large bundles. They took 1.6 to 2.1 s, on a busier machine, while the hex was written letter by letter on the server's async thread.
The median wait for finality was 0.304 s with and without an archive for 1 kB. For 5 MiB it was 0.35 s against 0.38, and in the earlier run 0.55 against 0.50.

## The archive's storage

These were argued, and only the last was built.

| option | verdict |
|---|---|
| The validators' `SegmentStore` | Its whole index is in memory, and a chain of four blocks a second makes 126 million in a year |
| An embedded database | One damaged page can cost everything, and backups and merges need tools of ours |
| **Two files for each block, verified when read** | Chosen. Damage costs one block, `cp -r` merges archives without trust, and `lattice verify` reads a proof's file. It costs two inodes for each block, and a listing at each start, in the background |

## What a gateway that was down must not lose

The first plan only followed final blocks. But a lone gateway that dies with blocks in flight, and returns after two days, finds their proofs expired and deletes them from its queue, although nobody else has the bundles.
So a block that may be final is copied to the archive before it leaves the queue. The newest final block's proof never expires, and each header names its parent, so those blocks are proven from above.

Each denial takes a third of the validators. An archive that starts late therefore bisects for the first proof that is still kept.

## A wrong guess

A bundle was first served only after its proof had verified, since the proof tells the size of its erasure code. The test of damage showed that a damaged proof then hid a sound bundle, which got 410.
A bundle is now verified against its id, under each size that the network has had. That also spares a second signature check for each block of a page.

## Receipts

The payments chain's head commits to balances only. A root of transfers in the head would make receipts short, but would change the head of every stored ledger. One chunk with its path would not show where a transfer begins in the bundle.
So a receipt holds the whole bundle. The verifier runs it from the parent head to the head, so a receipt stays true if the chain's owner changes the rules.
