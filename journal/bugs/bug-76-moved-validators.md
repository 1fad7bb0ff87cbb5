# Bug 76: once a third of the validators had moved, no gateway could start

**Fixed.** The documented procedure was incomplete. No behaviour has changed.

**How it showed.** The tester of the operator's procedures moved two of four validators on real processes, as `operating.md` said. All four were connected and ready, and a restarted gateway still gave 503 after 90 s.

**The cause.** The only remedy given was `[peers]`, which mends the mesh. Clients and gateways take each validator's `api` from their genesis file, and so do `/v1/validators` and `/v1/genesis`.
Every moved validator was thus silent to every client, and a gateway needs a quorum to start.

**The fix.** The genesis hash leaves addresses out, so the file can be edited. [Moving a validator](../../docs/operating.md#moving-a-validator) now says that everybody does so, and in which order to restart.
That mends the mesh, the clients and both routes at once. `lattice doctor` gives the same advice. The section also warns that a matching hash does not vouch for a file's addresses.

**The test.** `cli/tests/moving.rs` moves two of four real validators with the command that it reads from the document. It then checks both routes at every validator, and starts a gateway.
It fails without the section. The tester's script follows the old procedure, so it still fails; with `--control`, which edits the gateway's genesis, it holds.

**The cost.** A move takes a restart of every validator and gateway. Nothing tells a team that has missed the news, except that it finds one more validator silent. Addresses that validators sign and publish would end that, and would be a new feature.
