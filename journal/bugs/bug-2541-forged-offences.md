# Bug 2541: retired keys forge an offence

**Fixed** in `lattice verify`. [A review](../reviews/review-of-halts-anchors-and-revivals.md) found it by reading, as its find 5.

**The cause.** A retired quorum can rule any block invalid that an honest validator once backed. Finality proofs needed a later epoch's word, and offences did not.

**The fix.** The same rule as for proofs, with `--trust-epoch`. To refuse all else would have refused every list that a validator serves after a change.
But a genesis names the keys that its predecessor had disabled. So such an offence passes, and the command then prints only that, and no block.

**What is left.** A validator that was disabled after the adoption, or that left two epochs ago, is in no such list. Its offence needs its own genesis.

**The test** is `retired_keys_frame_nobody`.
