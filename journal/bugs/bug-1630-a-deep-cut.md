# Bug 1630: After a deep cut of the bundles, the blocks that it spares wait for minutes

**Fixed.** The rest was only in version 2, which [no longer runs](../decisions/epochs-and-versions/one-version.md). A review of the orders found it by reading. Version 3 has the fix, and version 2 keeps its rule.

**The cause.** Unless a chain states a mean bundle, that is its limit. The mean changes at once, while the limit spares the queued blocks. Each of them then counted as many mean blocks against the rate.

**The fix.** Against the rate, a spared block counts as if it kept to the cut. Its credit still counts it in full, so such blocks are pending one at a time, and the registrar's rule has always kept room for one.
The pace counts it in full too, so under overload the chain gets no more than its new share. A cut that begins beyond the window gives no discount until then, or an owner could buy large blocks for ever.

| also weighed | why not |
|---|---|
| Keep the old mean until the queue has drained | An idle chain's cut would free nothing, and a cut with a shorter interval could be rejected for capacity. |
| Have the command keep the mean unasked | No cut would free anything. |

**The tests** are the case `deep_cut`, which failed before, and `only_the_queue_that_a_cut_of_bundles_spares_pays_as_if_it_kept_to_it`. Its twin for version 2 is expected to fail.

**The cost.** For one queue, the chain moves more bytes than it has reserved.
