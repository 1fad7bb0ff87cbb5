# Bug 126: A running validator went on writing relay blocks into files that had been replaced

**Fixed.**

**How it showed.** Two testers, of the core and of the operator's tools, each found it on four real processes. Under each running validator in turn, the file in `log-blocks` was replaced by a copy of itself,
or the whole directory was swapped for a copy that was three minutes old. All stayed ready. After a restart of all, nobody had the final relay blocks, and the network was dead.

**The cause** was two gaps in the fix of [bug 110](bug-110-removed-files.md). Only the stores of chunks, proofs and verdicts were told of a replaced file.
And a swapped directory was noticed only by the name of the record of votes, which changes about every 20 s.

**The fix,** in `node/src/replaced.rs`. All six segment stores are told, and copy their records out of the open file. The directory's own inode is compared too.
If it changes, the validator writes all that it holds into the new directory, its record of votes included, and then stops, since it has lost its lock.

**The tests.** `a_validator_writes_no_more_relay_blocks_to_a_file_that_is_replaced_under_it` and `a_validator_whose_folder_is_swapped_writes_its_record_there_and_stops`, in `cli/tests/watching.rs`, fail without the fix.

**What it cost.** The stop comes 3 s later. The copying gets a minute, and what is left after that must be repaired from peers.
