# Bug 4048: a restarted sender's next block waits for all its untaken messages to be fetched

**Open.** An outside tester of the limits found it: 74 s behind 5,000 small messages, 100 ms from the validators.

**The cause.** A message counts as the largest until its size is known, and sizes are only in memory. The library fetches them from validators, although the gateway has them in `mail/out`. The mailbox's ledger does not spare that, since it lacks what an earlier release has sent.

**The fix,** which nobody has tried yet, is to weigh them from the gateway's own files.

**The test** is the case `restarted_sender_reads_no_backlog`, which is expected to fail. It counted 213 fetches behind 200 messages.
