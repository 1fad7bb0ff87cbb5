# Bug 7: the payments producer could lose its chain's state for good

**Fixed.**

**How it showed.** `lattice-payments transfer` was killed after the gateway had taken its block, and
was next run when the bundle had expired. `sync` and every later transfer got 410. No account could pay again.

**Cause.** The producer handed a bundle in without writing it down, and counted on validators to give it
back. They keep no state, and keep bundles for a day.

**Fix.** `Store` syncs each bundle to `LEDGER.HEAD.block` before anybody sees it, also with `--out`.
Catching up starts from the ledger or from any of those blocks, and asks the network only for the rest.
A block's file goes only after a ledger that has passed it is synced. An unchanged ledger is saved again
first, since the last command may have been killed between its rename and its sync. Commands on one ledger
take turns by a lock: two at once could save an older ledger over a newer one whose block was already removed.
`lattice-files` now also syncs the folders that it makes. The tutorial states the rule.

**Tests,** in `chains/payments/producer/tests/cut_off.rs`. One kills the real command twice while it waits,
before a gateway that has no bundles. It fails without the fix. The other plays all 36 orders of kills before
a sync and power cuts over two commands, on the model of a folder in `lattice_files::testing`.

**Cost.** One more synced file for each block, and a lock file. A second command waits for the first.

**Left as it is.** A *copy* of the ledger that is over a day old cannot catch up over blocks that it never made. Since [bug 176](bug-176-restored-ledger.md) it can, with the folder of final blocks.

## The second reading

It held, by reading. A gateway whose tip lags behind the ledger makes the command fail, and neither moves the ledger back nor removes a block. A block's file goes only once it cannot follow a synced ledger.
`expired` and `dropped` are not reported as refusals.

**Who found it.** The review of commit 5a09828.
