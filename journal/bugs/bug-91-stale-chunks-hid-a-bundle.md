# Bug 91: a saved block was served by nobody once all had lost their archives

**Fixed.** It came from the first fix of [bug 53](bug-53-skipped-ruling.md#a-tester-broke-the-fix-the-ruling-has-had-its-life).

**How it showed.** The ruling on some invalid block had had its life. Another block was saved and never included. Each validator in turn lost `archive/`, and was whole before the next did.
All seven then held their chunks and said `chunks_missing` 0, but answered 503 for the bundle, for good. That broke P2, P60 and P61.

**Who found it.** A tester, on real processes.

**The cause.** A new archive learns from its peers that the ruling is over, and that made every chunk on its disk "stale". A stale chunk's header was withheld from clients, and a rebuild needs the header.

**The fix.** There are no stale chunks any more. Doubt about a forgotten ruling [withholds only the stage](bug-53-skipped-ruling.md#the-second-fix), and any header serves for a rebuild.

**The test.** `a_saved_block_is_served_after_every_holder_has_lost_its_archive`, in `sim/durability`, fails without the fix. It asks a holder, and a validator that has no chunk.
So does `a_bundle_is_fetched_although_nobody_gives_its_blocks_stage`, in `client/thirds`.
Since bug 123 the first of these gets a stage, so `a_saved_block_is_served_although_its_stage_is_not_known` covers a block that has none.

**What failed on the way.** With that alone, validators served the bundle and `lattice fetch` still failed. The library took the header, which it needs to check a bundle, from the block's status.
It now falls back on `GET /v1/blocks/{id}/header`, which is new and claims nothing.

**The cost.** That of bug 53: such a block's status can be "try again" while its bundle is served. A fetch that fails for lack of answers takes one more round of requests.
