---
round: 3
summary: "We keep TCP, since QUIC saves a checker about 60 ms and takes three to four times the CPU for each message."
---

# QUIC, measured and not adopted

## The problem

By default Linux sends only 14,480 bytes in the first round trip after a connection has been idle, and our connections are mostly idle. Changing
that takes root. QUIC runs inside our process, so we could choose the first flight ourselves, but every packet would then be our work.
[A spike](../../../experiments/quic) measured quinn 0.11 against the real mesh, with the same cryptographic library.

**We keep TCP.** Over Linux's defaults, QUIC saves a checker about 60 ms, and one sysctl saves as much. It costs three to four times the CPU for each
message, or about twice for a chunk without the network card's offloads, and the machines are already short of CPU during approval.

## Time after 6 s of idleness

The link has a round trip of 100 ms, 500 Mbit/s, packets of 1,500 bytes and a queue of 100 ms. Each figure is the milliseconds from the request to the
last answer, so 100 is the floor. It is the median of seven rounds on the same connections, with the first round in brackets where that differs much.
All use CUBIC unless they say otherwise. The mesh takes no message of 5 MiB, so TCP's upload has no encryption, like a hand-in.

| option | a piece, 13 KiB | a chunk, 26 kB | an upload, 5 MiB |
|---|---|---|---|
| TCP with Linux's defaults | 101 | 201 | 934 |
| TCP without slow start after idleness | 101 | 101 (206) | 243 (932) |
| TCP with a first flight of 32 packets | 101 | 101 | not run |
| TCP with BBR | 125 | 141 (212) | 242 (976) |
| quinn with its defaults | 101 (201) | 128 (202) | 218 (1,084) |
| quinn with an initial window of 64 KiB | 101 | 120 | not run |
| quinn with 1 MiB | 101 | 101 | 218 (425) |
| quinn with 6 MiB | not run | not run | 205 |

The upload is QUIC's one large gain, and [warm uploads](warm-uploads.md) already take it: they need about 220 ms. A piece already fits TCP's first flight.

A checker asks 200 peers for chunks. Its link needs 83 ms for one chunk from each, and 500 ms for six, so the floors are 183 and 600 ms.
Six in turn take at least six round trips.

| option | one each | six at once | six in turn | one each, with a queue of 5 ms |
|---|---|---|---|---|
| the mesh with Linux's defaults | 253 | 714 | 792 | 929 |
| without slow start after idleness | 191 (251) | 1,357 (707) | 693 (791) | 1,026 |
| with a first flight of 32 packets | 189 | 1,330 | 692 | 1,066 |
| with BBR | 192 (260) | 730 (1,255) | 1,011 | 459 (748) |
| quinn with its defaults | 194 (255) | 708 (982) | 1,065 | 650 |
| quinn with 64 KiB | 194 | 686 | 969 | 576 |
| quinn with 1 MiB | 192 | 847 | 726 | 496 |

So the checker's own link sets the time, and the first flight hardly matters. With six chunks from each peer, the best QUIC gains 28 ms at once and
66 ms in turn, and no one window gains in both. TCP's open windows make six at once slower, most likely because 31 MB then meet a queue that holds 6 MB. The real
checker limits that with [its own window](../availability/fetching.md), which the spike lacks.

QUIC is clearly better where the queue is shallow and packets are lost, by 0.3 to 0.4 s. BBR gains as much once it has seen the path. The same holds for
the upload behind that queue, which took 1,519 ms with CUBIC, 286 with BBR and about 210 with quinn.

## CPU and memory

These are the CPU times of the whole processes, with the kernel's share, over a veth pair without delay. Each is the median of three runs. The machine was busy,
and runs differed from their median by up to 26%. The first two columns pass batches of packets whole, as a network card with offloads does. The
other two carry single packets, which also takes away the batching that TCP does in software, so they flatter QUIC.

| sender + receiver | the mesh | quinn | the mesh, single packets | quinn, single packets |
|---|---|---|---|---|
| 200 bytes to each of 600 peers, µs a message | 11 + 9 | 31 + 31 | 11 + 8 | 26 + 30 |
| a chunk from each of 200 peers, µs a chunk with its request | 21 + 23 | 92 + 80 | 70 + 55 | 121 + 102 |
| the same, seconds a GB | 0.8 + 0.9 | 3.5 + 3.1 | 2.7 + 2.1 | 4.6 + 3.9 |
| a stream of 1 MB messages, seconds a GB | 0.30 + 0.28 | 1.4 + 1.2 | 2.3 + 1.7 | 1.8 + 1.7 |

A check of 200 chunks would cost its checker 11 ms more, and the holders 14 ms more in all. The checker who drew ten bundles sets the tail, and would
pay 110 ms of CPU for a gain of about 60 ms where nothing is lost. In `full-reference` a validator uses 0.19 cores and 44 Mbit/s. If that much went each way as chunks, QUIC would add
0.03 cores, and another 0.04 for every thousand small messages a second each way. These are estimates from the table, and may be low. On the delayed link, where packets come one by one to idle
connections, a chunk cost its checker 248 µs against 108, which is 28 ms more for a check.

| 600 connections | the mesh | quinn |
|---|---|---|
| the process's memory, idle | 2 MiB | 24 MiB |
| after chunks have crossed them | 2 MiB | 31 MiB |
| the kernel's sockets, from the sizes of its objects and without queued bytes | 2 MiB | one socket |

QUIC does save packets. On the delayed link, a chunk with its request took 25 instead of 37, as it sends fewer acknowledgements. A small message took two either way.

## What the whole system could gain

On 245 machines, the median stages of `full-reference` add up to 3.60 s. With BBR and large packets, which hide most of slow start, they add up to about 3.2 s.
Saving accounts for 0.2 s of that difference, and approval for 0.18 s. We take 0.4 s as a rough bound on QUIC's gain, before its CPU is paid for. Large packets also save CPU, so
some of that is beyond its reach.

| option | verdict |
|---|---|
| Move the mesh to QUIC. | No. It gains at most a round trip in a stage, costs CPU where we have least, and replaces a handshake, credit and limits on strangers that are already tested. |
| Use QUIC for hand-ins only. | Not now. It would end the padding, and make even a first upload take 205 ms, for 73 ms of CPU over both ends on the delayed link, against TCP's 21 without encryption. But every producer would need QUIC, and a first flight of 6 MiB is unkind to thin links. |
| **Keep TCP, and advise its settings.** | Chosen. `lattice doctor` already does. Of its two remedies, only BBR also did well when packets were lost. |

We would look again if real networks lose packets in a checker's bursts, and operators cannot turn on BBR.

## A wrong guess, and two surprises

- We thought that the gain lay in choosing the first flight. Most of it comes from quinn never closing its window after idleness, so that with its defaults only
  a connection's first transfer is slow.
- A window larger than a message does not deliver it in one round trip. quinn spreads its window over the round trip, so a chunk took 120 ms with 64 KiB.
  It took 1 MiB to reach the floor, which is close to having no congestion control for our messages.
- Slow start does not only cost time. In a checker's burst it seems to protect the queue, and turning it off nearly doubled the time for six at once.

An [earlier guess](../aims/libraries.md), that QUIC takes three times the CPU, was about right.

## What was not measured

- The whole system over QUIC, real network cards and real paths. The kernel had no `netem`, so the delay is a small program between two tun devices, and all peers share that one link.
- Random loss, handshakes, keep-alives, several lanes, and QUIC's other libraries and congestion controls. The spike authenticates only one end of a QUIC connection.
- A QUIC endpoint under real CPU shortage. With socket buffers of 208 KiB, which is all that many kernels grant without root, the medians for the checker rose by up to 90 ms, and the worst rounds by up to 0.5 s.

The times are from one run each, on a machine with a load of 28 to 40 on 32 cores, so small differences under loss mean little. The far process
has a socket for each peer, and the spike runs a mesh of two for each, so neither is quite a validator. A veth pair charges some of the receiver's kernel work to the sender, so trust the sums most.
