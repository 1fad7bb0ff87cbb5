# Bug 1280: `chain limits` called a good order incomplete

**Fixed.** The test of verdicts and capacity at 17f47d9e suspected it by reading. After a chain had been slowed, the command exited with 1, and advised a `--from` that can drop queued blocks.

**The cause.** It worked out the window from the present interval, and the relay chain goes by the shortest ever. The proven terms do not have that.

**The fix.** The command goes by the start that its order has added to the schedule, if that is later. It costs nothing.

**The test** is the end of `limits_are_said_to_start_only_where_they_do`.
