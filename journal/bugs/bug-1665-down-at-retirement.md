# Bug 1665: A validator that was down at retirement never ended

**Fixed in part.** It was known from reading, and the case `down_at_retirement` then showed it on real processes.

**The cause.** A closed epoch's validator learnt from its own relay chain that its time was over. Once the others had ended, that chain had no quorum.

**The fix.** If its relay chain has stood still for an hour, it asks the next epoch. It ends once a quorum there has its copies, and a third and one say that the old epoch's data has had its life. They go by their own attested time.

**The cost.** Its file `retired.HASH.json` can lack the last proofs, which the next epoch has.

A validator that never saw the closing does not know whom to ask. The next epoch [brings it a discharge](bug-1546-an-old-epoch-cannot-call.md). The case `down_since_before_the_closing` failed before.

**Its limit.** Once the next epoch has retired too, nobody knows its URL, and it knows nobody's. Its operator must then stop it. The case `down_for_two_epochs` is expected to fail.

**[A try](../../experiments/doubts-and-outages/passed-on-discharge.patch) that was not kept.** The third epoch's validators fetched the second's waivers and the first's URLs while the second still ran, and went on posting that discharge. In 40 lines, with no new route, `down_for_two_epochs` held.
It failed again once they had restarted one by one, and it only moves the limit to three epochs. A whole fix needs a file, a route to hand it on, and calls to every former validator's URL for good, although those pass to strangers. That is worse than a process to stop by hand.

**Not built.** The third epoch's own waivers would need no such file. But they speak only of the second's retention, and the first's may be longer, so they could delete data that is still owed.
