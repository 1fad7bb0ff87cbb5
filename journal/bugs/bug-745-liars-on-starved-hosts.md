# Bug 745: On hosts that are short of CPU, stalling leaders cost more

**Open.** It was found by reading and by a model. `leaders_that_withhold_do_not_lengthen_it_on_a_starved_host_either`, in `policy/src/deadline.rs`, is expected to fail.

A starved validator lengthens its deadline at the second time-out, since [bug 560](bug-560-a-thousand-short-of-cpu.md). Stalling leaders then cost more: in the model,
ten honest views had a p99 of 42 s, against 26 s with no hurry at all.

We kept the rule. Among 1,000 starved validators it took the p99 until inclusion from 16 to 28 s down to 6 to 14 s. A starved validator cannot tell a stalled view from a slow one, so no tuning has only the gain.

**A second rule is gone.** A starved validator also waited 2 to 4 s for each backer's whole bundle, so two silent backers held a check for up to 8 s.
It [showed no gain](../measurements/full-load-fifth-round.md) in a further trial. `a_starved_checker_takes_the_whole_bundle_and_waits_no_longer_for_it` tests that.
