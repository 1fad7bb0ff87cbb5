# Bug 45: with too little CPU, accepted blocks wait for minutes

**Open.** No fix has been tried.

**How it shows.** At 5a09828 `second-crash` recovered in 12.5 s against its 10, and `six-hundred-overloaded` took 37.3 s from acceptance against 30. Beside other work, accepted blocks waited 167 s, since checks run at a low priority.

**The test.** `accepted_blocks_end_in_time_with_too_little_cpu` in `sim/late_scenarios` gives 31 validators one and a half cores, and is expected to fail. Accepted blocks wait over 140 s there. `second-crash` is shown only by its drill.

**Who found it.** The review of commit 5a09828.
