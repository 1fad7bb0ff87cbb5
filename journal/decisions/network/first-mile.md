---
topic: "The network"
summary: "The client owns its sockets: it asks for BBR, stripes uploads where it gets none, and races a new connection against one that has stalled."
---

# The first mile

**The problem.** Other systems' reports named three faults of the path between a producer and its validators. All three showed here, and no drill had any of them.

The cases are in `testing/promises/first_mile_cases.py`. Four validators and a gateway ran on three cores of a busy machine, with a router between them. Times are seconds from a post until it is final.
"Before" is a release build, and the others are optimized debug builds. Each row ran once.

| path | before | now | what gains it |
|---|---|---|---|
| 5 MiB, 100 ms, Reno, 0.5% lost | 13.3 to 21.8 | 0.9 to 1.0, and 1.5 for the first | BBR |
| the same, where BBR is refused | the same | 2.7 to 3.0, and 3.5 for the first | stripes |
| 1% lost | not run; it fell behind without end in an earlier test | 1.0 to 1.4 | BBR |
| the same, where BBR is refused | | 3.2 to 3.5, and 4.2 for the first | stripes |
| 1 MiB after a firewall has forgotten all connections | 12.0 | 1.2, where 0.2 is usual | the watchdog |
| 1 MiB, where packets of over 1,420 bytes vanish | not final in 60 | 1.0, and then 0.2 | the watchdog |

`reqwest` lends out no socket, so its requests now go to `hyper`'s pool with a connector of ours. The drill had that code already, and now shares it.

## Loss

One connection of Reno carries 1.22 × 1,448 bytes / (100 ms × √0.005), which is 250 kB/s. That is the 21 s. Sixteen have a floor of 1.3 s, and the slowest of them sets the time.

| option | verdict |
|---|---|
| Tell operators to turn BBR on | A note is no fix |
| Ask for BBR on each socket | Kept, and the fastest. But most systems load it only for root, so the one-line fix would have passed our test and helped few users |
| QUIC | A second transport for every proxy and firewall. Not built |
| Always send in stripes | 48 connections for each block, and no warm uploads, on paths that lose nothing |
| Pieces as requests, with work stealing | Each piece idles its connection for a round trip, and the backer must keep a half-filled bundle for an unpaid caller |
| **Sixteen stripes, once loss has been seen without BBR** | Chosen |

The backer reads the stripes in turn, 16 KiB from each, as one body of the admitted hand-in. So limits and memory are as before, and a waiting stripe holds only its connection.
At first it also took a place among the long polls. A review showed that strangers can fill those, and so stop a producer that has a pass. Now it takes none, and the try after a failed one is not striped.

Loss counts only while the round trip is under 1.5 times that of the handshake. A full link loses packets too, but queues them first, and more connections would only crowd out our own polls.
The upload that sees the third loss starts again in stripes, which is why the first block costs only 0.6 s more.

## Dead connections

| option | verdict |
|---|---|
| A short `TCP_USER_TIMEOUT` | It would kill every request behind a queue of seconds on our own link, which thin links have |
| Race a second request | A held poll is silent by design, so it cannot tell |
| **Watch the kernel's timeouts, and race a handshake** | Chosen. The handshake waits in the same queue, so only a path that treats old and new connections differently is caught |

A connection is given up when a segment that was repeated after a successful handshake is lost too. All connections to that address go with it, and reads and hand-ins are repeated once.
We first meant to empty the whole pool. But one validator can stage the stall, and would then have cut all our connections at will.

If the connection had worked within a second and stalled on a large write, later ones to that address get segments of 1,200 bytes, and then of 536. A wrong guess costs about 1% more bytes.

## Costs and limits

About 600 lines, one `unsafe` call for `TCP_INFO`, and one such call for each 50 ms in which a connection has bytes in flight.
Only Linux has the watchdog and the stripes. A path that drops only large *answers* is not noticed. Downloads are not striped, and validators' own links are untouched. CUBIC was not played, since the rows use Reno.

## The drill had none of this

With 0.5% lost among 500 machines, saving [rose from 1.4 to 2.5 s](../testing/five-hundred-machines-on-version-4.md#with-loss-saving-slows-from-burst-to-burst) burst after burst. The drill's producers opened bare sockets of their own, so they neither asked for BBR nor saw a loss.
Each kept one warm connection of CUBIC, whose window every loss lowers. By the formula above, packets of 14.5 kB level off at 2.5 MB/s, or 2.1 s for a bundle, which fits. A chunk has three packets, and cannot slow down so.
They now use the library's sockets. The cause was found by reading and by that sum: our kernel has no `netem`, and no run has confirmed it yet.

### Confirmed on 16 machines

Eight chains of 5 MiB ran for 43 s, 100 ms apart, with 0.5% of packets lost each way and CUBIC as the system's default. Each row is one run of 64 blocks, and the first was on other machines.

| the producers' sockets | the typical upload, s | the wait, p50 | the longest |
|---|---|---|---|
| bare | 1.23 | 2.84 | 4.73 |
| the library's, where BBR is refused, so with stripes | 0.80 | 2.54 | 3.29 |
| the library's, with BBR | 0.27 | 1.85 | 2.60 |

**A producer behind the drill's emulated link still has bare sockets,** so the first row is what a scenario with `[network]` meets. That keeps BBR out of the reference, where the drill is root. Play loss without `[network]`.
