# Bug 1004: The repair of an archive overwrote sound blocks

**Fixed.**

**How it showed.** The test of the clients at 17f47d9e found it. Two archives each had one damaged block. Copying one over the other, as the manual said, destroyed the last sound copy of a block.

**The cause.** `cp` overwrites files of the same name, and the gateway verified them only afterwards.

**The fix.** The other archive is put at `import` in this one. `gateway/src/archive/mend.rs` takes each bundle and proof that verifies, and never writes there. Blocks that were given up are then tried again. `cp -n` was not chosen, since it keeps damage that nobody has found yet.

**The test.** `an_import_mends_damage_and_brings_none`, in `gateway/tests/gateway/archives.rs`.

**What it cost.** The procedure has changed. The import is repeated at each start until the operator removes the folder.

**Its limits.** No program can undo a `cp` over the archive, so the old procedure still loses that block.
