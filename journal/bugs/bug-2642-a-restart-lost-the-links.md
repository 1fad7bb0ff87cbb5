# Bug 2642: a restarted gateway gives proofs without their links

**Fixed.** The case `links_after_a_restart` shows it. It came with the gateway's switch to its core.

1. The validators change, and three blocks become final at a gateway. Their proofs have `links`, and verify with the first genesis.
2. The gateway restarts, and is asked for the same proofs.
3. They have no `links`, and `lattice verify` with the first genesis says "the proof is from another genesis".

A proof is stored without its links, since they follow from the genesis. The gateway reads it from its log, and does not put them back.

The act `crossed` found it, in 74 of 17,858 requests.

**The fix.** The record's file holds the links too.
