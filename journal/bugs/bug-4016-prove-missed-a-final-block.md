# Bug 4016: `migrate prove` missed a block that the gateway had called final

**Fixed.** With the validators' data lost too, a revival would have lost that block.

An outside reviewer of the design found it. Three blocks were posted with `wait=final`, and the gateway and the validators were killed. `lattice migrate prove` then handed in block 2, in three runs of three.

**The cause.** The command tried each file as JSON and as a letter. The gateway's log is neither. So it found only the copies `final-proof` and `quick-proof`, which are written once a second. The one case that tested it restarted the gateway first, and that wrote the copies.

**The fix.** It reads the log's records too, with the gateway's own reader.
The reviewer also suspected that one unreadable file ended the command with nothing handed in, and it did. Such a file or folder, or a damaged record, is now named as `SKIPPED`, and the other proofs count.

**The cost** is a second read of each small file in `log`.

**The test** is `prove_reads_a_gateways_log_and_skips_and_names_what_it_cannot_read`. Its folder is one that dbfcd1be's gateway left when it was killed: the log has a quick proof of block 17, and the copy has block 16. The case `recorded_4_is_revived` runs the command.
