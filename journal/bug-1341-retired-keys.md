# Bug 1341: retired keys can prove a block that never was

**Open.** The manual admitted it. `a_later_genesis_refuses_a_block_that_retired_keys_invent` shows it, and is expected to fail.

**How it shows.** Over two thirds of an earlier epoch's keys sign a proof in that epoch's name, and it verifies with every later genesis.
So does a later block of a carried-over network, with any genesis but [the carried one](bug-1340-proofs-that-were-left-behind.md).

**The cause.** A genesis is fixed before its predecessor closes, while chains still grow. So it cannot say where they stood at the hand-over.

| option | why it is not enough |
|---|---|
| Refuse relay heights above the closing's | Pending blocks become final after the closing, and a forger chooses its heights. |
| Refuse all proofs of earlier epochs | Archives and receipts would stop verifying. |
| Put the chains' tips at their arrival into the genesis file, outside its hash, with the new epoch's signature | Not built. It needs a new format and a new signed statement, and helps only with a file that was fetched after the hand-over. A forger could still invent a sibling of an older block. |
