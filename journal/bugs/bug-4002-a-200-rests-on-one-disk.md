# Bug 4002: a block that got 200 is lost with one disk

**Open.** An outside tester who recorded clients' requests wiped a gateway just after a 200. The block was unknown, and a sibling became final.

**The cause.** A post is answered once it is on the gateway's disk, which is before validators have stored it.

**The fix,** which nobody has tried yet, is to give 200 only for a stored block, and 202 to a team that asks for the early answer.

**The test** is the case `confirmed_outlives_the_gateways_disk`, which is expected to fail.
