# Bug 18: a gateway said "refused" of blocks that became final

**Fixed.**

**How it showed.** A team posted each block to two gateways with different keys, and then retired the old key.
The old gateway called its whole queue `refused`, while the new one made the same ids final. Nobody lied.

**Cause.** `unknown-producer` is a fact about the signer, and a block's id leaves the signer out. More widely, a refusal by the
chain's terms was written to disk as `refused`, and outlived the terms that it rested on.

**Fix.** The library ends such a delivery with `UnknownSigner`, which claims nothing of the block. A gateway has a new end,
`dropped`, for every refusal by the terms and for the descendants. It says only what the gateway did: it stopped offering the block,
and freed its parent. So `refused` has lost its exception, and nothing can undo it. A post that waits gets 410, not the 422 of a block that failed.
A dropped block that the network includes is shown so, and the gateway builds on it. Before, it would have signed a sibling.

**Tests.** `a_block_that_a_gateway_calls_refused_does_not_become_final` in `cli/tests/true_answers.rs`, on a devnet, and
`a_refusal_of_the_signer_frees_the_parent_and_claims_nothing` in `gateway/tests/gateway/answers.rs`.

**A test that changed.** `losers_and_their_children_end_rightly` expected `RefusedByTerms` for a stranger's key. It now expects exactly `UnknownSigner`, with the same words.

**Cost.** A new stage and a new code in the HTTP interface, which callers must know. Reading a dropped block's status can take 3 s while the network is silent.

## The second reading

It held, by reading. `losers_and_their_children_end_rightly` is as strict as before: it names one exact ending, and the same words.
`testing/outside/questions.py` uses its list of ends only to know when to stop asking, so adding `dropped` loosens no judgement.

**Who found it.** The review of commit 5a09828.
