# Bug 27: honest validators rebuilt and stored blocks that liars invented

**Fixed.**

**How it showed.** Two liars of six listed blocks that no backer had seen, and served their own chunks of them. An honest disk grew by 100 MB
in 15 s, although the only chain could make 1 kB a second. At 600 validators one such bundle could have 800 MiB.

**The cause.** Where the validators are a multiple of three, the liars alone can rebuild a block. A lookup believed a header under any key from
that many peers, nothing on that road looked at its size, and repair charged it to nobody.

**The fix.**

- A peer's record is refused if its size is beyond the network's cap. Every header that repair or a client's read rebuilds comes from such a
  record, from a chunk that passed the holder's checks, or from the relay chain's state.
- A header without a ruling is believed from `faulty` + 1 peers, or if the chain's terms could have admitted it. Counting alone is not enough:
  only 200 of 600 are sure to be honest holders, so a saved block whose key was retired would never come back. The state therefore keeps each
  chain's last 64 retired keys, and the largest bundle that it was ever allowed. Neither depends on a clock.
- Each restored block without a ruling is charged to its chain, at the holders' rate (`recovery/unruled.rs`). That holds however many peers name
  it, since a producer can give every holder a different block, and each then has an honest witness.

**The tests.** `sim/tests/durability/inventions.rs`, of which three failed before. In the validator's library:
`at_six_hundred_a_retired_key_is_believed_and_what_a_third_invent_is_not` and `a_chain_gets_no_more_room_through_repair_than_holders_would_give_it`.

**The cost.** The state has up to 2 kB more for each chain, so its roots changed. A lookup of a header under a key that the state does not know
asks everybody. A producer with liars can still use its chain's allowance twice more, once for its keys and once for retired ones, so disks need
that margin. The charges are kept in memory, so each restart grants another hour's worth, or a day's worth while the disk is not whole.

## The second reading

Broken by another road, and fixed. A new disk takes every ruling for new, and a block with a ruling is charged to nobody. So liars who had kept the network's history could have it
rebuild and store every final block since genesis, and, through clients' lookups, every proof. It now takes neither once the proof of that number is known to be over (bug 5). That leaves
them two days of blocks where one is owed, and old invalid or orphaned ones. `liars_cannot_fill_a_new_disk_with_final_blocks_whose_proofs_are_over` and
`a_liar_cannot_fill_a_new_disk_with_proofs_that_are_over` failed before.

By reading, neither retired keys nor a slow allowance make repair call a saved block unsaved: it stays in doubt, and "done" waits for at most a chunk's life. The charges that a restart forgets were left as they are.

**Who found it.** The review of commit 5a09828.
