---
summary: "A new disk said that nothing was missing while no other disk could be read."
---

# Bug 206: A new disk was "done" while no other disk could be read

**Fixed.**

**How it showed.** In the act `zeros`, all reads failed at four validators of four, and one then got a new, sound disk. It said `chunks_missing` 0 with none of 48 saved chunks, and still did 100 s after the others could read again.

**The cause.** The other three had written their unreadable chunks off, and then gave short lists and denials as whole disks do. When their chunks came back, nothing made the new disk ask again.
The fix of [bug 183](bug-183-done-while-the-disk-is-out.md) corrects only a validator's own count.

**The fix.** While its disk may be reading nothing at all, a validator gives no inventory and no "I lack it", to anybody. So nobody writes a chunk off in such an outage either.

**The test.** `a_new_disk_is_not_done_while_no_other_reads` in `sim/tests/durability/outages.rs` failed before.

**What it cost.** After any failed read, a validator is silent about what it lacks until the store's next look has read something. One whose disk never reads again counts among the silent third.

**Who found it.** The check of the promises, on real processes.
