# Bug 4040: two commands misled after a revival

**Fixed.** An outside tester of the operator's tools found it in version 4.

**How it showed.** After `join` had ended, `migrate withdraw` exited with 0 and said that the old validator could start again. And `change status --save`, which other commands advise, failed with the old genesis.

**The cause.** `withdraw` looked only at the epoch that the configuration names, which is then the successor. `change status` followed only closings that a running epoch reports.

**The fix.** `withdraw` refuses a revived epoch's validator that has not left it. `change status` looks for a revival when the epoch does not answer. Neither costs anything.

**Tests.** The cases `a_reviver_never_returns` and `join_after_a_full_disk`.
