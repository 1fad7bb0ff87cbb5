# Bug 1176: restoring a backup overwrote a sound queued block

**Fixed.** The test of the operator's tools at d3265877 found it.

**How it showed.** A backup with one flipped bit was copied over a gateway's folder, as the manual said. The only sound copy of a block that had got 200 was gone.

**The cause.** A plain copy replaces files of the same name. It is [1004](bug-1004-a-merge-destroyed-blocks.md) for the queue.

**The fix.** The gateway merges a backup itself, from `import`. It takes files that it lacks, and sound ones in place of damaged ones. It leaves out damaged blocks, and refuses another chain's or network's backup. Nothing can keep a plain copy from overwriting, so the manual no longer offers one.

**The test.** `a_backup_adds_what_is_lacking_and_replaces_nothing_sound`. It calls the new code, so it could not run before.

**The cost.** The procedure has changed.
