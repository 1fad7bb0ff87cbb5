# Bug 318: a log that nobody read froze the validator

**Fixed.** With blocks logged into a pipe that nobody read, `/healthz` hung after 50 blocks, and SIGTERM did nothing.

**The cause.** Each line was written on the thread that logged it. So were a panic's report and a command's last error, each before the process would end.

**The fix,** in `node/src/logs.rs`. One thread writes all three, from a queue of 1 MiB. Lines beyond that are dropped, and a later line gives their number. An exit waits up to 2 s for the queue.

**What was not chosen.** `tracing-appender` flushes only by dropping a guard, which a panic hook and a watchdog cannot both own. A non-blocking standard error would also change for every process that shares it.

**The cost.** `kill -9` can lose the last lines.

**The test.** `validators_whose_logs_nobody_reads_vote_fail_and_stop`.
