# Bug 134: A directory that held another validator's data was accepted

**Fixed.**

**How it showed.** A tester of the operator's tools found it on four real processes, by unpacking one validator's backup into another's directory. About half of the time that one started.
It then panicked at the other's votes, or said `chunks_missing` 0 while it held the other's chunks. After two such validators and one replaced disk, all eight final bundles were lost.

**The cause.** An empty file says by its name whose directory it is. There were now two, and the start looked only at the first that was listed.

**The fix.** It looks at all, and refuses to start if any is another's.

**The test.** `a_directory_with_two_validators_data_is_refused_to_both` in `node/src/data.rs` fails without the fix.

**What it cost.** Nothing.

**A lead, from reading.** Nothing looks at a stored chunk's index. So the same harm would follow if only the folder `chunks` were copied from a peer, without that file.
