# Bug 1965: A validator far behind read and dropped one relay block without end

**Fixed.** It showed once `a_large_snapshot_arrives_over_a_thin_link` had its relay blocks of 20 ms again. The milder pace had hidden it.

**How it showed.** 1,025 relay blocks into the fetch of a snapshot, simulated time stood still. By reading, a real validator would go on, with one core spinning.

**The cause.** The tree keeps 1,024 blocks, and gave up the oldest. The newest needed that ancestor, the disk gave it back at once, and it was given up again.

**The fix.** A needed block that had no room is not fetched again until the tip moves. Those near the tip are never given up, so it costs nothing.

**The tests** are that one, and `an_ancestor_that_had_no_room_is_not_fetched_again_until_the_tip_moves`.
