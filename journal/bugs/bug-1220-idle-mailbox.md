# Bug 1220: A chain ends if its gateway loses its disk after an idle day

**Fixed.** The manual admitted it, and the list of known bugs at 17f47d9e named it. The case `idle_mailbox` then showed it on real processes.

**The cause.** Each block begins with its parent's mailbox. Validators had that only in the newest bundle, which expires. `/prepare` then gave 410 until somebody posted that bundle or restored `mail`.

**The options.**

| option | verdict |
|---|---|
| Keep the tip's chunks for good | It needs no route, but costs up to 10 MiB a chain, and coding them again at each change of validators. |
| Put the mailbox into the relay state | A new rule of the protocol, so no upgrade one by one. |
| Have the gateway hand it to the validators | A gateway that is lost within the day would never do it. |
| Each validator writes it down by itself | Chosen. A mailbox proves itself against the root in the relay state, so no rule changes. |

**The fix** is `node/src/api/idle_mailboxes.rs`.

1. Once a tip with mail has been idle for a 48th to a 24th of the retention, a validator asks a few peers for its mailbox, and otherwise rebuilds the bundle. The waits differ, so that few rebuild.
2. The file is named by the root, checked as often, and removed once the chain has a later final block.
3. `Client::mailbox` asks `/v1/mailboxes/{root}` when there is no bundle. It says "gone" only after it has asked everybody, and a quorum has denied it.
4. A start cannot tell a tip's age. It counts every mailbox in `chunks_missing`, and after 8 to 16 s fetches those whose chains have not moved.
5. A new epoch asks the last for the file, and then for the bundle.

**The tests.** `idle_mailbox` fails without the fix. `inherited_mailbox` replaces every disk, changes the validators twice, deletes the old epochs and damages a file. `upgrade` shows that upgraded validators take up a mailbox of version 2. `mail_outlives` expected the 410, and now deletes the validators' copies before that step.

**What it cost.** One file at each validator for each idle chain with mail: about 100 bytes for each peer of the chain, and 2.2 MB at most. One rebuilt bundle for each time that a chain falls idle, if the peers answer. No load test was run.

**Its limit.** Validators cannot get a mailbox whose bundle expired before they were upgraded. The chain's next block ends that.
