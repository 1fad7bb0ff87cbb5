# Current reads: readers' nonces, and vouchers for posts

**The problem.** A validator made sure of being current by asking all the others for their heights. A client took a tip from a third and one, each of whom did so.
Among 600 that is 201 requests and about 240,000 messages for one read, by computation. Such questions had to be 2.4 s apart, and had [starved the relay chain](../../bugs/bug-164-questions-starve-the-relay-chain.md).
The fix of [bug 325](../../bugs/bug-325-gateways-in-turns.md) then put such a read before most posts to a gateway.

| option | cost of a read | time | |
|---|---|---|---|
| Each of a third and one polls | n² messages | two round trips for each wave of 48 | Deleted. |
| A relay header's time | one request | none | It rests on clocks. |
| **A nonce in a relay block** | two requests, and 35 bytes of a relay block | one or two relay blocks | Chosen for reads. |
| **A quorum's vouchers** | n requests | one round trip | Chosen for posts, and for the library among up to 100. |
| A sample of vouchers | 48 requests | one round trip | Liars would be half of it once in a hundred times. |

## Nonces

The design had a field in the relay header, with one root that the leader makes of all validators' roots. The leader would have to send each validator its path, and every stored proof has that header.
An unsigned entry for each validator needs neither: the state keeps each one's newest root, and the outbox already sends an entry to the coming leaders until the state has it.
It costs 21 kB of a relay block if all of 600 have readers at once.

Numbering the roots, as fences' nonces are, would let a lying leader block a validator with the greatest number. So a root is spent only while the state has that very root.
A newer root replaces an older one at the leaders. If readers could keep replacing it, a slow relay chain would finalize only roots that their validator had forgotten, so at most four are open.

**What it costs.** A plain read at a validator of a small network took a round trip, and now takes a relay block. Two stalled leaders in a row make it a 503, where polling did not depend on leaders.
A read with `hint=true`, an end, a proof and a bundle wait for none of this.

**What was not built then,** and [was later](proven-stages.md). Stages before an end are still the word of a third and one. A proof would need a tree over all pending blocks in every state root.
Among more than 100 the library proves one height current, and asks for hints from that height on, so that the waves do not each wait for a relay block.
The accumulator of rulings, which would close the rest of [bug 123](../../bugs/bug-123-a-losers-stage.md), was not built either.

## A gateway's posts

A voucher that named only a height would have to wait until that height is final, since a validator is usually one vote ahead. So it names the hash of the chain's tips and terms, and answers at once if no block that it has voted for changes them.

Even one round trip is the whole 100 ms that a gateway may add. So the rules run meanwhile, and a gateway looks half a second before it expects the next post.
Handing the block in beside the look would cost nothing at all, but a block that has left cannot be called "not taken".

`experiments/gateway-load/quiet.toml` has 13 validators 100 ms apart, and six chains with a block every 4 s. Each figure is one run of 60 blocks on six busy cores, in seconds.

| | wait: p50, p99 | until the post's answer: p50, p99 |
|---|---|---|
| the library, without a gateway | 1.44, 1.73 | |
| a gateway, when each of a third and one polls | 1.88, 2.12 | 0.40, 0.61 |
| a gateway, with vouchers and the look ahead | 1.49, 1.78 | 0.00, 0.12 |

The two parts were not switched apart. But a chain's first post has no look ahead, and those are the 0.12 s.

**Among 600 on one machine** of 32 cores, with the validators' data in memory and two cores kept for the gateway (`measure.py --apart`). Each cell has the range of three runs.

| | p50, ms | p99, ms |
|---|---|---|
| a post, at ten a second for 8 s, all of which were taken | 4 to 6 | 39 to 58 |
| such a block's wait | 2,628 to 3,913 | 3,231 to 4,996 |
| a post with `current=true`, of eight | 40 to 49 | 55 to 66 |
| a read of the tip at the gateway, by a nonce, of eight | 748 to 772 | 769 to 794 |

The [2.7 posts a second](../gateway/gateway-follows-proofs.md#measured) of before were measured without that separation. Posts in a row needed no look then either, so the ten a second are no gain of this change. They bear out the guess that the gateway had waited for cores and a disk.
