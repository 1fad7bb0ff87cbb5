# Bug 4229: a sender to many chains gets 429 for good, although every message is taken

**Fixed.** An outside tester of the clients sent 132 kB to each of 250 chains, which all took it. A body that sent 2.5 MB then got "wait until some are taken", and waiting never helped.

**The cause.** A ledger counts a message until a block shows its receiver's receipt, and a block could show 32. That body needed about 40.

**The fix.** A block may show one for each row of its mailbox. Each is paid for in fuel, time and bytes as before, so the chain's own limits are the bound. A producer asks receivers only until it has enough. No release had a ledger, so no stored block changes its verdict.

We thought of showing receipts early, in blocks that do not need them. That would not have helped here, since no block came between the taking and the large body.

**It costs** such a block 3 ms and a million fuel for each receipt. If those do not fit its limits, it gets `too-slow` or `invalid-block`, and its team must send less at once.

**The test** is `a_block_shows_as_many_receipts_as_it_needs`.
