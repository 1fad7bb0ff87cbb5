# Bug 1182: a damaged file in a backup lost the queue above it

**Fixed in part.** The test of the gateway's fixes at 55d2f5e1 found it.

**How it showed.** A backup from before a change of validators had one damaged block, which was final already. The 33 blocks above the tip were called `expired`.

**The cause.** A twin was recognised only by its parent's twin, so the gap hid all later ones.

**The fix.** A block is recognised by its bundle and its parent's head, unless its parent is known to have lost. That replaces the rule of [1171](bug-1171-a-late-restore.md), whose test now also leaves a block out. It costs nothing.

**What is left.** If the lost file is the tip's or a later one, nothing shows that its child belongs on the twin. The blocks above it end as `expired`. `a_queue_crosses_although_the_tips_own_file_is_lost` is expected to fail.
