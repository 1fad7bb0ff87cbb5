# Bug 326: After a gateway's disk is lost, a block can stay `received`

**Fixed.** A gateway asked what validators hold only once, as it started. A backer that was slow or paused may spread a block's chunks after that. If no second backer has the block, nobody carries it further, and its holders call it `received`. That should last as long as they keep its chunks, which is a day. We watched it for over two minutes.

Nothing that was called saved is lost. But a producer that waits for `unknown-block` before it posts again waits all that time, while its gateway is ready and has an empty queue. Posting the block again makes it final.

**How it was found.** The act `long_queues` wiped a gateway of a chain with nine blocks a second. With no validator paused, it then happened after one of 16 such wipes, and after none of 8 on d7b9d78. That is too few to call it new. The cause is shown only for the case below.

**The fix.** When a reader or a post names a block of the gateway's chain that is neither queued nor included, the gateway lists the held blocks again 2 s later. `gateway/src/recover/strays.rs` then has an end for each kind:

| the block | what the gateway does |
|---|---|
| can be rebuilt, and extends its newest | takes it up, with its descendants |
| has too few chunks, or only its backer knows it | passes on the denial of its bundle: `unknown-block` |
| has lost to a final block | says `refused` or `orphaned`, by that block's proof |

No post waits for this, since such a block was never called saved. Otherwise a reader and a few silent holders could stop a running gateway.

Listing again on a timer would need no reader, but would cost each idle gateway 1,200 requests a round among 600. Calling the block `dropped` was the first idea. That word says that the terms refused it, and the check from outside holds it to that.

**The tests.** `gateway/tests/gateway/strays.rs`, and `testing/promises/cases.py stranded`. The act `long_queues` had failed by this bug in both its runs.
The case posts its block while three of four validators are paused, which since [bug 325](bug-325-gateways-in-turns.md) takes `current=false`. Nothing else in it changed.
