# Bug 1025: One hung worker stopped a gateway without end

**Fixed.** The test of verdicts and capacity at 17f47d9e stopped a gateway's worker with SIGSTOP. No post was answered after that.

**The cause.** Only native code and compiling had a limit by the clock. An interpreting worker was awaited for ever.

**The fix.** Any worker whose CPU clock stands still through 15 s of listening is given up, as if it had died. That is no verdict. Only Linux gives us that clock.

**The cost.** A worker that gets no core for 15 s loses its run, which must begin again.

**The test** is `an_interpreting_worker_that_hangs_is_given_up` in `crates/cli/tests/workers`.
