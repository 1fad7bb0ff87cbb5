# Bug 745: On hosts that are short of CPU, liars can use the longer waits

**Open.** It was found by reading and by a model, and has no test.

Two rules came with [bug 560](bug-560-a-thousand-short-of-cpu.md). A starved validator lengthens its deadline at the second time-out, so stalling leaders then cost more: in the model,
ten honest views had a p99 of 42 s, against 26 s with no hurry at all. It also waits 2 to 4 s for each backer's whole bundle, so two silent backers hold a check for up to 8 s.
The second rule has shown no gain. Take it out, unless it gains together with `experiments/spare-depots`.
