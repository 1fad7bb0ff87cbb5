# Bug 241: `lattice init` did not listen where the validator's card said

**Fixed.** With a public card it kept the API on loopback, so the five founding steps gave a network that no client could reach. For a host name it listened only in IPv4, so a network of IPv6 names never started.

**The fix.** One rule gives both addresses: loopback for a loopback card, and otherwise every address, in both families for a name. `[::]` takes IPv4 whatever the system's default is.

**What was not chosen.** Looking the name up would give the family. But Debian resolves a machine's own name to 127.0.1.1, and records change after `init` has run.

**The test.** `init_listens_where_the_card_sends_validators_and_clients`.
