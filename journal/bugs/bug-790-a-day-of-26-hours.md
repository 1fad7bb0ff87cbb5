# Bug 790: the doctor passed a disk that was too small

**Fixed.** It was found by reading the manual, which told operators to add an eighth to the doctor's figure.

**The cause.** The doctor counted 24 hours of chunks. But [a day of ticks has 25 to 26 hours](../decisions/storage/ticks-and-records.md), so a disk that only just passed
would refuse chunks at full load.

**The fix.** The doctor adds the eighth itself.

**The test.** `the_room_asked_for_lasts_until_chunks_are_deleted`.
