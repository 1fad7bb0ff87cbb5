# Bug 4063: after a change of validators, a new Ethereum node never takes block 1

**Fixed.** Two testers found it, with the newest genesis and over 1,024 blocks before the change.

**The cause.** The node wanted each block's own proof. The old ones rest on retired keys, and only the last 1,024 get an anchor.

**The fix.** Such a proof counts as none. The node goes through the history by parent links, up to a block whose proof counts, or to the last one's anchor.
It remembers only every 256th id on the way, and then reads each stretch again and checks it against that id. So a long chain does not fill its memory.

**The cost.** Those pages of headers are fetched twice, and the first block is taken only after all were read once.

**The tests** are `gateways::an_earlier_epochs_block_is_final_on_a_later_ones_anchor` and `gateways::one_proof_vouches_for_many_pages_and_for_no_others`.
