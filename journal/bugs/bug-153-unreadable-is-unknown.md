# Bug 153: A saved block was called unknown while the disks could not read it

**Fixed.**

**How it showed.** Two runs with random faults on real processes had given `no-record` for young saved blocks. They were never traced, so it is not known that this was their cause.
A developer read the paths that give that answer, and wrote a test. All reads failed at four validators for two minutes. After about 50 s, a block that was saved and not included was `unknown-block`, and so was its bundle.
In an older network that answer is `no-record`. No byte was harmed, and the bundle was served again afterwards.

**The cause.** Each validator took its chunk for lost, and its repair heard from the others that they lacked theirs too. So it wrote the chunk off, which is right, since nothing could be rebuilt.
But the disk then counted as intact again, and denied the block to clients.

**The fix,** in `validator/src/availability/serving.rs`. The store goes on trying to read what was written off ([bug 130](bug-130-failed-reads.md)). While it does, the validator does not deny that block to a client.
While a whole stretch of a file is unread, it denies none, since any chunk could be in it. Repairs get the same answers as before, so they still end.

**The test.** `a_saved_block_is_not_denied_while_no_disk_can_read_it`, in `sim/durability`, fails without the fix.

**What it cost.** A block whose chunks are bad for good gets "try again" until they would have expired. A validator with an unreadable stretch gives clients no denials for up to a retention time, as if it were down.

**The other paths,** by reading. A validator that is starting or fenced denies nothing, nor does a wiped one until its repair has ended. An old disk that nobody has noticed does, as [bug 67](bug-67-an-unnoticed-old-disk.md) says.
But an answer takes so many denials that fewer than `data_chunks` other validators are left. So that block is truly lost, which takes over a third of liars and lost disks together, and waiting for a repair would not change it.
