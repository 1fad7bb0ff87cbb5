# Bug 99: with another network's genesis, clients passed on that network's tips as their own

**Fixed.**

**How it showed.** A tester of the clients gave them an old genesis for a network that was founded again at the same addresses. `lattice status` said that all were synced, under the wrong hash.
`chain show` gave the other network's tips. A gateway was ready, and took a block that never ended.

**The cause.** What has no proof is believed on the word of a third and one, and nothing tied that word to a genesis.

**The fix.** Every answer of a validator names its genesis in a header. The library treats one with another hash as no answer, in the one place that all requests pass. The commands' errors and the gateway's `/readyz` give both hashes.
Comparing only the hash in `/v1/status` would have left the reads of chains and stages.

**The test.** `another_networks_validators_are_not_believed` in `cli/tests/clients/exits.rs` failed before.

**The cost.** 83 bytes in each answer. An answer without the header is believed as before, so a proxy that strips it takes the check away.
