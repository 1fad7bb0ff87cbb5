# Bug 4045: many chains locked the validators' event loops

**Fixed.** An outside tester of the limits found it.

**How it showed.** 1,024 chains handed in 100 bytes at the same moment, and only 523 blocks were final after 70 s. An outage of 20 s among 800 chains left one block a second, and waits of 136 s.

**The cause** had two parts. Each tick asked every chain's wait, and each answer passed over every queued chain. And the next tick was armed before that work and came first, so a pass of over 100 ms left no turn for finished jobs or requests. The queue that made it slow never drained.

**The fix.**

- `scheduler/hand_ins.rs` sums the queue up once, and each answer is a binary search. The answers are the same. Whether a chain is owed a backing had the same pass, and uses the same sums.
- In `fair.rs`, every turn of the loop takes up to 64 events from each queue, whatever woke it. Before, only the two lanes of messages did, so jobs could also starve requests.
- After a tick, the other events get at least as long as it took. Ticks of under 50 ms keep their period.

The importer's loop already gave every queue a turn. The engine's and the gateway's serve their own answers first, which peers cannot multiply.

**What is left.** Choosing a slice, and making room for a hand-in, each still pass over the queue once.

**The tests.** `asking_for_every_chains_wait_takes_a_few_lookups_for_each` counts the lookups among 1,000 chains. Two in `fair.rs` cover the turns.
