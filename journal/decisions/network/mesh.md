---
round: 1
topic: "The relay chain and the node"
summary: "We wrote our own network layer, which takes a thirteenth of the library's memory."
---

# The mesh

600 validators on one machine make 179,700 connections, with 150 MB for each whole process. Moving
chunks was expected to be the largest cost of all. The plan was commonware-p2p. The spike had shown
that it allocates its queues up front, and that a peer over its quota stalls its whole connection.
So we built both behind `Links`, and ran one benchmark on them.

- **p2p** (`experiments/mesh-p2p`): `lookup`, with queues just large enough for a burst of 64 chunks.
- **Ours** (`crates/net/src/mesh`): commonware's SAKE handshake, AES-256-GCM from aws-lc, and our
  own framing and queues.

## Figures

    cargo run --release -p lattice-net --example mesh_bench -- --nodes 600

One process and one worker thread for each validator, on loopback, on 32 virtual cores shared with
compilers. CPU is both ends' together, with the kernel's. Ours is the range of three runs, and the
others are single runs. Every message arrived in all of them.

| 600 processes | p2p | Ours, ChaCha20 | **Ours, AES-GCM** |
|---|---|---|---|
| Memory of a whole process, MB | 123–128 | 9–10 | **9–10** |
| Until all are connected, s | 29.6 | 5.1 | **4.3–5.5** |
| Until 150 restarted ones are, s | 10.3 | 1.8 | **1.7–2.7** |
| Cores while those 150 are dead | 5.0 | 0.8 | **0.7–0.9** |
| A lone 200-byte message, µs | 97 | 76 | **67–74** |
| …eight at once to one peer, µs each | 17 | 12 | **10–12** |
| Lone 26 KB chunks, CPU s/GB | 6.8 | 5.3 | **3.2–3.9** |
| Bursts of 64 chunks, CPU s/GB | 4.7 | 2.2 | **1.0–1.3** |
| 1 MiB bundles, CPU s/GB | 12.5 | 3.0 | **1.6–2.0** |
| A vote sent behind such a bundle, p99 ms | 33.6 | 0.6 | **0.5–0.7** |

| Two processes, more offered than they can carry | p2p | Ours, ChaCha20 | **Ours, AES-GCM** |
|---|---|---|---|
| GB/s, both ways together | 0.47 | 1.28 | **2.90** |
| A vote's delay, p50 ms | 9.1 | 0.4 | **0.2** |

Memory alone decides it. p2p was not tuned far: it kept its ChaCha20, and smaller queues would save
memory but drop bursts. The kernel adds up to 3 GB of slab for the 360,000 sockets, in either case.
The price of winning is about 1,200 lines of our own that face the network.

Two guesses were wrong. The spike saw no gain from AES-GCM, but with the other costs gone it saves a
third to a half for each byte, on this CPU with VAES. And we expected small messages to get much
cheaper. They did not: a profile puts roughly half of one in system calls, much of it waking the
receiver's core. **The cost is the number of writes.** Whatever a validator sends to one peer before
it next yields shares one write, so batching pays six times over.

## Credit, not dropping

A receiver that stops reading when one inbox is full holds up the log's lanes behind bulk. We
considered always reading, and dropping from the longest queue. But then 199 flooders with short
queues make an honest 1 MiB bundle the longest. A shared pool for large messages fails too: an
attacker fills it with messages that it never finishes.

So each lane of each connection has a window of credit, returned when a message enters the inbox.
Nothing is dropped on receipt, and a flood backs up into the flooder's own queue. The bound is for
each peer: a window and one message a lane, about 17 MiB, used only as bytes really arrive. A third
of 600 validators, all speaking the raw protocol, could therefore pin about 3.4 GB. We took that
over a smaller bound that lets them shut others out.

We assumed that tokio's channel is fair to waiting senders. The flood test showed 79 messages pass
a waiting one, where 65 may: a sender that has been given room can be overtaken until it runs.
`line.rs` closes the gap.

A sender's queue takes a burst of up to 8 MiB, but only 256 KiB once its oldest message is 2 s old.
With 150 of 600 frozen for 16 s under 1.1 GB/s, the others stayed at 10 MB, and their votes at 0.5 ms
(p99). That benchmark sends one shared buffer, so it does not show the queues' worst case; a unit
test checks their bound.

## Who calls whom

If both ends dial, they race, and need a tie-break that survives one of them losing power. Here
only the lower index dials, and the higher one *knocks*. A knock on a connection that looks alive
sends a probe, which a rebooted machine answers with a reset. A validator that starts calls
everybody, so a dead one is polled only every 10 s. A partition that *refuses* connections therefore
takes up to 10 s to heal. There are no pings.

Data unacknowledged for 10 s ends a connection, since TCP would otherwise back off for minutes. With
eight processes in a network namespace whose loopback was taken down, traffic was whole again 0.5 s
after a cut of 25 s, and 3.4 s after cuts of 4 and 7 s, which TCP rode out by itself.

## Not done

Handshakes are bounded in number and time but not in rate, so a member can spend a validator's CPU
on them. A stranger no longer can: see [strangers](strangers.md). The window caps
bulk at roughly 512 KiB a round trip to each peer. Nothing here was measured on a real network.
