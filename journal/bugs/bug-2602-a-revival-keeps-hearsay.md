# Bug 2602: a revival keeps an offence that retired keys forged

**Fixed.** [A review](../reviews/review-of-halts-anchors-and-revivals.md) found it by reading.

**The cause.** An earlier epoch's offence was taken from the shared folder as if it proved itself. A retired quorum can rule any block invalid, and so make offenders of its honest approvers.

**The fix.** A validator keeps one only if its own disk has it, or the reports of a third and one name it. That is the rule by which a new epoch copies them.
A comparison with the disabled would have dropped the evidence against leavers and the pardoned. If fewer than a third and one of the disks are left, only those keep it.

**The test** is `an_earlier_epochs_offence_is_kept_only_from_a_disk_that_it_can_trust`. No process has played a forgery.
