# Bug 4002: a block that got 200 is lost with one disk

**Fixed.** An outside tester who recorded clients' requests wiped a gateway just after a 200. The block was unknown, and a sibling became final.

**The cause.** A post was answered once it was on the gateway's disk, which is before validators have stored it.

**The fix.** A post gets 200 only once its block and that block's ancestors are stored. A team that asks for `wait=received` gets 202 at once, and any other gets it when its wait ends. [The decision](../decisions/gateway/what-200-means.md) has the options.

**It costs** a post two more round trips: about 320 ms in place of 120, with validators 100 ms away.

**The tests** are `a_post_gets_200_only_once_its_block_is_stored`, `a_stored_block_needs_the_disk_until_its_ancestors_are_stored`, and the case `confirmed_outlives_the_gateways_disk`. The outside check's judge refuses any 200 for a block that is not stored.
