---
round: 2
topic: "Seeing the scale"
summary: "A drill puts each TCP stream behind a link of its own making, which needs no privileges."
---

# Emulated links

Delay and thin links could only be had on many machines, so two changes of the first round were
judged without them, and were wrong. A drill now imposes a scenario's `[network]` itself
(`testing/drill/src/link`). It must need no privileges, and carry 180,000 connections on one machine.

## Where the link sits

| option | verdict |
|---|---|
| Delay whole messages at the `Links` seam | Not built. It lies above the mesh's queues, so it would hide lane priority, credit and framing. It would also miss HTTP. |
| The kernel's `tc`, with a namespace for each validator | It needs root. We use it as the reference below. |
| A TCP proxy in front of each validator | Not built. It triples the sockets and the system calls. |
| Send each write with its time of arrival | Not built. It needs clocks that agree, and changes the bytes. |
| **Wrap each TCP stream inside the process** | Chosen. The sender waits for its turn on its link, and the receiver for its own turn and the delay. |

A link is one number for each direction: the time at which its queue will be empty. A connection
holds one place in that queue at a time, so connections share the link evenly. The kernel's receive
buffer is cut to 128 KiB, so that a slow receiver soon stops its sender.

## Against a real link

    cargo build --release --example link_check
    testing/drill/examples/link_check.sh target/release/examples/link_check 100 50

The real link is `tc tbf` with a queue of one round trip, and `wirefilter` for the delay, under
Linux's BBR. Each figure is the milliseconds until a one-byte answer, over three rounds on the same
connections. The round trip is 100 ms. These are from a debug build on **a very busy machine** (a load
of 40 to 60 on 32 cores).

| | real, 50 Mbit/s | emulated | real, 500 Mbit/s | emulated |
|---|---|---|---|---|
| 200 bytes on an idle link | 100–101 | 101–102 | 100–105 | 102 |
| 5 MiB on a new connection | 1,451 | 982 | 988 | 186 |
| 5 MiB on a used connection | 973 | 981 | 248–326 | 185 |
| 5 MiB over 50 connections, the last | 971–1,106 | 979–982 | 488–821 | 185–186 |
| 200 bytes beside those | 129–145 | 154–155 | 99–615 | 139–141 |

At 50 Mbit/s the two agree within 1% on a used connection, and within 13% on fifty. **At 500 Mbit/s
the emulation is up to five times too fast.** It has no congestion control. Real TCP starts with ten
packets and doubles that in each round trip, so 5 MiB on a new connection take nine round trips.
`wirefilter` is one process, and may itself have limited the real link; we did not separate the two.
So a drill's waits are a lower bound wherever large messages cross connections that are mostly idle,
as chunks and bundles do. Confirm any gain of that kind on real links.

There are smaller differences too. No packet is lost. The mesh's handshake is not delayed. A
validator whose event loop is late notices bytes late, and their delay only starts then. The drill's
own questions to a validator use that validator's link.

## What it costs

On a quiet machine with 32 cores, the 150 validators of `wide-area` used 12.2 cores with their links,
and 12.6 without them in a run of 24 s. The cost is below the difference between those runs. With 600
validators and seven chains, they used 13.0 cores and 39 MB each, and every block became final.

## What failed

A producer's link was first an HTTP proxy in the drill, because `reqwest` does not lend out its
sockets. That takes three open files for each connection. The 300 producers of `narrow-links` used up
the process's limit of 20,000 within seven seconds. Now requests go to `hyper`'s own pool, over our
sockets.

We guessed that this would be enough, and it was not. A producer whose blocks are stuck asks ever more
validators, and keeps those connections. So producers now get three quarters of the files, and stop
keeping connections when those run low. That costs them a round trip for each request, and the report
says under `unchecked` how often it happened. It is rare in a healthy run, and constant in a collapse.

## Slow start, added in the third round

The table above shows that the emulation hid TCP's slow start, which turned out to be the largest single cost for users. So the
sender now keeps a congestion window, the same one as [the simulator's](gate.md). It takes its bytes as acknowledged a round trip
after they have left its link, since real acknowledgements would change the bytes. So it does not feel a queue at the receiver.

`link_check.sh` now compares that with CUBIC. These are the milliseconds until a one-byte answer, at a round trip of 100 ms.

| | real, 50 Mbit/s | emulated | real, 500 Mbit/s | emulated |
|---|---|---|---|---|
| 13,700 bytes after 6 s of idleness | 108 | 105 | 100 | 100 |
| 16,700 bytes | 201 | 202 | 201 | 203 |
| 90,000 bytes | 306 | 311 | 303 | 304 |
| 1 MiB | 722 | 726 | 707 | 710 |
| 5 MiB | 1,429 | 1,443 | 940 | 935 |
| 5 MiB over 50 connections, the last | 968–971 | 981–983 | 443–444 | 447–448 |
| 5 MiB after a byte every 200 ms | 974 | 986 | 253 | **186** |
| 5 MiB after a byte every 500 ms | 1,426 | 1,436 | 952 | 934 |

They agree within 3%, except that a warm connection on a fast link is 70 ms too quick in the emulation. At 500 Mbit/s the script's
own real link is of no use: 5 MiB took 4.6 s through `wirefilter`, probably because it drops packets at that rate. That column
was taken through a small program that delays packets on a tun device. A real path that loses packets could be as slow as that.

Between machines the link had also cut the receive buffer to 128 KiB, so that 5 MiB took 3.4 s on a real round trip of 100 ms.
Asking for more is not enough, since the kernel may grant only 208 KiB. It now leaves the buffer alone there.
