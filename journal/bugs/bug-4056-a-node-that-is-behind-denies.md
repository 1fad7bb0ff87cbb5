# Bug 4056: an Ethereum node that is behind denies final payments

**Fixed.** A tester who followed the documents as a new user found it, and so did an outside tester. A node on a new disk said that it was not syncing, gave `null` for a final payment's receipt, and took another transaction with its nonce.

**The cause.** `eth_syncing` was a constant, and the node never asked how far the chain was.

**The fix.** Each second the node asks its gateway for the newest final block. It is *current* while it has all that was final 10 s ago, so a pause or a cut-off ends that too.
Otherwise `eth_syncing` gives its progress, and each absence, and each read of the state by a tag, gets the error -32002. Blocks and receipts that it has are still given, and so is state by a block's number.
In its first 10 s a request waits for it, so a restart shows no errors. A producer takes transactions once it has been current, also through a later outage, since one with a spent nonce never runs.

| option | |
|---|---|
| Serve nothing until it has caught up | It misses a node that falls behind later, and nobody can see its progress |
| Ask the gateway before each denial | Exact, but each poll for a receipt would wait for the validators |
| **A bound on the lag** | Chosen |

**The cost.** One read a second at the gateway. Ten seconds into an outage of the gateway or the relay, balances at `latest` cannot be read, where the last known ones were given.
A tester saw viem's wait for a receipt throw in 9 of 30 payments during an outage of 30 s, all of which then ran. `null` would be a guess even for a transaction in the node's own pool, since a standby may have made it final.

**The tests** are `syncing::it_tells_only_what_it_has_until_it_has_caught_up`, and on real processes `operating.test.mjs`.
