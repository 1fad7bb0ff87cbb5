# Bug 4008: a distant follower fell behind, and lost blocks for good

**Fixed.** Outside testers of the clients and of the limits both found it. At 200 ms from the validators a follower kept 6 blocks a second, and at 100 ms 11. On a faster chain its lag grew until bundles expired. A standby's events and `lattice watch` lagged alike.

**The cause.** The filler had four blocks under way, each with three round trips in a row. Events and `watch` took a round trip for each block.

**The fix.** All three take proofs by pages, and so does a gateway's own history. The filler has up to 128 bundles on their way, within 8 MiB. [The decision](../decisions/gateway/reading-from-afar.md) has the options, the figures and the cost.

**The tests** are `a_distant_reader_keeps_up_and_gets_each_block_once`, on a paused clock, `a_follower_takes_proofs_by_pages_and_many_bundles_at_once`, `a_standbys_events_come_by_pages` and the case `a_watch_catches_up_by_pages`.
