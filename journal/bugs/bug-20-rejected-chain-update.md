# Bug 20: a chain update was called "rejected", and took effect

**Fixed.**

**How it showed.** `lattice chain producers` printed `the order is rejected: a lie`, and then `chain show` had the new producer.

**Cause.** One liar and one honest validator that lags by one update make a third and one. So do a liar and a validator that has just seen the update take effect.

**Fix.** A rejection names the version of the chain's terms that it went by, from the same state as its verdict. `Client::chain_update` counts it only if that is
exactly the version in which the sender knows the update to be undecided. Two kinds of rejection do not follow from that version:

- A limit on a registration or on a new allowance may rest on other chains. It has no version, and counts only once the longest lag of a synced validator has passed since the signing.
- "The name is taken" may be the update's own effect. It is now `stale`, and never counts: the command looks at the chain.

The command also said "had no effect" of an update that a later one had overwritten. If more than one update has passed, it now says that it cannot tell.

**Tests.** The first case is `cli/tests/one_liar.rs` (`rejected`). `client/tests/thirds/chain_updates.rs` has 199 liars among 600, and `node/src/api/problems.rs` tests the versions.

**Cost.** A registration or an allowance that is over a limit is reported after the longest lag, 12 to 15 s at the default block time, and not at once. `Client::chain_update` takes a `Basis`.

## The second reading

It held, by reading: liars with a validator that lags, with one that has seen the update, and a registration whose name it took itself. No old test was changed.

**Who found it.** The review of commit 5a09828.
