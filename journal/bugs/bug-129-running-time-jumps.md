---
summary: "After two losses of files the running time jumped ahead, and young proofs were deleted."
---

# Bug 129: After two losses of files the running time jumped ahead

**Fixed.**

**How it showed.** A tester of the core found it on four real processes, with no liar and one fault at a time. A validator lost its three stores but not their bounds, or could not read them during one start.
It was repaired, and later lost one segment of chunks. It then said 410 of blocks that were seconds old, and deleted their proofs.

**The cause.** A start took the running time from the latest deadline in any store. The first loss set it back to zero, but the bounds kept the latest extension, in the old running time. After the second loss the
store gave that deadline to its chunks, as it must. The next start took it for the present, so the running time jumped by the disk's whole former age. Chunks from a backup that was older than a wipe did the same.

**The fix.** The running time goes on from the last saving of the milestones, whose ages it measures. No other deadline can move it. Without that record it goes by the rest of the archive. Only beside an empty archive,
where a jump ages nothing, do the other stores count, and now their bounds too. Milestones are saved in every period. In a stall they are saved as chunks come, so that a restart does not forget the stall.

**The tests.** The first two in `sim/tests/durability/running_time.rs` fail without the fix. The third fails if milestones are not saved in a stall.

**What it cost.** A restart loses up to a period of running time, or an eighth of an hour in a stall. Chunks that are put back from before a wipe keep their far deadlines, and beside an archive from an old backup all chunks
stay longer by that backup's age. Both only take space, as in [bug 85](bug-85-kept-too-long.md).

**What was not enough.** Counting the bounds at every start cures the tester's case, but still jumps when old files come back beside young milestones.

## Through the archive's own bounds

A second tester broke the fix on real processes, and again got 410 for bundles that were seconds old. The archive's bounds had outlasted its records, and at the next hole they gave the record of the milestones a deadline in the old running time.
The running time is now in that record's value, which changes its format. Beside an empty archive, the archive's bounds count like the others'. `a_deadline_that_damage_made_up_is_not_taken_for_the_present` in `validator/src/start.rs` has both.

[Bug 146](bug-146-deadlines-of-another-clock.md) later replaced the rules for a start without milestones. No deadline tells the running time any more.
