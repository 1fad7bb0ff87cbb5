# Bug 4049: one silent validator holds `submit --senders` up for over 60 s

**Open.** An outside tester who recorded clients' requests paused one of four validators. With messages in 1,200 of a sender's blocks the command took 64 s, against 2 s.

**The cause.** Letters are read in batches of 16, and nearly every batch asks the silent validator again and waits for its time limit.

**The fix,** which nobody has tried yet, is to overlap the batches, and to ask a validator that has timed out only as a second choice.

**The test** is the case `submit_passes_over_a_silent_validator`, which is expected to fail. The silent one was asked for 53 of 200 letters.
