---
summary: "A gateway on an old disk passed over the doubt about a saved sibling of a queued block."
---

# Bug 213: A gateway passed over the doubt about a sibling of a queued block

**Fixed.** It is a hole in the last fix of [bug 13](bug-13-gateway-lost-disk.md).

**How it showed.** A backup was taken while an invalid block was queued. That block was refused, its replacement was saved, the producer's key was changed, and the backup was restored.
With one liar and one slow holder, only one of the first three lists named the replacement. The gateway ended the invalid block, and signed a sibling of the saved one.

**The cause.** A doubt held a start up only if it was about a block above the queue, or about a queued block itself. But any queued block may end, and free its place.

**The fix.** A doubt counts from the lowest queued number on.

**The test.** `the_doubt_about_a_retired_keys_sibling_counts_although_the_queued_block_is_widely_held` in `gateway/tests/gateway/rivals.rs` failed before.

**What it cost.** A liar can make a start wait for more lists with a header at a queued number, as it already could with one above the queue.

**Who found it.** A tester of the clients, on real processes.
