# Bug 641: a producer and one liar could keep a new disk from being done for hours

**Fixed.** It lost nothing, and no release had it.

**The cause.** Since [bug 521](bug-521-no-record-while-a-holder-is-paused.md), a new disk restores or disproves every chunk without a record that a quorum's lists name.
A liar can give each holder 4,096 chunks that nobody else has. Each took a question to all validators, which among 600 makes over four hours, by argument.

**The fix.** A list denies every block that it leaves out, and it is made after the old votes have lapsed. So a block that more than n − `data_chunks` lists leave out is disproved without a question.
Junk that survives this has so many holders that the lists have room for only about 12,000 such blocks, and they can be rebuilt.

**Not chosen.** Shorter lists would let less junk push a saved block out of them. More tries at a time would cost every peer as many more lookups.

**What remains.** If a third are silent, even one honest holder keeps a block from being disproved, as in [bug 90](bug-90-doubt-for-a-day.md).

**The test.** In `lists_disprove_what_few_hold_and_never_a_block_that_may_be_saved`, 97 of 100 peers have full lists. Only the one block that may be saved is tried.
