# Bug 1873: a short trial got its seat beside a long one, but almost no worker

**Fixed.** The test of the fix of [bug 1629](bug-1629-trials-wait-for-each-other.md) found it. With one worker, a trial of 2 s had not ended after 130 s beside an endless one.

**The cause.** Each slice went to the run that had overrun its declared time least. One had declared 4,000 ms and the other 20, so they shared 200 to 1.

**The fix.** Trials take slices in turn. To put the short one first would let a stream of short trials starve a long one.

**The cost.** A long trial runs at half its speed while it shares a worker. **The test** is `trials_share_a_worker_evenly_whatever_they_have_declared`.
