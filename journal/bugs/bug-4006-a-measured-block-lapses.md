# Bug 4006: a sound block lapses, because its gateway measured too short a time

**Fixed.** An outside tester who recorded clients' requests had five of seven validators interpret the rules on one core. A saved block lapsed, and its post ended as `orphaned` with its descendants.

**The cause.** The gateway signed a block again with all the time only if backers declined it. Here its backers were fast, and its checkers slow.

**The fix.** A lapse of a block whose time the gateway has measured counts as a decline. The post goes on under a new id, once the trial has ended.

**It costs** a block that is too slow even for all its time a second try. A block with a stated time still lapses for good ([1601](bug-1601-a-valid-block-lapses.md)), and so does one that a gateway has taken up from the validators, since it cannot tell who chose that time.

**The test** is `a_block_that_lapses_with_a_measured_time_gets_all_the_time`.
