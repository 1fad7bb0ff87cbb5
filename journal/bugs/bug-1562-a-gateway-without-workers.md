# Bug 1562: a gateway that could start no worker stayed ready

**Fixed.** The test of the earlier fixes at a2351c27 found it. Its program lost the right to run. Every post without a head got 503, while `/readyz` passed and the log said nothing.

**The cause.** The fix of bug 1030 watched only a validator's workers.

**The fix.** That watch has moved to `client/src/workers.rs`, and both servers run it. The gateway fails `/readyz` and `gateway_ready` while even the toy cannot run.

**The test** is the case `workerless_gateway`. **The cost** is one run of the toy every 2 s while runs fail. A balancer also leaves such a gateway for posts that name their heads.
