# Bug 4361: the Ethereum devnet can lose a port before it uses it

**Fixed.** A review of the tests that can fail by chance found it. The devnet had the system choose the gateway's port and the node's, released them, and used them seconds later. Any connection could take one meanwhile, or while a test had killed its program.

**The fix.** It reserves them with the code of `lattice devnet`, below the range that the system gives away.

**The test** is in `operating.test.mjs`.
