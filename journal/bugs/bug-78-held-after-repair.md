# Bug 78: after a wipe and a restart, the list of held blocks might omit a saved one

**Fixed.** The last changes for [bug 13](bug-13-gateway-lost-disk.md) had cured it, so nothing was changed here.

**How it showed.** By reading, to the tester of the operator's procedures. Repair restores the newest blocks first, so the oldest are the last on the disk. A restarted validator read back only the last chunks
that it had written, and `/v1/chains/{name}/held` then listed only old blocks.

**Why it no longer happens.** A restarted validator reads every chunk of a block that is not final. When a chain's 64 places are full, headers whose numbers are final make room first. A disk that is not whole gives no list.
To push a saved block out, its own chain must have 64 other blocks at numbers that are not final, which is four windows.

**The test.** `its_own_chains_restored_blocks_hide_no_saved_block_from_a_restarted_validator`, in `validator/src/held/tests.rs`, is this very case. It fails if final numbers do not make room first.
