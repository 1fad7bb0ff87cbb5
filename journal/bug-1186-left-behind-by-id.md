# Bug 1186: servers still call a block final that a carry-over left behind

**Open.** The test of the gateway's fixes at 55d2f5e1 found it.

**How it shows.** The registrar gives the sealed network its fuel back, which the manual forbids. `lattice verify` [refuses](bug-1340-proofs-that-were-left-behind.md) that network's later proofs. But asked by id, new validators and gateways serve them, and a gateway then takes such a block for its tip.

**The cause.** `client/src/past.rs` and `node/src/api/predecessor.rs` verify with the old validator set, which has no tips.

No fix has been tried, and no test of CI shows it. Both places should check proofs and stages against the carried genesis too.
