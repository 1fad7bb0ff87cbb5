# Bug 326: After a gateway's disk is lost, a block can stay `received`

**Open.** A gateway asks what validators hold only once, as it starts. A backer that was slow or paused may spread a block's chunks after that. If no second backer has the block, nobody carries it further, and its holders call it `received`. That should last as long as they keep its chunks, which is a day. We watched it for over two minutes.

Nothing that was called saved is lost. But a producer that waits for `unknown-block` before it posts again waits all that time, while its gateway is ready and has an empty queue. Posting the block again makes it final.

**How it was found.** The act `long_queues` wiped a gateway of a chain with nine blocks a second. With no validator paused, it then happened after one of 16 such wipes, and after none of 8 on d7b9d78. That is too few to call it new. The cause is shown only for the case below.

**A way to fix it.** When a reader is told `received` of a block that extends the gateway's newest, the gateway could list the held blocks again. That does not cover a block with too few chunks to rebuild, whose `waiting_for` should say that it must be posted again.

**The tests.** The act `long_queues` has failed by it in both its runs. `testing/promises/cases.py stranded` is expected to fail. With `--control` the backer is not paused, and it holds.
