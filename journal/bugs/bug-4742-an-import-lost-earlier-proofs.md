# Bug 4742: an import lost some proofs of an earlier epoch

**Fixed.** A tester found it in the change that made imports [distrust retired keys](bug-1341-retired-keys.md). Up to a twelfth of a large import's proofs got 410 for good.

**The cause.** The filler came between the import's blocks and its proofs, and marked a block as proven by its child. Nothing looked at a proof that was offered after that.

**The fix.** An offer looks for that mark after it is written, and the filler looks for an offer after its mark. So one of them finds the other. It costs one more read for each.

**The test** is `an_import_takes_an_earlier_epochs_proof_only_of_a_block_that_its_child_names`.
