# Bug 134: A directory that held another validator's data was accepted

**Fixed.**

**How it showed.** A tester of the operator's tools found it on four real processes, by unpacking one validator's backup into another's directory. About half of the time that one started.
It then panicked at the other's votes, or said `chunks_missing` 0 while it held the other's chunks. After two such validators and one replaced disk, all eight final bundles were lost.

**The cause.** An empty file says by its name whose directory it is. There were now two, and the start looked only at the first that was listed.

**The fix.** It looks at all, and refuses to start if any is another's.

**The test.** `a_directory_with_two_validators_data_is_refused_to_both` in `node/src/data.rs` fails without the fix.

**What it cost.** Nothing.

## Only the chunks

A second tester got round that fix on real processes, by copying only a peer's folder of chunks. Nothing looked at a stored chunk's index, and again the final bundles were lost.

Now each start reads 64 chunks, spread evenly over the store, and refuses to go on if one is another validator's. `a_validator_does_not_start_on_a_peers_chunks` in `cli/tests/mixed_disks.rs` fails without that.
It costs those reads. A peer's single segment among more than 64 of one's own can still be missed.

At first the message advised emptying the directory. A third tester followed that at two validators of four, and so stopped the network. It now names the two folders to remove.
