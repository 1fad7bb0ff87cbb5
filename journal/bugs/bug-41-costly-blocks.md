# Bug 41: nothing bounded the cost of the blocks that are included

**Fixed.** [Credits](../decisions/capacity/one-credit.md) and lapses have replaced the bound that this page describes, and the default genesis states eight cores. The first fix held only with 157 workers.

## How it showed

A reader found that five chains and two lying backers kept a block pending for 126 s at the default limits. One invalid block at the cap on fuel took 210 s,
and a valid one was never included. This is why `hostile-owners` failed.

## Causes

- The relay chain counted a chain's blocks, and never their cost. Only honest backers look at that.
- The cap on fuel allowed a run of 104 s.
- Each slow pool held one run of the largest size, however many workers there were, and one run of each chain.
- A chain's disputes were checked one after another.

## The fix

A pending block counts as the worst that its rules' limits allow. The genesis states the workers that every validator has (`least_checkers`), each chain has an equal part of them,
and the relay chain includes a block only if it fits that part. The registrar cannot leave a chain without room for one block. [The protocol](../decisions/capacity/argument-capacity.md#capacity) has the rule, and `relay/src/capacity.rs` the code.

No block may have over 2 × 10⁹ fuel, whatever the genesis says. The slow pools grow with the workers, and share their time equally ([bug 29](bug-29-evicted-for-ever.md)). A slow chain's disputes run side by side.

Each worker is good for 10 s of pending work, because a check is sure of a third of the workers, and a slow one of half of that. The attacks that we wrote reach about half of that worst case.

## Designs that we did not take

- **Fuel declared in the header.** It would give cheap blocks under a large allowance more room. But a producer that posts its own head would have to run the rules to know the figure, and every client's header would change.
  An owner gets the same by lowering the limit of its rules.
- **A bound on the sum of the chains' costs.** Workers are shared equally between chains, so one large block beside many small chains waits longer than the sum suggests. The costliest chain has to decide.
- **One pool for all chains.** Hostile chains would keep it full.
- **A limit from measured cost.** Cheap blocks followed by a burst beat it.

## Tests

| test, in `sim/costly_neighbours` | before | after |
|---|---|---|
| five chains at the default limits, on three workers | 126 s | 26 s |
| one invalid block at the cap on fuel | 210 s | 21 s |
| a valid block at the cap | never included | included |
| `costliest`: all that 3, 8 and 16 workers admit, with full backers, quick chains that flood, and false disputes or invalid blocks | no limit to play | 27 s at most |
| `costliest`: a flood of false disputes on one chain's 16 blocks at the cap, among 58 validators | 71 s, with only the bound | 27 s |

`relay/capacity` holds the rule and the refusals.

On real processes every run was on a machine with three to six times as much work as cores, where checks get what is left. With our first limit, of five pending blocks for a chain of 6 s,
the case `costly` and the act `hostile` failed narrowly, at 61 s: one of their runs takes 2.9 s, and they have one worker. So we made it three. Both then held, and the act's longest pending block took 23 s.
The case `too_slow` and the short outside check passed with the first limit. The drill `hostile-owners` was first played twice, and each validator got a fifth of a core or less. With the first limit eight hostile blocks did not end. With the present one all ended in time,
but an honest block waited 18 s against a limit of 10, nearly all of it in backing.

**With 12 cores to itself, `hostile-owners` passed three runs of three** at ffa1c23, while the machine's other 20 were busy. Those are all its runs since. The longest honest waits were 2.85, 2.81 and 3.21 s against the limit of 10, and every hostile block ended in time.

The second and third rows play the cap, which is now a tenth of what it was. `no_genesis_allows_a_block_that_could_not_be_run_three_times_in_a_minute` asserts that the old one is refused. These tests were replaced or changed:

| test | change |
|---|---|
| `a_valid_block_that_takes_half_a_minute_of_a_large_allowance_is_included` | It asserts that the fuel for 32 s is refused, and plays the cap on backers of half the speed. |
| the case `too_slow` | It asserts that 2 × 10¹⁰ is refused, and plays 96% of the cap. That no longer reaches bug 31's ending, which the case `slow_backers` demands. |
| `a_backers_time_limit_follows_the_fuel_and_not_the_interval` | It takes the cap in place of 3 × 10⁹. |
| the simulator's `slow-fuel` and `memory-hog` | They spend the cap in place of 10¹⁰. A slice of fuel is a fifth as large, so they take as many slices, and as long, as before. |
| two tests of neighbours in `costly_neighbours` | They keep their runs of 104 s, although no allowance gives that any more. Honest backers would end those after 24 s, so the tests give them ten times as long, which is the 240 s that they had. |
| `quick_checks_cannot_evict_a_slow_honest_check_for_ever` | Its genesis states 99 checkers, so that its eight chains may still have the caps, and three blocks pending each. It asserts that each evictor has its 20 blocks included. Its validators have three, as before. |
| `junk_under_an_honest_header_neither_blocks_nor_charges_its_chain`, `repeated_hand_ins_of_a_block_that_awaits_a_worker_take_no_more_room` | They wait until both backers have the first relay block, which they had by luck. |
| the helper `checker` in `validator/src/approval/tests.rs` | It no longer picks a validator that is its own collector, which it had avoided by luck. |
| the relay's test chains | They have 10⁸ fuel, so that tests of the window of 16 can still fill it. None runs for long. |

## Cost

- The genesis has a new field. At 48 it is left out of the hash, so older files stay valid unless their chains are beyond the new limits.
- A block may use a tenth of the fuel that it could: about 0.6 s of ordinary rules. The Ethereum experiment's block of 500 transfers needs 3 × 10⁹, and must be split.
  The cap also shortens a drill's dearest blocks, and the drill then ends with `NOT PLAYED`. That strikes `flapping` (400 ms) from 124,000 rounds a millisecond, and `churn-hour` (300 ms) from 166,000.
  Our machines gave 135,000 to 188,000, so **`flapping` cannot be played on them as it is written.** Blocks of up to 124 ms fit on any machine, and no other scenario or test asks for over 100.
- A chain of 6 s with the default fuel may have three blocks pending, where it had up to 16. It falls behind while blocks take over 18 s.
- The brief's sixty chains of 100 ms need 36 workers for one block each, and 71 for three.
  The simulator, drills and devnets state as many as their chains need, which is more than they have.
- The strategy `unmeasured-chain` has a new genesis, and so new draws. It gave 24 to 39.4 s over four seeds, where 19 to 32 s were recorded, and its limit is 40 s. We did not find out whether that is the draws or the bound.
- Checks may reserve 264 MiB more for each worker but the first.

## What a new genesis hash showed

Leaders and draws follow from the genesis's hash. Our first version changed every hash, and two tests that have nothing to do with fuel then failed. The simulator and the tests of consensus now keep the genesis that their seeds were chosen with, so those tests play what they played before.
Some worlds of the simulator got a new hash all the same, and so new leaders and draws: those with `slow-fuel`, with `memory-hog`, with costs over 125 ms, or with raised checkers.

- `a_block_is_final_one_deadline_after_a_quorum_is_back` took over two deadlines when the next two leaders were up. That is the cost that bug 12 records, so the test passes only by its order of leaders. **It is not fixed.**
  The same test with `_although_the_next_leaders_are_up` shows it among 16 validators, and is expected to fail: it takes 2.3 s, against 1.4.
- `no-hints.toml` held a block for over 100 s in two of twelve runs, one of them with blocks so cheap that the new bound allows the whole window. In the one that we traced, the relay chain finalized nothing from 26 s on, while views were skipped. The cause is not known. That was before the fix of bug 69, which may be the same.
  After that fix, on 00d856f, we played seeds 1 to 12, each of which has another genesis hash. All passed, and their longest waits were 15.8 to 25.6 s. Twelve runs would miss a failure of one in six about once in nine times.

## The default genesis

It stated 48 checkers. That admitted 36 chains with the default limits, and gave sixty chains of 100 ms one pending block each, where they need three.
It now states 157, which is what the unchanged rule asks for sixty chains with the default limits and three blocks each. The two tests `the_default_genesis_admits_…` in `relay/capacity` failed before, and pass unchanged.
`the_default_genesis_ends_sixty_hostile_chains_blocks_on_the_checkers_that_it_states` plays them all as hostile on 157 workers. No block was pending for over 17 s, with false disputes or with invalid blocks. It is long, and runs only with `--ignored`.
On four real processes, the default genesis registered sixty chains with the default limits.

We did not count a worker as good for more than 10 s, which would have fitted the sixty chains into 48. The attacks that we wrote would still have ended in time, but the bound would no longer follow from the scheduler's shares.

**The cost.** The default is further from a small machine than before, and lets in more hostile work. On three workers the test below took 86 s, and now takes 98 s. Its attack is short, and a longer one would do worse.
That delays the hostile chains' own blocks and disputes. We took it as the lesser harm, since the old default refused the stated load on any hardware.
A new default genesis has a new hash. Files that state 48 or nothing keep theirs, and the simulator, the drills and the tests of the relay chain and of consensus still begin from 48, so they play what they played.

## What is left

**Validators with fewer workers than the genesis states have no such bound,** and only warn.
`all_that_the_default_genesis_admits_ends_in_time_on_the_reference_hardware` plays 36 hostile chains on three workers, and is expected to fail.

No rule can give three workers both the brief's load and this bound. Sixty blocks with the fuel for 100 ms (4 × 10⁸) can take 2.6 s each. If all are disputed, half of the honest validators must run each one, which is 26 s of
three workers. The load needs three blocks of each chain under way while a third lie, and that is 78 s. The gap is that the slowest fuel takes twenty times as long as ordinary fuel.
Closer prices would narrow it. Letting late checks go before backing and quick chains would need about a third as many workers. Neither was tried.

The bound also held a fast chain below its rate, which was [bug 89](bug-89-rate-without-room.md).

**Who found it.** The review of commit 5a09828.
