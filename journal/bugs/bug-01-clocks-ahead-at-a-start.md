# Bug 1: Validators that started with clocks ahead deleted blocks that were minutes old

**Fixed.**

**How it showed.** With most clocks two days ahead at a start, or after a rolling restart that followed such a jump, final blocks and their proofs were
deleted at once and called unknown.

**The cause.** A chunk went once relay time and a "steady" wall clock both said so. Relay time follows the wall clocks, and the steady clock forgot every jump
at a restart. Other decisions used relay time alone, or the later of the two, which gave bugs [2](bug-02-repair-after-a-jump.md), [3](bug-03-outage-while-saving.md),
[4](bug-04-repair-shortens-a-life.md), [10](bug-10-a-day-past-the-ruling.md), and parts of [17 and 33](bug-17-33-after-a-jump.md).

**The fix.** `validator/src/ages.rs` now makes all these decisions, in *running time*: the unslewed monotonic clock, summed over the runs of one disk.

- Every deadline on the disk is at most one life after its write. So the latest deadline tells a new run where to go on, and no record of the time can be lost apart from the data.
- *Milestones* note how far the relay chain had come in each half hour. They bound a ruling's age from below, by its height, and so give a proof the same deadline whenever it arrives.
- Peers are never asked how long a block has left. A restored chunk gets a whole life. A final block is not restored once it is old by the milestones, and any other only once on each disk.
- Gone are the steady clock, the deadlines in lookups, the "lapsed" chunk that was denied while it was still held, and the final numbers by relay time in the state.

**Tests.** `validators_that_start_with_clocks_ahead_delete_nothing` and `a_restart_does_not_make_a_validator_believe_a_jump`, in `sim/durability`.

**What it cost.** The first two of these break a promise, which is [bug 85](bug-85-kept-too-long.md).

- Time switched off does not count, so data outlives an outage by its length, and "expired" comes as much later. A holder that was off denies a block later than the others; if a third are silent, the answer is "try again" until then.
- A new disk takes everything that it restores for new. It can hold two days of chunks and four of proofs.
- A chunk goes up to half an hour later than before. The archive takes about 3 kB a minute for milestones, and one empty record for each pruned block that was not final.
- A validator that has stopped on a full disk does not age, so waiting frees nothing: its operator must make room, as the guide says.
- The records of rulings, on disk and between validators, lost a field, and so did the relay chain's state.

**Tests that were replaced.** All in `sim/retention`, and two in `sim/answers`, let time pass with the network switched off. They now pause it (`World::age`), with the same limits, and then restart it. The demands that were dropped are kept as the tests of bug 85. Beyond that:

| test | what changed, and why |
|---|---|
| `repair_gives_a_block_that_was_only_saved_the_rest_of_its_day_and_no_more`, now `..._one_life_and_no_more` | A restored chunk has a whole life. The others must still be freed on time and must not restore it again, and the restored ones must go after that life. |
| `..._saved_twice_in_the_last_minutes_of_its_second_day`, `an_orphan_that_is_saved_again_lasts_a_day_from_then` | The same, for their one restored chunk. |
| `..._is_gone_while_its_last_holder_has_yet_to_prune`, now `..._once_its_last_holder_has_pruned` | A slow clock no longer delays pruning, which it now requires. The late holder is one that was off, and until it prunes the answer must be "try again". |
| `..._though_one_holder_keeps_it_for_another_day` | That holder was off for 23 hours, since a fast clock no longer prolongs anything. |
| `a_rebuild_hears_of_a_release_only_if_the_chunk_is_missing`, a unit test | A chunk past its deadline may be owed after a stall, so it must *not* be denied. |
| `the_state_shows_which_final_blocks_are_old_and_never_calls_a_young_one_so`, of `relay` | It went with those numbers, which nothing read any more. The fix of bug 16 now decides when a number has expired, and has its own tests. |

**What failed on the way.** A restart replays some relay blocks, and applying their rulings again gave old chunks a new life. Heights that the milestones have noted now extend nothing.

## The second reading

**What held, by reading.** No start can resume ahead of a running time that the disk has had, whichever folder is lost, damaged or rolled back, since each deadline is a lower bound. Every chunk and every period
stamps the time, so a crash loop advances it. Lost milestones only delay pruning. A verdict stays while its block is pending. A block that is handed in again withdraws its note.

**What broke.** A long stall could [fill the disks](bug-17-33-after-a-jump.md), and a certificate that was shown late [had less than a day](bug-03-outage-while-saving.md). Both are fixed.

**What counts among the faulty third.** Each disk counts from zero, so a folder that is copied in from another disk moves the running time by the difference, and can end lives early. And if the record that
extended a chunk's deadline rots, the chunk has its first deadline again. Neither was played. A validator on a full disk still stops, since it cannot record its votes.

**The replaced tests** in the table, and the two in `sim/answers`, keep their limits on both sides of the day, except where the table says that the rule changed. The reproducers are as they were, apart from the format of messages.

**The seeds' aftermath** had stopped judging waits. That hid no bug, as no block is made in it: the checker takes the median of all times at which a height was learned, and new disks learn old heights again.
It now judges to the end, and leaves only those repeats out.

**Who found it.** The review of commit 5a09828.
