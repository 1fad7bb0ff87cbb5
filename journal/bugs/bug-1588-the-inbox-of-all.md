# Bug 1588: with `--senders all`, the inbox left out a final message in an outage

**Fixed.** The test of the gateway's fixes found it in that of [bug 1525](bug-1525-a-stale-inbox.md).

**The cause.** Without a list of chains, the inbox checked only the senders that it had heard of, and did not say so. That was meant for a change of validators, but any outage did it.

**The fix.** It answers 503. **The test** is the end of the case `current_inbox`.

**The cost.** Such an inbox also gives 503 while any chain has yet to arrive from the last epoch. `/prepare` and gateways that name their senders go on.
