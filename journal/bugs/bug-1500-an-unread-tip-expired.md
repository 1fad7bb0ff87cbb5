# Bug 1500: An outage of reads deleted an idle tip's proof

**Fixed.** The test of the core protocol at a2351c27 found it on real processes.

**How it showed.** Reads failed for 13 s at all four validators, just as the horizon passed an idle chain's tip. No byte was harmed, but the proof was gone from every disk, and `chunks_missing` stayed at 1.

**The cause.** Pruning first extends the tips' records. It found them in the index, which leaves out a record whose read has failed.

**The fix.** It works each tip's key out from the state. The store could already extend an unread record by its key.

**The same mistake elsewhere.** An extension did nothing for a record in a stretch that the opening could not read, so that stretch expired by its first deadline. That held for chunks too. Now an extension of an unknown key extends every such stretch.
The idle mailboxes are removed by the state alone, and were not affected.

**The tests** are `it_outlasts_an_outage_of_reads_in_which_the_horizon_passes_it` in the simulator, and `a_record_that_the_opening_could_not_read_can_be_kept_for_longer` in `store/outages`.

**The cost.** A stretch on a sector that is bad for good is more often held for [the whole day](bug-130-failed-reads.md).
