# Bug 1164: The repeat of an import got 200 while nothing was on disk

**Fixed.** The test of the clients at d3265877 found it.

**How it showed.** An import hung on a full disk, and its repeat got 200. After a restart the letter was gone.

**The cause.** A letter goes into its pile before it is written, so that no block waits for the disk. The repeat found nothing new to write. An import of a letter that was just being fetched did the same.

**The options.** A 503 during a disk fault misses a write that is only slow. One lock for all writes would make the senders wait for each other. Neither was built.

**The fix.** Each sender has a list of unwritten letters, and an import answers once that is written. It gets 503 if the count of messages cannot be written.

**The test** is the case `repeated_import`, which fails without the fix.

**What it cost.** The repeat waits for the disk, as the first try does.
