---
round: 2
topic: "Load"
summary: "A client keeps two of its polls open on a slow link. `second-crash` misses its limit for want of CPU."
---

# The slowest blocks: a producer's slow link, and a second crash

## Five proofs that came seven to twelve seconds late

One burst of `full-thousand` on 64 machines, at 4045b89, had a median wait of 4.6 s and a 99th percentile of 13.5 s.
Five blocks were final on the relay chain by 7.3 s, and their producers had the proofs only at 14.4 to 15.4 s.

We guessed that a validator had missed a large relay block, or that a client was waiting on one that lagged. The
records support neither guess. The five were all the producers of one machine, and every other producer had its proof
by 8.2 s. That machine's validators received 220 MB in the first six seconds, against a median of 438 MB and at least
332 MB elsewhere. One of its blocks was on the relay chain at 6.2 s, and its producer heard that it was saved at 9.6 s. So
what came in to that machine was over three seconds late.

A client holds three long polls for a proof. It gave each up about 1.2 s after the validator's wait was due to end, which
is 2.2 s or 5.2 s in all, and the next poll usually needs a new connection. Behind a queue of three seconds, the two round
trips of a new connection outlast both limits, so the client would throw every answer away just before it came.

| option | verdict |
|---|---|
| Give all three polls a long limit. | No. The poll that moves on often is what keeps frozen validators cheap. |
| Start further polls and leave the late ones open. | No. In an outage, each of hundreds of deliveries would hold a dozen connections. |
| **Give the two steady polls 10 s of slack, and leave the third alone.** | Chosen. It adds no request and no connection. |

Its price is that a frozen validator holds a steady poll for 14 s in place of 5 s, while the third poll goes on looking.
One or two validators that hold their polls delay nothing, as before. `client/tests/fuzz/delays.rs` tests both cases, and
the slow link's test fails with the old limits. The link was not measured after the sixth second, so we do not know how
much of the delay was the client's, and no run on many machines has confirmed the gain.

## Three scenarios on a quiet machine

These are single runs of 812b3cf on 32 cores that ran nothing else.

| scenario | result | limit |
|---|---|---|
| `narrow-links`, shortened to 36 s | 1,800 of 1,800 final; p50 5.79 s, p99 6.33 s; 19.5 cores | p99 of 8 s: met |
| `wide-area`, shortened to 36 s | 168 of 168 final; p50 1.84 s, p99 2.80 s; 13.1 cores | p99 of 2.2 s: **missed** |
| `second-crash`, whole | 680 of 680 final; recovery in 19.8 s | 10 s: **missed**, and f62fe12 took 15.0 s |

## Why `second-crash` misses

We suspected the mesh's back-off, the handshake of R11, stale announcements and catching up. Together they account for
little: in three runs, the first relay block came 1.1, 2.6 and 2.6 s after the second crash was undone at 56 s. The rest
is CPU. Five rounds of blocks have waited since 27 s, new rounds keep falling due, and the validators use 22 to 30 cores
until the backlog is gone. The largest blocks end last.

Two more runs, at 61c73a5 and shortened to 77 s, looked closer. The second tried more patient collectors, who wait three
times as long as the first half of the approvals took, without the cap.

| | as it is | patient collectors |
|---|---|---|
| recovery | 17.9 s | 17.9 s |
| checks for a small and a large block, before the crash | 35 and 36 | 37 and 36 |
| the same, in the backlog | 58 and 57 | 57 and 60 |
| checks that were evicted from memory | 141 | 191 |
| the last small and the last large block are final at | 71.1 and 73.7 s | 70.6 and 73.7 s |

So a block of the backlog is checked about 1.6 times as often, and the wait for no-shows is not the cause. We left it as it was.

The drill adds to the backlog. It starts processes one after another from one thread, so the 178 that are due at 41 s
were still starting at 45.9 s, and the 75 that are due at 56 s took until 59.3 s. A quorum could first vote at 44.0 s, one
second before the second crash, and no relay block was made between the two crashes. We have not changed the drill.

Nothing was fixed here. A round costs about 60 core-seconds, so the five rounds alone would fill 32 cores for 9 s. The limit
therefore needs cheaper checks, or the four seconds between the crashes, as well as an end to the extra checks. The next step is to find out who calls those.
