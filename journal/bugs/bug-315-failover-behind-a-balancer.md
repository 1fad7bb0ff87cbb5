# Bug 315: behind a TCP balancer, a failover cost up to 16 minutes

**Fixed.** A validator behind HAProxy lost its machine, and started on another with the same disk. It was ready after 159 s with HAProxy's time-outs at 50 s, and after 946 s with an hour.

**The cause.** A reconnect request made the dialer send an empty record, and counted on a reset in return. The balancer acknowledged it for the lost machine, so the dialer kept the dead connection.

**The fix,** in `net/src/mesh/liveness.rs`. The end that was called answers each probe. After a reconnect request, a dialer that hears nothing for 4 s calls anew. It also probes every 30 s, which ends connections that both ends believe in, and those to a machine that never comes back. The other end gives up after 60 to 120 s of silence.

| option | idle records a second, sent by each of 600 (calculated) | a failover costs |
|---|---|---|
| a ping every 5 s | 120 | 10 s |
| a request ends the connection at once | 0 | nothing, but whoever replays a greeting can cut a link, and so does the request that crosses a call at every start |
| answers to requested probes only | 0 | 4 s, and other dead connections stay |
| **those, and a probe every 30 s** | 20 | 4 s |

**The test.** `a_validator_that_fails_over_behind_a_balancer_votes_within_15_s`.
