# Bug 63: one flipped bit on a gateway's disk gave a false final tip

**Fixed.**

**How it showed.** A tester of the clients flipped one bit in the gateway's file `final`, and restarted it. It gave a final tip that did not exist, or ended every valid post as orphaned or refused. A restart did not help.

**Cause.** The file was plain JSON, and the gateway prefers its own final tip to the network's unless that is higher. The records of deaths had no checksum either, nor had the version of the terms beside a queued block.

**Fix.** Every such file ends in a checksum. A damaged tip or death is ignored with a warning, since the network can give the tip again and a lost death claims nothing. A damaged queued block stops the start, as before.

**Test.** `no_flipped_bit_is_believed` in `gateway/src/disk/tests.rs` flips a bit in each byte of each kind of file, and fails without the fix. The tester's three cases hold on real processes.

**Cost.** One more hash of each bundle when it is written or read. The directory's format is now version 2, and older directories are refused.
