# Bug 1962: A proof counted as lost while the old validators had it

**Fixed.** A reader of the fix of bug 1501 suspected it.

**How it showed.** The old validators were down when an idle chain's proof fell due. All new ones had `chunks_missing` 0, and none had the proof.

**The cause.** It was given up once a quorum of peers lacked it too.

**The fix.** As for mailboxes, the old epoch must also deny it, or be past its time. The same holds for evidence.

**The test** is the case `heirlooms_of_a_silent_epoch`, which failed before.

**The cost.** If the old validators are switched off before the copy, the count stays above 0 for their 49 hours.

**Its limit.** After that time their silence counts as a denial, since a retired epoch is silent too. They are still asked, and do not retire without the copy.
