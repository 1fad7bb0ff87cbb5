# Bug 42: full queues shut out a chain whose blocks cost more

**Fixed.**

## How it showed

Twenty-four producers kept four backers' queues full of invalid blocks of 480 ms. An honest chain with a block of 650 ms every 12 s needed under half of an equal share, and none of its ten blocks became final.

## Cause

A backer estimates a chain's wait from the chain's own cost, and refuses from 3 s. Cheaper chains got in at a fullness at which a dearer one was still refused, and kept the queue there.
The time that each had used played no part.

## The fix

A backer always takes the next block of a chain whose cost it has measured, if the chain has no check there and has been forgiven all the time that it used.
Time is forgiven at half an equal share, or as fast as the busiest chains are served, so such a chain has had no more than its share.

## Tests

`costly_neighbours full_queues`: 0 of 10 blocks became final before, and 10 of 10 do now. The tests of `overload` pass unchanged.

`full_queues_leave_a_costly_chain_a_whole_equal_share` gives the chain nine tenths of an equal share, and all ten become final. While the workers are full, accounts are forgiven as fast as the busiest chains are served.

## Unequal windows

Under overload the relay chain's windows also served a few chains unequally: of eight, the best got four times as many blocks as the worst. Each approval multiplied a window by span ÷ time.
That factor is the same for all who share a queue, so windows kept the proportions that they had. Now the rule takes the root of the old window, and all tend to (span ÷ time)².

`under_overload_few_chains_are_served_about_equally` in `relay/admission` failed before, and passes unchanged. A new test asks the same of 4 to 12 chains.

We compared rules in a small model of that test's queue, with 2 to 16 chains and six speeds of the checkers:

| rule | cases of 60 in which the best got over 1.5 times the worst | highest ratio |
|---|---|---|
| window × span ÷ time | 39 | 6 |
| 0.5 × window × span ÷ time, plus 1.5, rounded down | 3, with waits of up to two spans | 1.72 |
| √window × span ÷ time | 1 | 1.57 |

Rounding away from the old window stayed unequal. Rounding towards the other chains' mean made waits longer, and would let hostile chains shrink an honest one's window.

A window of one block behaves as before. Larger ones are smaller than they were once blocks take over a quarter of a span: four blocks at half a span, where it was up to 16.
That holds back a fast chain only at backers that are overloaded.

## Cost

A queue can exceed its 3 s by one block of each such chain.

## The second reading

It held, by reading. One claim was too strong, and is corrected: that these blocks take at most half of the workers. The reproducer kept its limits and its load.

**Who found it.** The review of commit 5a09828.
