# Bug 242: a gateway that could not post was ready

**Fixed.** After its key was retired, or its chain suspended, every post got 403 while `/readyz` said `ready`, and nothing was logged.

**The cause.** Only posts looked at those two terms.

**The fix,** in `gateway/src/health.rs`. Posts, `/readyz`, the metric and a line in the log share one check. `synced` still means caught up, since scripts wait for it. A full queue still counts as ready, because a post's 429 says when it will have room.

**What it cost.** A balancer that goes by `/readyz` sends such a gateway no reads either.

**The test.** `it_is_not_ready_while_the_chains_terms_refuse_every_post`.
