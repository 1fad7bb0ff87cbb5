# Bug 1857: A chain that was registered after a change waits for the old validators

**Open.** The test of the gateway's fixes at 620eebe3 found it. With two of four old validators off, its gateway took no post.

**The cause.** [The fix of 1627](bug-1627-a-slow-earlier-epoch.md) does not know in which epoch a chain began. One without blocks may have had its first stored before the change.

No proof or answer gives that epoch. The new validators could say it, which was not tried. The fix of 1627 stays, since that bug lost a block.

**The test** is the case `new_chain_old_silence`, which is expected to fail.
