# Bug 3: A block whose saving an outage interrupted was lost five hours after it was saved

**Fixed.**

**How it showed.** Four of seven validators voted for a block, and the fifth voted after an outage of 20 hours. Six hours later the block was lost.

**The cause.** An availability vote names only a period, and a period does not end while the relay chain stands still. So old votes completed a new certificate, while their chunks kept the deadline of their write.

**The fix.** A chunk's day now counts from the moment at which its holder saw the last period end in which its vote could be used. `Ages::horizon_ms` asks which votes were settled one retention time ago, in
running time ([bug 1](bug-01-clocks-ahead-at-a-start.md)), and prunes only their chunks. It takes no write for a chunk, and the milestones that it rests on survive a restart. Losing them only delays pruning.

**Tests.** In `sim/durability`: `a_block_whose_saving_an_outage_interrupted_lasts_a_day_from_its_end`, `so_does_one_whose_backers_kept_the_votes_from_before_the_outage`, and
`votes_from_before_a_stall_keep_their_chunks_whatever_relay_time_says`, which adds a relay time that is a year ahead, and power cuts during and after the stall.

**What it cost.** After a stall, the chunks of the hour before it stay as much longer.

**What was not taken.** A first fix ended three periods whenever relay time stepped by half an hour. Relay time makes no such step while it is ahead of the clocks, or while hostile leaders hold it back.

**What a certificate says.** Its day counts from its period, and the relay chain includes none that is older than the last. A client does not know the period, so a lying backer can show it an old certificate again.
That one is never included, and a delivery then hands the block in anew, which gives it a new day.

## The second reading

**What broke.** A client now refuses an old certificate, but takes one for up to half an hour after its periods, so as not to ask for every block. The chunks went 24 hours after those periods. A lying backer that asked for
the votes an hour after the chunks were written, and kept the certificate back, so left a saved block about 23½ hours. The day now begins after a grace of 40 minutes.
`a_certificate_that_is_shown_half_an_hour_late_still_has_a_day` failed before. It costs 3% more disk: a chunk stays for up to 26¼ hours.

**Two tests were changed for it.** `a_validator_that_restarts_in_every_period_still_prunes` and `a_block_that_was_only_saved_is_gone_once_its_last_holder_has_pruned` stalled the relay chain for the first two of their
26 hours, after which the chunk is now owed for longer. They stall it for one. The limit of 26 hours, the seeds and all that they assert are the same.

**Who found it.** The review of commit 5a09828.
