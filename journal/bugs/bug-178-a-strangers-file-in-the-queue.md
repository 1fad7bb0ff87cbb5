# Bug 178: A foreign file in a gateway's queue stopped it, and its advice deleted the queue

**Fixed.**

**How it showed.** A tester of the clients put a `.DS_Store` into a stopped gateway's `queue`. The start called it a damaged block, and said to delete it and the later ones. It sorts first, so that was every block, and one that had got 200 was lost.

**The cause.** Every name without an extension counted as a block's. [Bug 140](bug-140-stray-files.md) had cured this only for validators.

**The fix,** in `gateway/src/disk.rs`. Only a number and an id make a block's name, and other files are passed over.

**The test.** `a_strangers_file_in_the_queue_is_no_block` fails without the fix.

**What it cost.** Nothing.
