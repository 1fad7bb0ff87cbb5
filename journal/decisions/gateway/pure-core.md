---
summary: "The gateway's decisions move into one state machine without I/O, which every seed plays and the command runs."
---

# The gateway's pure core

## The problem

154 of the last 316 bug pages name the gateway. It has 17 background tasks, and decides a post up to three times, since any await may outdate the decision.
The simulator could not play it, and had a producer of its own. So each of those bugs was found by reading, or on real processes in real time.

[The manual](the-core-in-full.md) describes the core. This page has the choices, and what the switch has left open.

## The choices

### One pass over the state, and no step that waits

| option | |
|---|---|
| A state machine for each post | Each new fact must then be routed to the posts that it outdates. That is the old gateway's fault in another form. Not built. |
| **Events add facts, and one pass derives the rest** | Chosen. A pass says what it wants, and `wants.rs` asks, repeats and forgets. A pass is linear in the queue, which has at most 304 posts. Further heartbeats cause none. |

### A post is its number and line

The old gateway has a mechanism each for crossings, grafts, twins and spares. Here a post has several blocks, and the pass signs another when none fits its parent, epoch and terms.
Records hold no signature, since Ed25519 gives the same one again. So a new key takes a queue over without any code.

We first meant to give a post only its two ends. But a block with a wrong head, or one that is too slow, would then hold its chain for ever, as in bug 1022. So a post can be *dropped*, which frees its parent and is no end.
A drop names the post's *turn*. Without that, "dropped" and "posted again" would depend on the order of the records.

A post is never signed again under another module, although its line would be the same. Its team has been told a head, and may have built on that.

### A rival gets 503 at once

The old gateway holds such a post for 5 s, which caused bug 2093. Holding it gains only one repeat. The edge now waits those 5 s without its bundle, and asks the core again with a trial.

### A look begins with its post

Bug 1020 demands a look that began after the post arrived. Bug 1790 shows that a team which awaits each answer then gets one block for each round trip. No protocol can have both, since an answer within less than a round trip cannot know what has just happened.

| option | 100 posts, one due each 100 ms, 110 ms from the validators | what a 200 can miss |
|---|---|---|
| **Always a new look, beside the upload, the run and the sync** | falls behind by 10 ms a post. It keeps up at 80 ms | nothing that was final |
| `current=false` | keeps up | about 9 s |
| No look while a block is queued | keeps up | any time. It was tried in bug 1790 |
| A look of the last 250 ms, if the parent is this gateway's and not included | keeps up | a rival that was included within 250 ms |

The core first had the last row. We took it out before the switch, since it made a 200 weaker than the old gateway's, and its safety was a matter of timing.
The rows are from the tests in `crates/producer/tests`, on a scripted edge.

### A new block needs only a glance

On real processes a look took three round trips, and not the one that we had scripted. A busy chain changes with every relay block, so each voucher waited for one, and then needed a proof.
But what had changed was only the gateway's own blocks, which are in no new block's way. So validators [outline their uncertain states](the-core-in-full.md#what-each-answer-rests-on) at once.

| `fast_chain`, a block due each 100 ms, 4 validators 100 ms away | median post | blocks in a minute |
|---|---|---|
| A look | 0.30 s | 200 |
| **A glance** | 0.13 s | 411 |
| `current=false` | 0.02 s | 600 |

Each row is one run of a debug build on a loaded machine. A chain of 100 ms still falls behind at that distance.
The other way was to guess each digest that the chain could have, but that saves only the proof, and a grant changes the digest too.
A glance costs a second kind of look in the core. Repeats and refusals can take one round trip more, since their look follows it.

### The log counts in block numbers

A `SegmentStore` forgets by deadlines. The core gives it block numbers for those, so no wrong clock can cost a record, and the store needs no deletion.
The horizon waits for the queue's own posts. If it followed the chain, a gateway that was long away would forget its posts as they ended.

### A failed write is tried again

The edge repeats a batch until it is synced. Its post gets 500, and may become final. The other way is to undo the write, which a failing disk cannot promise.

## The simulator

Each random plan has one chain with two gateways. Their disks are real stores on simulated disks. They meet power cuts, also in the middle of a write, pauses, cuts, full disks, failed syncs, rot, old disks and new ones.
The owner upgrades, cuts and changes keys. One or two teams post, repeat, fail over and replace, and strangers send overlapping posts, or post on a tip whose final child a gateway has missed.

The checker reads no `line`. It hashes the bundles itself, and demands:

- no body is final twice, and every body that a team must send is final once;
- each 200 is for the post's own body and parent, and is no sibling of a block that was final when the post arrived;
- each 200 has its bundle synced, and ends at the gateway that gave it, unless that has lost its disk;
- each `final` and `lost_to` agrees with the relay chain;
- no gateway offers a body whose posts were all refused.

`lattice-sim --gateways --seeds 1000` passed, in 110 CPU-minutes of a debug build. It had 35,119 final blocks, 10,236 posts that were lost, 3,129 twins, 763 changes of validators and 4,530 changes of terms.
Only four blocks of teams lost a dispute, and no proof expires in these runs. Scripted tests on a stand-in edge cover lapses and expiry.
The edge is a model: it reads validators' states directly, so these seeds test neither the library's verification nor HTTP.

### Planted bugs

| `experiments/planted-bugs/gateway-…` | like bug | first seed of `--gateways` that fails |
|---|---|---|
| `a-queued-rival-wins` | 2020 | 4 |
| `a-post-takes-no-look` | 1020 | 0 |
| `a-twin-orphans-its-children` | 1161 | 4 |
| `a-full-disk-denies-a-post` | 1859 | 8 |
| `a-slow-block-stays` | 1022 | 4 |
| `no-sync-before-a-200` | none | 0 |

To save builds, these were played from one program with a switch for each change, and not through `./run`.
32 seeds missed the second twice, since a team that is cut off fills its gateway's queue before a rival is final. The stranger who causes the cut was added for that. The last only made the checker panic, until it searched the disk at each 200.

### Honest producers run the core too

That removed the simulator's own loop around the delivery machine, and its own crossing. They keep the log in memory and waive the look, as the library does. A block is still owed from when it is due, also while the core has no room for it.

The gate's `quarter-down` rose by 6.5% in its four seeds. Over seeds 1 to 16, with `--checkers 7 --quick`, it did not:

| | mean wait, ms | its standard error | mean p99 | until saved |
|---|---|---|---|---|
| aaa20719, version 3 | 2,994 | 47 | 3,773 | 722 |
| with the core | 2,989 | 45 | 3,812 | 724 |

One scripted test failed: a first block of 2 s went to more than five backers. The simulator's old producer had guessed twice the library's time for a first block, and so hid that. The core adds the block's declared time to its guess. The library's driver still has the low one.

### Wrong guesses

- We expected the first seeds to find faults in the core. Of the nine that failed, five showed faults of the simulated team. Four stuck after an upgrade while a stand-in took the place of the new terms, and we traced only one of those to it. One team repeated a child for ever, and never looked at its failed parent. A real team can make that mistake.
- The first usual batch with recovery found [bug 2440](../../bugs/bug-2440-a-force-gave-up-all-lists.md), which those 1,000 seeds had missed. It took a storm of 300 s.
- A scripted test found another fault. A block that left the relay chain lost its delivery while its bundle was read again, and with that the reason to ask for its ruling.
- The first check of refusals asked only whether a final body had ever been accepted. Teams repeat until it is, so that could hardly fail.

## The switch

[The manual](the-core-in-full.md#the-edge) describes the edge, and [another page](the-log-on-disk.md) its log.

The black-box cases found what the seeds had never demanded of the core. It had to learn these:

- A post that names its parent gets 500, and not 503, while an earlier copy may be queued.
- A repeat waits for a look, or says `at_least`.
- A block that a reader asks about, and that no list has shown, is taken up.
- A drop in a backup does not undo a later post of the same body, so turns begin at the clock.
- A bundle that cannot be read holds new posts back, like a lost one.

An old queue is not converted, but posted to the core. Its blocks have no lines, and only the chain's tip at its arrival in version 4 gives them, which a conversion without a network lacks.

| on real processes, one run each, debug build, loaded machine | |
|---|---|
| 30 posts of 5 MiB, ten a second, the gateway on two cores, the validators on two more | 42 ms for the median post, and 118 ms at most. 43 ms of CPU each |
| Four of ten validators go silent | One post of 1.7 s, then 0.25 s each. It was 1.75 s each |
| A change of validators, on one machine | The slowest post took 0.27 s. Not measured at a distance |

### Left open

- **The real gateway does not run the core's office.** It keeps `gateway/src/mail`.
- The simulator's edge is still a model, with another log.

[Another page](what-is-not-on-the-core.md) says why, and how the library has come to share the core's delivery.
