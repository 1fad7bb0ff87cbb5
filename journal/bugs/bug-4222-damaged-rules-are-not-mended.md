# Bug 4222: a running archive never mended damaged rules, and so lost them

**Fixed.** An outside tester of the clients found it. A bit flipped in the file of the rules in force. Readers got 409, nothing was logged, and after the next upgrade no validator had those rules.

**The cause.** A module that had been kept once was never looked at again in that run.

**The fix.** Each module's file is read again when a reader misses it, twelve times in each retention, and when it leaves the schedule. Validators forget it at that moment, so until then the gateway holds it in memory, and mends the file from there.

**The cost** is the memory for the scheduled modules, and a read of every module each two hours.

**The test** is the case `rules_go_by_their_hash`, which damages each file just before the upgrade.
