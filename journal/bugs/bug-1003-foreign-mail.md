# Bug 1003: A gateway did not keep the messages of another producer's block

**Fixed.** The test of messages and payments at 17f47d9e found it, on real processes.

**How it showed.** `lattice submit` made block 2, and the gateway made block 3 within a second. A day later the message of block 2 was nowhere.

**The cause.** The newest block that was kept stood for all before it. Catching up also ended for good at an error, at a crash, and after 256 blocks.

**The fix.** `mail/whole` has the number up to which each block is kept or gone from the network. It rises only when that is so, and a damaged file of letters lowers it. A folder without it starts from zero, so old gaps are filled while validators have the bundles.

**The cost.** Up to one more synced write a second. A new or upgraded folder reads the chain's kept proofs once, and the bundles that send anything. That was not timed.

**The test.** The case `foreign_mail`, which fails on 17f47d9e. None covers a gap of over 256 blocks.
