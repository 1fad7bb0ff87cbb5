# Bug 4542: an archive calls the first id of a final block unknown

**Open, and not tried.** A tester of the queue's fixes found it, too late for a fix.

**How it showed.** 560 blocks after a block had been prepared again, the id that came with its 200 got 404 `unknown-block`. After a restart, the repeat of its child's post got `unknown-parent`.

**The cause.** Only the core links the first id to the final one, for 512 numbers.

**To try.** Archive that link.

The case `an_archive_knows_a_first_id` is expected to fail.
