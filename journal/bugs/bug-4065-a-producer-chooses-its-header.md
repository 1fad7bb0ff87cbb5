# Bug 4065: a producer can choose `prevrandao` and old timestamps

**Fixed in part.** A tester of the Ethereum node under faults found it. A hostile producer's block became final with a `prevrandao` of its choice, and a timestamp 46 s behind the relay's time.

**The causes.** The rules did not look at the first. They hold the second to within 30 s of the block's time, which a producer may choose up to ten minutes back.

**The fix.** The rules demand that `prevrandao` is zero. A chain gets that by an upgrade to this release's module. The test is `forgeries::prevrandao_cannot_be_chosen`.

**Still open** is the timestamp, so a hostile producer can run an order for up to ten and a half minutes after its deadline. A shorter `MAX_AGE_MS` bounds that, but each stall of the relay beyond it then rolls back blocks that have receipts. That was not measured.
`forgeries::a_timestamp_is_at_most_a_minute_old` is expected to fail.
