# Bug 4541: a standby drops a block of which nothing was stated

**Fixed.** A tester of the queue's fixes found it.

**How it showed.** After a failover, a team repeated a stored block that reads the time, and posted a child. Both got 200. The block grew too old, and both were dropped for a head that nobody had stated. Their bundles were kept.

**The cause.** Since [4421](bug-4421-a-standby-changes-a-stated-head.md), a block that is taken up counts as having its head stated, and a repeat never clears that.

**The fix.** The log tells a guessed head from a stated one. The team's own post without `head` ends the guess, since a repeat is the same request as the first. A `/prepare` does not, as it cannot state a head.

**What we did not do.** The envelope cannot say whether a head is stated, since that happens only in the post. Without any repeat the guess stays, and such a block is still dropped with its bundle kept: else it could become final with another head than its team has stated.

**It costs** one more record for each block with an envelope that is taken up, and that repeat one sync.

**The tests** are `only_its_teams_post_without_a_head_frees_the_head_of_a_block_that_is_taken_up`, and the case `a_standby_keeps_what_states_nothing`.
