# Bug 2801: Founders who came one by one wrote a file for each pair

**Fixed.** Each of 600 would have read 180,000 files (calculated).

**The cause.** A founder acked each dealing as it came, in a file of its own.

**The fix.** No log can be written before a quorum has come, so it holds its acks until then. Later ones go out in batches, a quarter of its time in the ceremony apart and at most a minute, and at once when the last has come. A large ceremony also lists the folder less often.

**The test** is `founders_who_come_one_by_one_write_few_acks_and_reveal_no_share`.
