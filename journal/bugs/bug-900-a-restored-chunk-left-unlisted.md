---
summary: "A new disk could restore a listed chunk and leave it out of its own list."
---

# Bug 900: A new disk could leave a restored chunk out of its own list

**Fixed.** It was found by reading, and no release had it.

**The cause.** A new disk restores the unrecorded chunks that its peers list, and adds each to its own list when the write reports. But the index shows a chunk a moment before that.
If a tick fell between the two for the last chunk, the lists ended, and the report found nobody waiting for it.

Until its next restart, that validator then cast no vote for the block's record, and its list denied the block. Replacing further disks could so lose a block that was stored and never included.

**The fix.** Repair keeps waiting for the report of a chunk that has been written.

**The test** is `a_listed_chunk_is_listed_here_too_even_if_the_lists_end_while_it_is_written`.
