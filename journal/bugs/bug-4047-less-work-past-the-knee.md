# Bug 4047: past its limit the network does less, and quick proofs stop

**Fixed in part.** Throughput still dips just past the knee, and no test shows that. An outside review measured it on version 4, in single runs of 40 validators and 300 chains of small blocks. On 16 cores, 57 of 60 blocks a second became final, and 48 of 120. The share of quick proofs fell from 98% at 45 a second to 20% at 60, and to 1% at 120.

**The causes** are [in the decision](../decisions/capacity/past-the-knee.md), with the suspects that were cleared.

1. Every queued block of the library polled and asked by itself, so a backlog multiplied the requests. The simulator has no HTTP, and so did not show it.
2. A validator whose event loop ran late cast no quick vote, which only saved CPU.

**The fixes.** Only a chain's oldest blocks ask. A full machine casts quick votes until approvals take 5 s.

**The tests** are the client's in `deliveries/polls.rs`, and `a_starved_validator_works_on_quick_votes_until_approvals_queue`. Neither needs real time. A drill's report now gives its steady blocks a second.

**The review's drill was not played again at its size.** [A small copy](../decisions/capacity/past-the-knee.md#on-real-processes-afterwards) on shared cores kept its throughput at twice and four times the knee, but just past the knee it was 6% lower on cores of its own, and a third lower on shared ones.

**The cost.** A full machine spends CPU on quick votes that it used to spare. Far past the knee, most blocks still get only the ruling.
