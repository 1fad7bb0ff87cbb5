# Bug 2820: an archive gave a block up beside the import that proved it

**Fixed.** `a_lone_proof_in_an_import_still_proves_its_parent` failed once under load.

1. The filler looks for a proof that implies some expired blocks, and finds none.
2. An import brings one, and at its end has all that was given up tried again.
3. The filler gives those blocks up.

Readers then got 410 for a block that the archive could prove, until the next start. The filler now gives nothing up if an import has ended since it began to look.
`a_block_is_not_given_up_beside_the_import_that_proves_it` holds the filler in a read while the import runs.
