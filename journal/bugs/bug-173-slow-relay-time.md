# Bug 173: Relay time that was ahead of the clocks ran so slowly that every chain fell behind

**Fixed.**

**How it showed.** A tester of the core found it on four real processes with a round trip of 200 ms. All started once with clocks an hour ahead, which were then corrected.
Relay time ran at 0.26 of real time. Six chains that posted at their registered rate fell behind by half a second each second, and passed the 60 s after three minutes.

**The cause.** While relay time was ahead of its clock, a leader added only the time that it had waited in its own view, and not the time that the votes had taken.
A chain's allowance fills at twice its rate in relay time, so below half speed it is less than the rate.

**The fix,** in `consensus/src/import/answer.rs`. The leader now goes by the last four final blocks and the time since each came, which is what voters already accept. A step is still at most a heartbeat.

**The test.** `a_busy_log_that_is_ahead_of_the_clocks_keeps_most_of_its_speed_on_slow_links` in `consensus/clocks` had a speed of 0.32 without the fix. With it, its three networks have 0.68 to 0.74.
The tester's case then ran at 0.7 to 0.8, and no block waited more than a few seconds.

**What it cost.** On slow links the clocks take about three times as long to catch up, which is some four hours for one hour. No format has changed.

It now goes by five blocks. In a hurry, blocks come sooner, and four gave a speed of 0.665 in that test.

**Its limit.** If successful views come more than two heartbeats apart for minutes, relay time is still under half speed. A longer step would make voters who have just started miss the view's deadline.
