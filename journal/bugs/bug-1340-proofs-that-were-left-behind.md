# Bug 1340: the carried genesis took the old network's later blocks, and nobody heard of a rival link

**Fixed.** The manual admitted both. What a genesis cannot know is [bug 1341](bug-1341-retired-keys.md).

**How it showed.** A registrar that gave the sealed network its fuel back could have it finalize a sibling of a new block. Both proofs verified with the carried genesis.
A link that a retired quorum had signed for a second successor was refused like any stranger's proof, although it shows that those keys are in bad hands.

**The cause.** A verifier asked only whether an epoch of the network had signed.

**The fix.** The carried genesis lists each chain's tip. An old proof of a final block now verifies with it only if the block is that tip or has a lower number. Otherwise the code is `left-behind`.
A link that differs from the known one, and is validly signed, gets `rival-link`. The library also logs that once as an error, since it would otherwise just ask the next validator.
Rust and JavaScript do the same.

**The tests.** Five new vectors in `golden/proofs/cases.json`, which both verifiers play. The Rust test failed before, at the first of them. No earlier vector changed.

**The cost.** `ProofError` has two more variants. A wrong link costs one more check of a signature.

**The seal is gone since.** No registrar can restart a network that [`lattice migrate`](../decisions/epochs-and-versions/revivals.md) has closed. The check stays for the networks that were carried over.
