# Bug 1222: A crossing deleted a final block whose letters were only in memory

**Fixed.** It was suspected by reading, after the fix of bug 1002.

**How it showed.** A gateway could not write into `mail/out`, followed a change of validators, and was killed. No file of its folder then had the message of its final block. Once the bundle expired, nobody had it.

**The cause.** A final block leaves the ledger at once, and its file stays in the queue until its letters are written. A crossing took only the ledger's blocks along, and removed all files.

**The fix.** The crossing first puts the envelope of each such file into `mail/unproven`, as [bug 1002](bug-1002-queued-mail.md) does for an expired block. The tip's mailbox then proves its messages. Nothing else was tried.

**The test** is the case `crossing_mail`.

**What it cost.** One synced file for each such block. A crossing waits while that cannot be written.
