---
summary: "A restart during an outage of reads brought `chunks_missing` to 0."
---

# Bug 214: A restart during an outage of reads undid the fixes of bugs 183 and 206

**Fixed.** It broke P60.

**How it showed.** A tester who attacked those fixes found it on real processes. Reads of chunks failed at four validators of four, and each was restarted once.
Five seconds later all said that `chunks_missing` was 0, and gave out empty inventories, while every saved bundle was 503.

**The cause.** A store suspected an outage only when it lost a key or an examination got stuck. An opening that can read nothing knows no key, so neither happened.
The start did not wait either, since its own probe is in another folder.

**The fix.** An opening that could not read a segment, or the end of one, counts as a failed read. The store's usual probe then tells an outage from a bad sector.

A validator also gives no list of held blocks in that state. An empty one had let a gateway with a new disk sign a sibling of a saved block (P53). The case `unread_list` of `testing/promises` shows that, and CI plays it.

**The tests.** `an_outage_outlasts_a_restart`, in `store/outages`, failed before. `nor_does_a_bad_sector_pass_for_an_outage_after_a_restart` guards against a count that never ends.

**What it cost.** While a stretch is bad for good, the validator denies nothing and gives no inventory for about two seconds after each start. The store may also write one record without a value, to have something to read.

**Its limit.** The probe believes the page cache ([bug 215](bug-215-the-probe-reads-the-cache.md)).
