# Bug 1022: An order cut a block's time, and the chain stopped behind its queue

**Fixed.** The test of verdicts and capacity at 17f47d9e found it. With twelve blocks of 500 ms queued, `chain limits --fuel 5000000` or `--interval-ms 100 --mean-cpu-ms 50` also cut the time to 81 or 57 ms.
Two minutes later the blocks were still `received`, a light one in their place got 409, and `waiting_for` blamed the rate.

**The causes.** The command let the time follow the fuel and the interval, although the time changes at once and queued blocks keep their fuel.
A gateway offered a declined block for ever, and signed no sibling. Its tries used up the backers' burst, and those refusals hid the first.

| option | |
|---|---|
| The relay chain starts a lower time beyond the window | It changes the state's root, so a network whose operators upgrade one by one would split. A block can also be too slow without any order. |
| Backers remember the old time | The relay chain would count 81 ms for a block of 500, which could then lapse. A restart forgets it. |
| The command never lowers the time unasked | A plain `--interval-ms 100` would reserve eight workers, and be rejected on the default machines. |
| **The command lowers it only where it must, and the gateway drops what is too slow** | Chosen. |

**The fix.** A cut of fuel leaves the time. A shorter interval lowers a default time only if the chain has no mean.
A delivery ends as `TooSlow` once a third and one have each declined the block twice, while it has no certificate that the relay chain would take.
Among 600 that takes some 25 groups, so six backers will do if the block also overruns its declared time on the producer's machine. Liars alone can bring about neither.
The gateway then takes a current look, and unless the block is included or its number is decided, ends it and its descendants as `dropped`.
A backer's `busy` no longer replaces its `too-slow` or its fault in `waiting_for`. `/readyz` stays 200, since posts are taken and end.

**The tests.** The case `cut_time` failed before. `every_order` gives 19 orders, each to a chain with 64 queued blocks of 120 ms. `slow_for_a_group` has 61 validators.
The gateway's tests are `a_block_that_its_backers_find_too_slow_is_dropped_and_frees_its_parent` and `a_burst_that_failed_runs_have_used_up_does_not_hide_them`.

**The cost.** A block just over its limit is dropped, where a later try or a faster group might have passed it. A cut of fuel frees no capacity until `--cpu-ms` is given.
A gateway that restarts before the block has been replaced [takes it up again](bug-13-gateway-lost-disk.md), since its disk may be old, and posts [wait until it is dropped again](bug-1626-a-slow-block-after-a-restart.md).
