# Small blocks are fetched as parcels from depots, and large ones still from their holders

Large ones have since got [wide parcels](wide-parcels.md), which also changed the proof and when depots are stocked.

**The problem.** Among 600 validators a check asked 209 holders, which is 418 messages. The aim was under 150. [Fetching a height's blocks together](fetching-together.md) reached only 310,
because a checker has one or two of a height's small blocks, and large ones got slower.

**The physics.** An idle connection sends 14,480 bytes in its first round trip. So 512 KiB can come from 37 peers at no cost in time, but 5 MiB in two round trips need 121.
Fewer peers must each have more than their own chunk, and somebody must give it to them.

## What was built

Once a block is saved, its backers send one more copy, in *parcels* of neighbouring chunks, to *depots* that are drawn from the chain's name and the block's number.
There is half a second before anybody is drawn, so nobody waits for that. A fetch counts a depot as the holders of its chunks. So the window, the spare requests and the time-outs are unchanged,
and holders replace whatever does not come. Fetching together and its two messages were removed.

These are simulated, with 600 validators, slow start and one seed. Messages are a check's requests and answers.

| | messages | mean, p99 wait, ms | event loop busy |
|---|---|---|---|
| [the target's fast chains](../../../experiments/fetching-together/fast.toml), from holders | 418 | 2,001, 2,505 | 3.8% |
| **the same, from depots** | 106, and 1 to stock them | 2,016, 2,541 | 3.5% |
| **`full-reference` for 7 s, from holders** | 418 | 3,040, 3,162 | 1.5% |
| the same with `least_parcel_chunks=3` | 139 | 3,445, 3,642 | 1.5% |

**So the aim is met up to about 880 kB, and missed on purpose above.** For a large bundle it costs 0.4 s and saves no time of the event loop. We did not separate the causes:
a third round trip, connections that are always cold, and depots that serve several blocks of one burst. By calculation the target's mix now averages about 120 messages a check, of which the large classes give half.

**The wrong guess** was that the messages were most of the event loop's work. It fell by under a tenth. The simulator charges a validator with its own machine nothing for its sockets, which is where the saving should be.

## Choices

- **Bundles from 64 to 400 KiB came whole from a backer,** in 2 messages but up to five round trips. From afar they now come as parcels. We took the shorter wait, by argument.
- **Each chunk keeps its own proof,** which adds an eighth to 512 KiB. One proof for a subtree would save that, but need a second way to prove and to rebuild.
- **A producer once [steered checkers to liars](fetching.md) by its block's id.** It cannot choose its block's number.
- **Every block has other depots,** so a checker would need some fifty checks to learn a silent third, where the one order of holders needs two or three. So one time-out at first turned depots off for 30 s.
  Among 150, with a third who withhold, corrupt or delay, parcels then cost 0.05 s of the mean and 0.29 s of the p99 (simulated, 10 s of load). But on a full machine honest depots are late too, and checks went back to the holders
  just when messages hurt most. So the pause now begins at 1 s and grows fourfold. We did not play that attack again.
- **A depot that lacks its parcel is not blamed,** since its backer may have lied. It proves what it is sent, so nobody can make it serve a false one.

## Not built

- **Checkers who share their fetches** would exchange megabytes on cold connections, which is seven round trips.
- **Batches of availability votes** would wait for the same chain's next block, since other chains have other backers. Votes that go to one backer, who tells the others, would cost a hop.
- **Merging frames** for one peer is what the mesh does already.
