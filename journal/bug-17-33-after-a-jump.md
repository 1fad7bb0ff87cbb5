# Bugs 17 and 33, the clocks' part: After a jump, young blocks were called expired and disks filled

**Fixed in part.** A validator whose disk is full still stops, and so frees nothing.

**How it showed.** The clocks jumped ahead and were put right. A block that had been saved minutes before was called expired while its chunks were slow. After a jump of a year, nothing that was saved later was freed for a year.

**The cause.** Holders denied a chunk once relay time had passed its deadline, and new deadlines followed relay time while deletion waited for the wall clock.

**The fix.** Deadlines and deletion use the same running time ([bug 1](bug-01-clocks-ahead-at-a-start.md)). A holder denies only a chunk that it lacks.

**Tests.** `a_block_that_was_saved_minutes_ago_is_not_called_expired_after_a_jump` and `pruning_goes_on_after_a_jump_of_a_year_was_put_right`, in `sim/durability`.

**What it cost.** A validator no longer says "expired" of a block without a ruling because its own chunk is past its deadline.

The other half of bug 33 is [a long run of skipped views](bug-33-skipped-views.md).

## The second reading

**What broke.** Nothing is pruned during a stall, but holders went on writing every chunk that they were sent. A producer and one lying validator could so fill every disk at the chain's rate, for as long as the stall lasted.
While relay time was ahead of the clocks, the holders also went on signing, however old their state. Now a holder takes no chunk and signs nothing once it has run for an hour without a new relay block.
`a_holder_takes_no_chunk_once_it_has_seen_no_relay_block_for_an_hour` failed before. With right clocks it costs nothing, since such chunks were not signed for.

**What is open.** A failed write stops a validator, and a stopped one does not age. To go on, it would have to refuse chunks while there is still room for its votes and for pruning. There was no time to try that.
`a_validator_whose_disk_is_full_goes_on_once_its_chunks_are_old` is expected to fail.
