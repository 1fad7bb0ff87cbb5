# Bug 4045: many chains locked the validators' event loops

**Fixed in part.** The loop no longer locks, but such a burst still waits over 40 s on validators of one core. An outside tester of the limits found it.

**How it showed.** 1,024 chains handed in 100 bytes at the same moment, and only 523 blocks were final after 70 s. An outage of 20 s among 800 chains left one block a second, and waits of 136 s.

**The cause** had two parts. Each tick asked every chain's wait, and each answer passed over every queued chain. And the next tick was armed before that work and came first, so a pass of over 100 ms left no turn for finished jobs or requests. The queue that made it slow never drained.

**The fix.**

- `scheduler/hand_ins.rs` sums the queue up once, and each answer is a binary search. The answers are the same. Whether a chain is owed a backing had the same pass, and uses the same sums.
- In `fair.rs`, every turn of the loop takes up to 64 events from each queue, whatever woke it. Before, only the two lanes of messages did, so jobs could also starve requests.
- After a tick, the other events get at least as long as it took. Ticks of under 50 ms keep their period.

The importer's loop already gave every queue a turn. The engine's and the gateway's serve their own answers first, which peers cannot multiply.

**What is left.** [In three runs each,](../measurements/first-fixes-of-version-5.md) the dropped requests went from about 200,000 to almost none, and four times as many blocks became final. But all three still failed the tester's limit of 20 s, with longest waits of 43 to over 76 s.
In one profile of a validator in that state, the event loop had 17% of the samples, the HTTP threads 51%, and the threads that check blocks 0.4%. Hundreds of hand-ins waited for those, and expired after 30 s. They run at a low priority, so we take it that the polls and retries of 1,024 gateways starve them. A fix for that was not tried.
Choosing a slice, and making room for a hand-in, each still pass over the queue once.

**The tests.** `asking_for_every_chains_wait_takes_a_few_lookups_for_each` counts the lookups among 1,000 chains. Two in `fair.rs` cover the turns. **No test shows what is left:** our harness starts gateways one by one, and a case with 1,024 did not reach its burst in time.
