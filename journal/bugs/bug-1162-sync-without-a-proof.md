# Bug 1162: `sync` could not pass a block that the archive held without a proof

**Fixed.** The test of the clients at d3265877 found it. The fix of bug 1011 had caused it.

**How it showed.** `sync` of an old ledger with partners failed with 410, although the archive had every header and body.

**The cause.** It took each header from `/final/N`, which needs the proof.

**The fix.** After a 410 it asks for the header by the id that its child names. Going by ids alone would lose all earlier blocks behind one header that is gone, so that was not built.

**The test** is the case `proofless_sync`, which fails without the fix.

**What it cost.** One more request for each block whose proof is gone.
