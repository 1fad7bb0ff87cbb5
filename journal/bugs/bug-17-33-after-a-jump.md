# Bugs 17 and 33, the clocks' part: After a jump, young blocks were called expired and disks filled

**Fixed.** A validator whose disk fills now refuses new chunks, and goes on.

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

## The full disk

**How it showed.** A failed write stops a validator, and a stopped one does not age. So one whose disk had filled never pruned again.

**The fix** is in `store/src/room`. The last 2 GiB of the file system, or a quarter of a smaller one, are a *reserve*. When no more is free, the validator takes no new chunk and signs
for none, repair waits, an error is logged, and `lattice_dropped_total{reason="disk_full"}` counts. It still votes, checks, serves, files proofs and prunes. At full load the proofs of one
day are about 1.3 GB (an estimate), so the reserve lasts until the first chunks expire.

Another program can take the reserve. So the validator also keeps a file of *ballast*, of 256 KiB and a 64th of its chunks. It looks at the free space before every write, and removes
the ballast when half of the reserve is gone. The ballast grows back once there is room.

**What was not built.** Removing the ballast *after* a write has failed, and writing again, would work in the simulator only. The real runtime takes a failed write that was to be synced
for a failed sync, and rightly refuses the file from then on.

**The tests.** `a_validator_whose_disk_is_full_goes_on_once_its_chunks_are_old` needs the ballast, and the two in `sim/durability/full_disks.rs` need the reserve. All three fail if the validator is not told its free space. The simulated disk's
random damage spares the ballast, so it strikes real data as often as before. The seeds' mishap `FullDisk` now seldom makes a write fail. `FailWrite` and the store's own tests still do.

Once, by hand, one of four real processes got a tmpfs of 16 MiB. It refused chunks at 4 MiB free and went on. Another program then filled the rest, and it removed its ballast and went on.
Given room, it restored the 18 chunks that it lacked.

**The cost.** The reserve, 1.6% more disk, and one `statvfs` for each write. A validator on a file system with less than the reserve free holds no new chunks, where before it worked until the last byte.
A write that fails all the same still stops the validator, having confirmed nothing. That takes a neighbour that also uses up the ballast's room, a quota that `statvfs` does not show, or a disk
whose quarter is too small for the proofs.

**Who found it.** The review of commit 5a09828.
