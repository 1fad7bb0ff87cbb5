# Bug 2074: A restored archive gives 410 for blocks that it later serves

**Open.** The test of the fixes at 231d2201 found it. Nothing is lost. The archive must lie in the data directory.

A block whose proof is damaged in the backup gets 410 for some seconds, until the filler has marked it. To mark it at once would keep a proof that validators still have from being fetched.
A block whose file in the backup cannot be read gets 410 until a start has read it. Only the outbox heeds an unfinished restore. No fix has been tried.

The case `bundle_of_an_unfinished_restore` shows the second, and is expected to fail.
