# Following a fast chain from afar

A follower 200 ms from the validators kept 6 blocks a second, and [lost the rest](../../bugs/bug-4008-a-distant-follower-falls-behind.md). The aim was 100, also for events and `lattice watch`.

## The options

They were argued, and only the chosen ones were built.

| for proofs | verdict |
|---|---|
| Many single reads at once | Each past the tip is a long poll at three validators, and a gateway's readers share 32 questions |
| Pages alone | A silent validator would hold up the next block for seconds, and an empty page is a denial that several must confirm |
| Pages into the gateway's memory of proofs | A few slow readers would push out each other's pages, and each miss would fetch another |
| **A page beside the single read, which it overtakes** | Chosen for events, history and `watch`. The single read still decides when to wait or fail, so a page that is late, short or false costs nothing. The filler knows the tip, so it takes pages first |

| for the filler's bundles | verdict |
|---|---|
| In the pages | Hex doubles them, one validator rebuilds four at a time, and the gateway's own would be fetched too |
| By id, with the page's header | It saves a round trip, but the read of the header is what finds a validator that is awake, and the block's epoch |
| **By id as before, many at once** | Chosen. Up to 128, within 8 MiB, and four of the largest. A wider window would crowd a thin link until each was asked for twice |

## The figures

Four validators and the reader shared two cores of a busy machine, in the tests' build. A relay added 200 ms to each round trip. The reader began behind a finished chain, and the two programs took turns. The old one was stopped after 12 to 15 s.

| blocks a second, three runs each | before | after |
|---|---|---|
| A follower, 2,005 blocks of 200 bytes | 6, 6, 6 | 211, 208, 213 |
| A standby's events | 5, 5, 5 | 562, 609, 627 |
| `lattice watch` | 4, 4, 4 | 598, 533, 592 |
| A follower, 138 blocks of 2 MB | 6.1, 6.1, 5.3 | 8.9, 8.8, 7.9 |

Those cores could not make 100 blocks a second, so a live chain of that rate was not played. On a live chain of 20 a second at 100 ms, a follower stayed about 20 blocks behind for three minutes.

## The cost

- A stream of events may hold one page of proofs, of about a megabyte.
- On a slow chain, `watch` and a gateway's stream of another chain make one more request for each block.
- A follower that catches up opens up to 128 connections, and may have 8 MiB of bundles in memory, or 40 MiB of the largest as before.
