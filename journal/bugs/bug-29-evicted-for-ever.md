# Bug 29: a slow check was evicted for ever

**Fixed.**

## How it showed

With some hostile chains and two lying backers, none of five honest blocks of 1 s became final in 300 s. A dispute on one stayed
open, and 4,762 checks were evicted. In the same way an invalid block of 2 s stayed pending, and nobody accused it.

## Causes

A run reserves its memory, and one that is evicted begins again from nothing.

- Any quick check could evict any slow run but the one that had come furthest. Nothing counted how often a block had lost.
- A slow check had no claim to memory at all. It could evict only runs twice as long as its own, never a backing, and it
  kept no later check from starting. So it got memory only if it happened to be first when some fell free.
- An eviction counted as a failure of the check, which then fetched after all others, with growing pauses.

## The fix

The memory for runs has four pools (`scheduler/pools.rs`), for runs of up to 0.5 s, 2.5 s, 12.5 s and any length. Each has room for a run of the
largest size. A run with a place in its pool is never evicted. In a slow pool the chains take turns, one place each, so a check waits for at most one
run of each other chain, and only for runs of about its own length. A run that outgrows its pool queues for a later one, and meanwhile goes on in spare
memory. If it is evicted from there, the block is remembered, and begins again only with a place. So a block loses three runs at most,
at each validator. An eviction is no longer a failure. The rules on the furthest run, on half the length and on sparing backings are gone.

We did not take the simpler rule that a run is evicted once and then queues for memory that it keeps. With one such queue, a check of 1 s waits
behind runs of 104 s, which the default cap on fuel allows. Once headers declare their fuel and the cap is lower (bug 41), a block's pool is known from the start,
and the last pool and eviction itself can go. Until then the *sum* of hostile work has no bound, and a block of over 12.5 s waits for others like it.

## Tests

| test | before | after |
|---|---|---|
| `costly_neighbours quick_checks`: the honest wait | over 299 s | 3.2 s |
| `evictions`: a slow honest block | 94 s | 3.5 s |
| `evictions`: an invalid block is pending for | the whole run | 10.4 s |

On seven real processes with one checker each, beside six hostile chains, the slow honest chain had waited 76 s, and 79 s when its run was not the largest. That is why we looked for more
than the first cause. We removed the other two together, and did not measure them apart. Its longest wait is now 7.0 s. That drill still fails, because 82 of the hostile chains' own blocks do not end (bug 41).

The scheduler's unit tests cover the bound on lost runs, the turns, and the lent turn. `a_check_that_was_evicted_keeps_its_turn` covers the third cause.

`every-owner-attack` was played as a development build on four cores of a busy machine, where it is short of CPU. Its longest wait was 8.4, 10.9, 5.5 and (with tracing) 14.2 s against a limit of 10,
and 10.5 and 8.08 s with the old scheduler. Those runs cannot tell the two apart.

One old test was replaced. `the_run_that_has_come_furthest_is_not_evicted_although_it_is_the_largest` tested a rule that is gone. In its place,
`a_run_with_a_place_is_not_evicted_although_it_is_the_largest_and_has_done_least` names the one victim just as exactly.

## Cost

The budget grows by two runs of the largest size: 648 MiB with the default caps, from 972 MiB to 1.6 GiB for two checkers. It is used only while slow checks run.
Quick checks have one such run less, so with two checkers those of 256 MiB go one at a time.

## The second reading

Two more roads were found. Each is fixed, with a test that failed first.

- **Hand-ins could keep a slow chain's block from ever being fetched,** for an approval or a dispute. It was fetched only while the 192 MiB of bundles had room, and slow chains' producers
  could keep that full by repeating themselves. Now their hand-ins give way beyond 64 MiB, and keep that much.
  The tests are `slow_chains_hand_ins_do_not_keep_a_slow_chains_included_block_from_being_checked` and, for the other side, `included_blocks_leave_slow_chains_hand_ins_a_part_of_the_room`.
- **A pause of the machine put a quick chain in the last pool,** behind runs of minutes, because slices are timed by the clock. Now one slice counts for at most 2 s of a run's length, and real ones take
  about 0.25 s at most. The test is `a_pause_during_a_slice_does_not_put_a_quick_chain_behind_endless_runs`. The chain still counts as slow until its next check ends, and so it does on a machine that is starved for long.

No state was found in which nothing starts while work waits: any run that has begun can go on, and an empty pool has room for the first in its queue.
The replaced test and the helper `cramped` are as strict as before. The reproducers kept their limits, loads and seeds.

`every-owner-attack` passed twice as a release build with two checkers each, on four cores for all, before these two fixes. The longest waits were 7.0 and 5.1 s. In the second run the long ones came in backing, just after the attack
began and just after the restart, when no hostile chain had been measured. By reading, the pools add about 0.75 s there: three chains of 256 MiB take their first 0.5 s one at a time, and not two.
That happens once in each share after a start, and not with the eight checkers that 32 cores give. The old scheduler was not played in the same way.

## Equal time in a pool

A slow pool held one run of the largest size, and gave each chain a turn, however long. Beside thirty such chains of 2.4 s, a chain of 0.6 s got one check in over a minute.
Now the next place goes to the chain that has waited longest for the length of its last run there, so chains get equal time. A chain gets a further place when all others have as many, and the pools grow with the workers.
`a_slow_check_ends_in_time_although_thirty_chains_of_the_largest_size_share_its_pool` failed before, and passes unchanged.
Counting the wait in places given did not pass it. It is now counted in the workers' time.

The sum of hostile work, the lower cap on fuel and the cost in memory are in [bug 41](bug-41-costly-blocks.md). Headers declare no fuel, so eviction and the last pool stay.
By reading, nearly forty slow chains can still keep out another slow chain's hand-ins, if its bundles are as large as theirs. No test shows that, and it was not tried. The known issues list it with bug 41.

**Who found it.** The review of commit 5a09828.
