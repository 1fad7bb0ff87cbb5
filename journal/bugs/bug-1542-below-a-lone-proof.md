# Bug 1542: an archive gave up the blocks below a lone proof

**Fixed.** The test of the operator's tools at a2351c27 found it.

**How it showed.** An archive had five blocks without proofs, and their child's proof without its bundle. Another imported it, said that it was done, and gave 410 for those five.

**The cause.** `settle` walked down from the first block whose proof validators still have, by the headers in the blocks' files. It stopped at the block without a file, although that block's proof has its header.

**The fix.** The archive notes its lone proofs, and `settle` walks down from each of them too. An archive that has made such an import recovers the blocks at its next start.

**The test** is `a_lone_proof_in_an_import_still_proves_its_parent`. **The cost** is one check of each expired lone proof at a start.
