---
summary: "In a large network, a spared chain's block was not fetched until the costly chains' queue had reached it."
---

# Bug 901: A spared chain's block waited for its fetch

**Fixed.** It was found by reading, and no release had it.

**The cause.** A validator with too few workers runs the smallest chains' checks first ([bug 358](bug-358-hoards-on-small-machines.md)).
Among 200 validators or more, an overloaded one also fetches no block that would wait over 4 s for a worker. That estimate left out who goes first.
So a spared chain's block was fetched only when the whole queue had nearly reached it, and its lead was worth nothing.

**The fix.** That limit does not hold for a spared chain. The room for bundles still does.

**The test** is `a_spared_chains_block_is_fetched_however_long_the_queue_is`.
