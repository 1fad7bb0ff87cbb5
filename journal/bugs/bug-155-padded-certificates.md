# Bug 155: A validator stored a liar's padded finality certificates

**Fixed.**

**How it showed.** A tester of the clients saw it by reading, beside [bug 158](bug-158-padded-proofs.md). Two tests confirmed it.

**The cause.** A certificate may lead from its relay header through any number of later ones, and stays genuine. A validator took the first genuine one that came, of up to some MiB, both in catching up and in a lookup.
It stored that with every ruling of its height, for two days. So a liar could fill the disk of a validator that was behind or had been wiped.

**The fix.** A long certificate cannot be refused, since an honest one is long if finalizations were missed. So it comes last.

- In catching up, it takes at most 64 headers. That doubles with each request in a row that brings nothing.
- A lookup ends at once only on a proof of at most 16 headers. Otherwise it hears a sample of peers, and keeps the shortest.

**The tests.** `a_padded_certificate_is_taken_only_if_nobody_gives_a_shorter` in `consensus/catching_up`, and `a_padded_proof_is_taken_only_if_a_sample_of_peers_has_no_shorter` in `validator/src/recovery/lookups`, fail without the fix.

**What it cost.** An honest long certificate takes some more requests, or a second wave. A damaged relay block below the tip is not mended by a certificate of over 64 headers.
Liars can still pad up to those lengths, at 152 bytes for each header, and beyond them if no honest peer of the sample has the proof.
