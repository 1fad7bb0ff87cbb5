# Bug 42: full queues shut out a chain whose blocks cost more

**Fixed in part.**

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

## What is left

Under overload the relay chain's windows still serve a few chains unequally: with eight, one may get half the mean. That is admission's doing and not the backers', and was not touched.
`under_overload_few_chains_are_served_about_equally` shows it, and is expected to fail.

## Cost

A queue can exceed its 3 s by one block of each such chain.

## The second reading

It held, by reading. One claim was too strong, and is corrected: that these blocks take at most half of the workers. The reproducer kept its limits and its load.

**Who found it.** The review of commit 5a09828.
