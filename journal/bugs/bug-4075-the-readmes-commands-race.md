# Bug 4075: the Ethereum manual's commands for a real network fail as written

**Fixed.** A tester who followed the documents as a new user found it, in 16 runs of 20. The node read the token before the gateway had written it.

**The fix.** The commands wait for the file. The node still refuses a missing one at once, since that is mostly a wrong name.

The tester's script, which plays the manual's lines with a gateway that starts late, passes. No test in CI plays them.
