# Bug 115: a validator on a slow link could fetch snapshots for ever

**Fixed.**

**How it showed.** A tester suspected it from reading. In a test, each snapshot then took 270 heights to come, and the validator asked for the next as soon as it had one.
A first version of the test passed, because a validator keeps up to 1,024 blocks that it hears meanwhile. It must miss one of them, as it will if the snapshot fills its link.

**The cause.** A validator that was over 256 heights behind always chose a snapshot, even if the last had left it that far behind. At the usual pace that is 26 s.

**The fix.** It notes how many heights passed while the last snapshot came. Until it has caught up, it takes another only if it is behind by twice that number, and 256 more.
Otherwise it fetches the blocks, which peers keep for an hour. If they fail to come, snapshots get their turn as before.

**The test.** `it_catches_up_although_a_snapshot_takes_longer_than_256_heights` in `consensus/catching_up` failed before.

**The cost.** A liar that sends an old snapshot slowly can make it fetch twice as many more blocks as passed meanwhile.

**A related limit, from reading only.** A peer holds one snapshot, and replaces it after a minute if anybody asks anew. So a liar could spoil every fetch that takes longer, as the largest state would on a link under 9 Mbit/s.
If a piece takes over 2 s, it could do so after 10 s. That was [bug 152](bug-152-replaced-snapshots.md).
