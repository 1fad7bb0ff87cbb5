# Bug 147: After eight rescues, confirmed writes went into a damaged segment

**Fixed.**

**How it showed.** A reader of the code found it, and a test confirmed it. With a ninth bad header between two prunings, a power cut lost records that had been confirmed after the damage was known.

**The cause.** An opening finds nothing behind a bad header, so a store leaves a damaged open segment. While a disk reads nothing, every new segment looks damaged too, and so the fix of
[bug 130](bug-130-failed-reads.md) stopped after eight. It did not ask whether the disk was out. A stalled validator does not prune, so that could last.

**The fix.** After eight, the store stays in the segment only while the disk reads nothing: the last byte of the oldest and of the two newest segments. It tries that before each write, and every two seconds.
Once one reads, it begins a new segment and copies forward what the old one hides.

**The tests.** `however_often_the_open_segment_is_damaged_no_later_write_goes_into_it` and `a_damaged_segment_that_took_writes_in_an_outage_is_left_when_that_ends` in `store/rescue` fail without the fix.

**What it cost.** Up to three failed reads for each batch of writes during an outage. A disk that reads some places and not others begins a segment for each bad header that is found.

**What is left.** While a disk reads nothing, writes still go to the open segment, since no place is known to be better. The store is not whole then. If that segment also has a header that is bad for good,
and the power fails before they are copied, they count as damage and repair restores them.
