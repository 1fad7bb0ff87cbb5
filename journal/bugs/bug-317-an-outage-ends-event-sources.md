# Bug 317: a minute's outage ended every EventSource for good

**Fixed.** A server without a quorum ends its streams, and answered the next call with 503. The HTML standard forbids an EventSource to call again after any status but 200.

**The fix,** in `http/src/server/events.rs`. A read with `Accept: text/event-stream` or `Last-Event-ID` gets a 429 or 503 as a stream that holds `retry:` and ends. That covers every stream of both servers. A chain's stream also begins with an id, so that one which is cut before its first block misses none.

**What was not chosen.** The first fix went by `Accept` alone, which the standard does not demand. Answering 200 to everybody and waiting would hide the outage from programs that change servers on a 503, and would hold a place for each.

We also believed that a connection beyond the server's 2,048 got a 429. It never does: another gives way, and a closed stream is called again.
`a_connection_beyond_the_limit_is_served` shows that, and the code for that 429 is gone.

**What is left.** A proxy's own 502 ends an EventSource, unless it is set up as `deploy/nginx.conf` is. No server of ours takes part in that answer.

**The tests** are in `cli/tests/edge/event_source.rs`.
