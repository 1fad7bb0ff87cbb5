# Bug 2581: a chain that had borrowed never had a spare token at its backers

**Fixed.** It was never released, and was found by reading.

**The cause.** A backer's bucket runs on a time that each loan puts forward, and one question to it used the plain time. After about 36 borrowed blocks, a standby with its own key so never got a certificate of its own.
The two changes were written at the same time, and merged without a conflict.

**The test** is `a_loan_makes_room_for_its_own_blocks_and_no_more_bytes_than_an_hour_of_the_rate`.
