# Bug 1790: A quick producer falls behind a distant quorum

**Open.** The long tier found it on 57e10ceb. In the case `sluggish` a quorum is 2 s away, and one chain has a block due each second. Its posts took 1.6 to 3.2 s each, and the judge counted a wait of 157 s.
That figure is too high, since this producer asks for no proof while it has blocks to post. But its backlog of 30 blocks alone took a minute.

**The cause** is the fix of [bug 1020](bug-1020-sibling-of-a-final-block.md): each post takes a look that began after it arrived. A producer needs each answer's id as the next parent, so it gets one block in for each round trip.

**Why the fix stays.** Without it a gateway signs siblings of final blocks, which is a wrong answer. We considered skipping the look when the parent is the gateway's own newest block.
But a second gateway can have made that parent's twin and another child final meanwhile, which is bug 1020 again. Only a quorum can say that it has not.

**A try that failed** skipped the look while the gateway had a block queued. `posts_in_a_row_need_fewer_rounds_than_there_are_posts` then passed, and both tests of bug 1020 failed.

**The test** is `sluggish`, which was expected to fail, and holds since a post takes only a glance. `sluggish_without_looks` plays the same faults with `current=false`.

## The floor

A 200 says that no rival and no order was final when the post arrived. A quorum may finalize one at any moment, and only a message that left it afterwards can deny that.
Without trusting clocks, the gateway knows that of an answer only if its own question left after the post. So each answer takes a round trip, and a chain that awaits each answer makes 600 blocks a minute only if the quorum is less than 100 ms away.

| what could beat it | why not |
|---|---|
| A look that began 250 ms before the post | It misses an order, which is final with one relay block. The core had this, and it was taken out |
| Validators push their outlines | That halves the time, but needs clocks that agree to a few milliseconds |
| Validators promise to change nothing for a while | Each producer could then hold up the relay chain with its own orders |

`testing/promises/post_speed.py --seconds 20`, four validators, on four cores of a busy machine, one run each:

| | round trip | median post | nine in ten | blocks of 200 | median read at a second gateway |
|---|---|---|---|---|---|
| Release build, before reads waited for rulings | 108 ms | 117 ms | 127 ms | 167 | 294 ms |
| Debug build, after | 108 ms | 115 ms | 124 ms | 171 | 433 ms |

So a post takes 7 to 9 ms more than the floor, which allows 185 blocks there. The 411 of 600 that `fast_chain` gave were from a debug build on a loaded machine.
A team that needs more has three ways: posts without `parent` can overlap, `current=false` waives the look, and a gateway can run nearer to the validators.
