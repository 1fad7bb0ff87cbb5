# Bug 26: one chain stopped all others' approvals

**Fixed.**

## How it showed

Among ten honest validators, one producer with 256 MiB of memory handed in a cheap block and two very long ones. Another chain's block was not final after 100 s.

## Cause

A quick check that found no memory kept all later checks from starting, but could not evict its own chain's runs. So the cheap block's approval waited for the two long
backings, and everything else waited for it, while a worker was idle. A backer's limit of 12 s did not end that. It was also two of the chain's
intervals, and an owner may lengthen its own interval without limit.

The same limit ignored the fuel. A valid block that used much of a large allowance was declined for ever, and stopped its chain.

## The fix

- Quick checks have [a pool of memory](bug-29-evicted-for-ever.md) in which no run keeps its place beyond 500 ms. So whatever a waiting check keeps from others, it keeps for a short time only.
  If its own chain's runs are in the way, it holds up only that chain. Otherwise it lends its turn to the runs that it waits for.
- A backer's limit is 12 s for each 10⁹ of the chain's fuel, and 12 s at least. That is twice the slowest known use of the fuel, and only the registrar can raise it.
- A backer's 30 s for a second backing and a certificate count from the end of its check.

## Tests

- `costly_neighbours a_check_that_waits`: the honest wait was 102.5 s, and is 0.8 s.
- `a_check_that_waits_for_its_own_chains_runs_keeps_no_other_from_starting`, `a_backers_time_limit_follows_the_fuel_and_not_the_interval` and
  `a_block_whose_check_took_long_still_has_its_time_to_find_a_second_backing`.
- The first case, on ten real processes: the honest block was final after 3.9 s before the attack, and after 3.0 s during it.

- `a_valid_block_that_takes_half_a_minute_of_a_large_allowance_is_included`. On four real processes, a block that used 80% of the cap on fuel never ended before. It was final after 85 s on a
  busy machine, which is still too late for the 75 s that its script waits.

What is left belongs to bug 41: the default cap allows runs of 104 s. One that outlasts two periods is given up, since its certificate has lapsed, and its chain is stuck as before.
`a_valid_block_that_uses_the_cap_on_fuel_in_the_slowest_way_is_included` shows that, and is expected to fail. The cure is a lower cap.

## Cost

A chain at the default cap on fuel may keep a backer's run going for 240 s, on its own account. A long interval no longer buys time.

## The second reading

It held. A backing of 240 s has one place, and after 12.5 s that is in the last pool, so only other runs of over 12.5 s wait for it. Its chain's other runs use spare memory, and give that up to any check with a place.
The reproducers kept their limits, loads and seeds.

**Who found it.** The review of commit 5a09828.
