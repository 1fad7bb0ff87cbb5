# Bug 4066: an offer of other rules stops the Ethereum chain, and an innocent sender is banned

**Fixed.** A tester of the Ethereum node under faults found it, with an upgrade to a module that refused the node's blocks. When the offer was taken back, a plain transfer that had waited was dropped.

**The causes.** The node asked only for the newest rules. And a transaction that had failed alone was convicted by the next empty block that passed, however many had failed between.

**The fix.** If the newest rules refuse a block, at the gateway or at its backers, the node tries the others that the chain still allows. It names no module of its own, since a chain may run an earlier release's or its team's build.
A failure counts only if the very next block in its place becomes final, and it takes two. An empty block that fails clears everybody.

**The cost.** While such an offer stands, each block takes two more requests. A true culprit takes two more blocks.

**The tests** are `inquiry::tests::nobody_is_blamed_for_an_outage_whenever_it_ends` and `operating.test.mjs`.
