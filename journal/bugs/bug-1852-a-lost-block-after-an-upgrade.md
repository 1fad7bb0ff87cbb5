# Bug 1852: After an upgrade, a lost block could not be posted again

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. The post that the gateway asked for got 503 for ever.

**The cause.** It was signed under the new rules, and so had another id.

**The fix.** In a gap, the outgoing rules are tried first, which can cost a run of each. Only the very id that was lost is taken, so no upgrade is undone. The post must still have the first one's bundle, `cpu_ms` and `parts`.

**The test** is `a_lost_block_can_be_posted_again_after_an_upgrade`.
