# Bug 2021: `/letters` joined a twin's proof with the loser's bundle

**Fixed.** The check of the clients' record at a33eabe7 found it. One body was posted at two gateways, in envelopes that took different messages. The loser's id then gave a letter that the receiver called forged.

**The cause.** The proof followed the twin, and the bundle the id that was asked for.

**The fix.** The bundle is that of the proof's block, which costs nothing. `lattice-payments prove` had the same mistake, and has the same fix without a test of its own.

**The test** is the case `letter_of_a_twin`, which failed before.
