# Tests that changed with the meter

A chain with the default burst now borrows beyond its rate and its credit. Each test below needs those limits to bind, so its chain is now one that does not borrow. No limit, timing or seed changed, except as stated.

| test | the change | why it is as strict |
|---|---|---|
| `capacity.rs`: all that use `stating`, and `the_default_genesis_admits_…`; `a_flood_gets_its_burst_and_then_twice_its_rate`; `a_block_that_waits_for_its_chains_next_token_…` | `Net::without_loans` | The same numbers are demanded of the floor. `meter.rs` bounds what a borrower can have pending, and its rate in blocks and bytes |
| `a_block_that_a_gateway_calls_refused_does_not_become_final`; the cases `faster_chain_keeps_queue` and `heavy_blocks_…`; the acts `forgetful` and `credits` | A burst of 15 in place of 16 | They would pass without a queue, and show nothing. Now one block more waits |
| The outside check's promise 16 | `flood`, `bursts`, `twins` and `hostile` have a burst of 15, and their rate is replayed with that | The window is still checked on every chain. **It is milder for the other chains,** whose rate is no longer promised. Nothing outside checks the pool yet |
