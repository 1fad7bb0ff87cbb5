# Bug 4044: readers of history deadlocked an archive, which stayed ready

**Fixed.** An outside tester of the limits found it in version 4: two readers of `history?bundles=true`, or one `follow --from`, hung every read of an archive, and `/readyz` passed.

**The cause** is that of [bug 2982](bug-2982-a-page-held-up-the-archive.md), whose fix had already ended this deadlock. A page began reads of proofs, and stopped polling them while it waited for bundles. Those reads kept their turns.

That fix protected only the archive's turns. The same unpolled reads also kept turns at the gateway's shared questions to validators, and so did [streams of events](bug-4320-a-stalled-stream-keeps-a-turn.md). Nothing had a deadline.

**The fix.**

- A page polls its proofs all the time, up to its limit in bytes. Its first bundle may take a minute, and then it gets 503.
- A read of the archive may take 10 s. The reader is then left to the validators, and gets 503 in place of their denial.
- Each call to the archive's disk is watched. While one has taken over 10 s, `/readyz` fails and says so.
- A follower waits for its source's first pass for a twelfth of the retention at most, and then asks the validators too.

We read every other buffered stream of the gateway, the client and the validator's routes. Each is polled until it is dropped.

**The cost.** A page whose bundles are slow may read proofs that it does not send, up to 255.

**The tests** are `pages_keep_no_turn_while_they_wait_for_bundles` and `a_page_whose_first_bundle_never_comes_gets_503`, on a paused clock, and `an_archive_that_hangs_is_not_ready_and_holds_no_reader`.
