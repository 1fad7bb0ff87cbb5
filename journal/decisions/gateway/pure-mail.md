# Messages in the gateway's pure core

## The problem

The gateway's mail has about 2,800 lines and twelve tasks, and none of it could be simulated. Of the last 316 bugs, 78 mention mail. Most of that code searches for a letter that only this disk may have.

## What was built

Now that [validators keep untaken messages](who-keeps-a-message.md), nearly every gap has one cure: ask for the pair's letters again. So the core's office has one way to read a pair, for senders, strangers and the chain's own letters alike. It has about 880 lines. The library still does the searching and the renewing.

| choice | the other option, and why not |
|---|---|
| A pass of its own | In the core's pass, each post would walk up to 1,024 senders. |
| Every letter is in the log, and piles are a cache | Today's gateway has piles, trays and spare letters, and moves letters between them. |
| A spent letter is overwritten by an empty record | The log's deadlines count blocks, and no number of blocks makes a message old. Leases would rewrite a dead receiver's backlog for ever. |
| Only this epoch's proofs go into blocks | The last epoch's count for a day, but using them needs the relay time, which today's gateway asks for every second. Waiting messages now need a new anchor just after a change. |
| Anchors and counts are not stored | Keepers give them again. |

Only this side was built. Today's gateway shares `Pile`, `Spares`, `Offer` and `Senders` with it.

## The check

`lattice-sim --mail` plays three chains with the real rules of `chains/postman` among four real validators. Their gateways lose power, get old and new disks, and rot, while messages are sent. The bundles then expire.
In even seeds every disk is then lost in turn. In odd ones keepers give only hashes, and one gateway's disk is lost. Half of each replace all validators. At the end each pair must have taken exactly what was sent, and no log may hold a letter.

64 seeds pass, at about 11 CPU-seconds each. Keepers' rounds, idle mailboxes and the library's search are stand-ins there, around the real `Depot`.

| planted bug | seeds that fail |
|---|---|
| Strangers' letters get no copy | 4 of 8 |
| Own letters are dropped before they are taken | 4 of 8 |
| They are never dropped | 8 of 8 |
| A round does not fetch own letters again | 4 of 64 |
| Piles are not read from the log | 7 of 8 |
| A pile waits for a round to get its new proof | **0 of 8.** That only delays it, and the check has no limit so tight |

## What failed

- Every odd seed failed at first, since chains sent to themselves. Beyond the keepers' room both copies of such a message are on one disk, and no gateway can help that. The manual now says so, and odd seeds send none.
- Seed 31 stopped a chain: rot took a queued bundle, and the team never posted it again. Teams now repeat their posts, as the manual tells them to.
- Seed 19 lost messages because of two mistakes in the stand-in. It took "no record" for silence. And it adopted copies before it had read the later bundles, without whose hashes they prove nothing. The node does both rightly.
- A sender whose letter was pushed out of a nearly full room would have been fetched again without end. That was found by reading.
- Letters from far ahead took room in a pile that the next ones needed. The test of a full room found that.

## What the office lacks

Before it can replace today's mail it must set failing senders aside, tell whether an inbox is current, compare a repeat's `take` and `time_ms`, and count `only_copy`. It must also hear of damage that the log finds by itself, and keep the letters of a queued block whose proof has expired.
