# A small network keeps its connections warm

**The problem.** Among 64 validators a chunk of 5 MiB has 238 kB. On an idle connection that is five round trips, once when it is given out and again when it is fetched.
So the large classes of `mixed` missed their limits, and the small ones lost a round trip whenever a connection had cooled.

**What was built.** Linux keeps a window open for as long as anything is sent within a round trip and 200 ms, which [producers use already](warm-uploads.md).
The mesh now pings an idle connection within that time. The pings also measure the round trip, and stop for a peer that is nearer than 20 ms.
A window opens only by use, so a validator also sends each peer one chunk's worth of padding after its start. All that ends three minutes after the last large message.

`mixed`, for 30 s on 32 cores, one run each:

| p99, s | fast | heavy | standard | quiet | cores |
|---|---|---|---|---|---|
| cold | 2.60 | 2.83 | 3.39 | 2.23 | 15.0 |
| warm | 2.42 | 2.67 | 2.74 | 2.19 | 16.2 |

The medians of the small classes did not move, since votes had kept most connections warm enough for them.

**Limits.** The drill's links are emulated, and lose nothing. We did not measure this over Linux's own TCP, or with a router whose queue is shallow.
The simulator has no mesh, so its small networks stay cold unless it is given `--stay-warm`.

**Why only up to 100 validators.** Among 600 it would be 2,400 packets a second each way, to save one round trip twice. An operator gets that for nothing with `tcp_slow_start_after_idle=0`, which the doctor advises.

**Why not on thin links.** At first any large message began the pings. `thin-links` then took 18 cores where older code took 12.5, probably for that reason, and a warm window gains it nothing. So the link that the genesis states must bring each peer a first flight in half a second. We did not play it again.

**Why in the mesh.** Only it knows when a connection last wrote, and its round trip. A ping there also wakes no other thread.
