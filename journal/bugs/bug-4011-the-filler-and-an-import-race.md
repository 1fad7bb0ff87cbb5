# Bug 4011: the filler gave a block up just after an import had brought it

**Fixed.** A reviewer of the design found it in version 4, as the cause of a test that failed 6 times in 1,626 runs. The block counted as lost until a restart, and could get a false 410.

[Bug 2820](bug-2820-given-up-beside-an-import.md) had closed the window for blocks whose proofs have expired. By reading, we found three more of the kind:

- The filler heard that a bundle had expired, an import brought it, and the filler then recorded the loss.
- In a later epoch, the new list of files replaced what the import had noted meanwhile.
- A reader missed a file and reported that after the file had come. The block could then be given up without another look.

**The cause** of all is that five parts changed the same sets, each by its own rules. **The fix** is [one ledger](../decisions/gateway/the-archives-ledger.md), which asserts that no block that is here counts as lost. It costs nothing that we could measure.

**The tests** are `a_miss_never_outlasts_the_import_that_brings_the_block`, which tries every order, and `a_block_is_not_given_up_beside_the_import_that_proves_it`.
