# Bug 1186: servers still call a block final that a carry-over left behind

**Fixed.** The test of the gateway's fixes at 55d2f5e1 found it.

**How it shows.** The registrar gives the sealed network its fuel back, which the manual forbids. `lattice verify` [refuses](bug-1340-proofs-that-were-left-behind.md) that network's later proofs. But asked by id, new validators and gateways serve them, and a gateway then takes such a block for its tip.

**The cause.** `client/src/past.rs` and `node/src/api/predecessor.rs` verify with the old validator set, which has no tips.

**The fix.** Both go through one client of the old network, which now verifies with the carried genesis. A client of a later epoch fetches that genesis, and checks its hash.
The old validators are honest, so their proof counts as "not final" and not as a lie, which would give 503 for two days. The block is then `received`, and may be posted again.

**The test** is `no_new_server_calls_a_block_final_that_was_left_behind`, with the first release's programs.

**What stays.** A later epoch's genesis has no tips, so a liar there can still pass such a proof on. That is [bug 1340](bug-1340-proofs-that-were-left-behind.md)'s limit.
