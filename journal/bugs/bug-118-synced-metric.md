# Bug 118: `lattice_synced` stayed 1 on a validator that was cut off

**Fixed.**

**How it showed.** A tester suspected it from reading, and a test confirmed it. The metric and `/readyz` both promise "caught up and voting", but on a validator that was cut off only `/readyz` said no.
The dashboard counted it among the voters, and the alert `LatticeNotVoting` stayed silent. `LatticeLogStalled` goes by the lag, and was not affected.

**The cause.** The metric gave the relay chain's mode alone. A validator that hears nothing does not learn that it is behind.

**The fix.** The metric, `/readyz` and `synced` in `/v1/status` now share one test, which includes the lag.

**The test.** `the_metric_synced_says_what_readyz_says` in `sim/freshness` failed before.

**The cost.** A network that has had no quorum for five minutes raises both alerts.
