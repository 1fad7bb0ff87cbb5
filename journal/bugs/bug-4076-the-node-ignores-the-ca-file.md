# Bug 4076: the Ethereum node ignores `LATTICE_CA_FILE`

**Fixed.** A tester who followed the documents as a new user found it. With a gateway whose authority was in that file, the node got no block.

**The cause.** Its own HTTP client believed only the system's authorities.

**The fix.** It compiles `lattice-client`'s file that reads them, so it also follows their changes while it runs.

**The test** is in `operating.test.mjs`.
