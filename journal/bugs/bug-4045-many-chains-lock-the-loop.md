# Bug 4045: many chains locked the validators' event loops

**Fixed,** in two stages. An outside tester of the limits found it.

**How it showed.** 1,024 chains handed in 100 bytes at the same moment, and only 523 blocks were final after 70 s. An outage of 20 s among 800 chains left one block a second, and waits of 136 s.

**The cause** had two parts. Each tick asked every chain's wait, and each answer passed over every queued chain. And the next tick was armed before that work and came first, so a pass of over 100 ms left no turn for finished jobs or requests. The queue that made it slow never drained.

**The fix.**

- `scheduler/hand_ins.rs` sums the queue up once, and each answer is a binary search. The answers are the same. Whether a chain is owed a backing had the same pass, and uses the same sums.
- In `fair.rs`, every turn of the loop takes up to 64 events from each queue, whatever woke it. Before, only the two lanes of messages did, so jobs could also starve requests.
- After a tick, the other events get at least as long as it took. Ticks of under 50 ms keep their period.

The importer's loop already gave every queue a turn. The engine's and the gateway's serve their own answers first, which peers cannot multiply.

**What that left.** [In three runs each,](../measurements/first-fixes-of-version-5.md) the dropped requests went from about 200,000 to almost none, and four times as many blocks became final. But all three still failed the tester's limit of 20 s, with longest waits of 43 to over 76 s.
In one profile of a validator in that state, the event loop had 17% of the samples, the HTTP threads 51%, and the threads that check blocks 0.4%. Hundreds of hand-ins waited for those, and expired after 30 s. They run at a low priority, so we took it that the polls and retries of 1,024 gateways starve them.
Choosing a slice, and making room for a hand-in, each still pass over the queue once.

## The second stage

The priority was the least of it. With the checks at the usual one, a burst of 450 chains took 16 s and not 20. These were the causes:

| cause | fix |
|---|---|
| Each proof of a chain's tip hashed all chains again, and every gateway polls for one | The tree is made once for each relay block |
| 1,024 gateways keep 2,900 to 3,400 connections to each of four validators, which took 2,048. An evicted poll is repeated at once, and its gateway then shows its seal and looks for movers | The limits on connections and on waits grow with the chains for each validator |
| A gateway that had heard nothing for 4 s opened four polls a second, however many were open | Beyond four, each lengthens the pause, up to 2 s |
| A hand-in passed between threads ten times, and each waited 13 to 25 ms for a core | A check asks the starter itself, which leaves eight |

| the tester's script, one run each, beside other work | blocks final after 70 s | longest wait |
|---|---|---|
| before, on four cores | 8 | over 71 s |
| with the tree, on eight | 668, and 2,022 in a second run | over 71 s |
| with [the library's fix](bug-4680-a-backlog-multiplied-the-polls.md) too, while compilers ran on the validators' cores | 12 after 30 s | over 31 s |
| **with all, on eight** | **2,552** | **12 s, in each of three bursts** |

With 800 chains, two validators were killed for 20 s. The 540 blocks that waited were final within 10 s of their start, and the longest wait was 26 s, the outage included. That too is one run.

We did not separate the last three fixes. The script needs its cores to itself: 1,024 idle gateways alone take two to three of their four, and checks still give way to any busy program on the validators' cores.

**The cost.** Among four validators the limits grow only beyond 341 chains. With 1,024 a validator takes 6,144 connections, if that is no more than a quarter of its open files, and strangers can fill those with 128 KiB each.
Once a silent network answers again, a gateway may need 2 s to hear of it, and not a quarter of one.

**The tests.** `asking_for_every_chains_wait_takes_a_few_lookups_for_each` counts the lookups among 1,000 chains, and two in `fair.rs` cover the turns. `the_proofs_of_all_chains_at_one_height_take_one_pass_over_them` and `four_validators_hold_the_polls_of_the_most_chains_and_evict_none` cover the first two causes above.
No test plays the whole burst, which takes 11 GB and eight quiet cores.
