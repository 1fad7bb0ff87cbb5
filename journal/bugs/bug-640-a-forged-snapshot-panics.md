# Bug 640: a forged snapshot could stop a validator that was catching up

**Fixed.** No release had it.

**The cause.** A snapshot is believed once its root matches a final header, so the root is taken of whatever a peer has sent.
Since tips have proofs, the root covers a chain's terms for the block after its tip. A tip with the greatest number made that sum overflow, which ends the process.

**The fix.** Those sums saturate. A chain's places, which the root now covers too, are cut to the largest window, and a serial without its pending block counts as an empty place.

**The test.** `the_root_covers_every_byte_of_a_snapshot` flipped one bit of each byte. It now also sets every eight bytes to ones.

**Who found it.** That test failed on the first form of the places, and the older sums were found by reading.
