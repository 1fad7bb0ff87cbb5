# Bug 180: A gateway takes one post of a producer for each quorum round

**Fixed,** by [following the chain with proofs](../decisions/gateway/gateway-follows-proofs.md). Since [bug 1020](bug-1020-sibling-of-a-final-block.md), such a producer must post with `current=false`.

**How it showed.** A tester of the core registered a chain with an interval of 100 ms on four validators with a round trip of 100 ms. One producer sent each post when the last was answered.
A post took 130 ms, and after 260 s the oldest block that was not final had been due for 64 s. At 200 ms the chain kept up. Among 600 a round can take 2.4 s, so the usual 6 s are not affected.

**The cause.** Since [bug 62](bug-62-stale-no.md), a post is decided only by a quorum's word that was asked for after the post arrived. The registrar grants intervals that are shorter than such a round.

**What had to give.** Posts that wait together do not queue for their rounds: each asks before it takes its turn, and any round that began after its arrival may decide it.
But this producer's next post does not exist until the last is answered. In between, its owner may replace the key, or another producer's block may be included, and the producer may have seen that.
A gateway that has heard nothing since cannot tell this from the case in which nothing happened. So it must either ask again, or sometimes answer 200 by terms that the poster knows to be old, which is bug 62.
A lease from the validators would end that, but it would rest on clocks and delay every chain update. Nor can the registrar refuse such intervals, since a round's time depends on the links and the load.

**The fix.** A post is taken by the newest proven height, and only a refusal waits for a quorum. A 200 never promised a block's end, since the terms could change just after it. A poster that has just changed them can ask for the old behaviour with `current=true`.

**The test.** `posts_in_a_row_need_fewer_rounds_than_there_are_posts`, in `gateway/tests/gateway/lagging.rs`, was expected to fail, and passes. It counts questions, and measures no time.
