# Bug 1525: the inbox missed messages that were final

**Fixed.** The check of clients' records at a2351c27 found it.

**How it showed.** For up to 3 s after a sender's block was final, and after each restart or pause, the inbox gave too low a `waiting` and no `uncertain`.

**The cause.** It answered from what had been fetched so far, and that goes by one validator's hints.

**The fix,** in `gateway/src/mail/current.rs`. The inbox first reads each sender's tip with a proof, and waits up to 3 s until that is counted. A sender that is not is `uncertain`.
So is one whose letters fill its share, without the wait, or a flood from one sender would slow every read.

**The test** is the case `current_inbox`. **The cost** is a current read of each sender for each `/inbox`, and with `--senders all` of every chain. `/prepare` does not wait.

Its first form had [bug 1588](bug-1588-the-inbox-of-all.md).
