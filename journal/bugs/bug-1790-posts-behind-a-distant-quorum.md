# Bug 1790: A quick producer falls behind a distant quorum

**Open.** The long tier found it on 57e10ceb. In the case `sluggish` a quorum is 2 s away, and one chain has a block due each second. Its posts took 1.6 to 3.2 s each, and the judge counted a wait of 157 s.
That figure is too high, since this producer asks for no proof while it has blocks to post. But its backlog of 30 blocks alone took a minute.

**The cause** is the fix of [bug 1020](bug-1020-sibling-of-a-final-block.md): each post takes a look that began after it arrived. A producer needs each answer's id as the next parent, so it gets one block in for each round trip.

**Why the fix stays.** Without it a gateway signs siblings of final blocks, which is a wrong answer. We considered skipping the look when the parent is the gateway's own newest block.
But a second gateway can have made that parent's twin and another child final meanwhile, which is bug 1020 again. Only a quorum can say that it has not.

**A try that failed** skipped the look while the gateway had a block queued. `posts_in_a_row_need_fewer_rounds_than_there_are_posts` then passed, and both tests of bug 1020 failed.

**The test** is `sluggish`, which is expected to fail. `sluggish_without_looks` plays the same faults with `current=false`.
