---
summary: "Chunks that a start could not read never got a held record, so replacing disks lost their blocks."
---

# Bug 810: A chunk that came back from an outage never got its record

**Fixed.** It lost two bundles in the promise check, which then got 404. They were stored and never included. The first release did not have it.

**How it showed.** Five of seven validators restarted on disks that read nothing, seconds after storing those blocks. The disks came back, and all said `chunks_missing` 0. Four disks were then replaced, two at a time.

**The causes.** A start looked only once for chunks without a record, and passed over those that were unread or damaged just then. So nobody voted for their records, or listed them for a new disk.
A validator also gave its list during the outage, and a list denies what it leaves out.

**The fix.** Damaged chunks are listed. When a chunk comes back, the validator looks again as after a start. It gives no list until then, nor while a segment's keys are unread.

**What it costs.** A sector that is bad for good in a segment's headers keeps that validator from giving lists for up to a day. If over a third have one, a new disk stays above 0 for as long.

**The tests** are the cases `revived` and `revived_late`, and `chunks_that_come_back_from_an_outage_are_listed_before_any_peer_gets_the_list`.
