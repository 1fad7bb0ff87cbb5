# Bug 1828: In a later epoch, blocks behind a twin were called expired at once

**Fixed.** The test of the clients at 57e10ceb found it. A standby made the first of three queued bundles final under another id. The other two were then `expired`, and a post on them got 409.

**The cause.** The library claims nothing of such a block in a later epoch, and the gateway looked at its ancestors only if it was called orphaned.

**The fix.** It also looks for any block above the final tip of which nothing is claimed. They are now `dropped`, as in the first epoch. That costs one current look.

**The test** is the case `twins_in_a_later_epoch`, which failed before.
