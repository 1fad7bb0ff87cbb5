# Bug 9: repair's "done" and its count could be false

**Fixed in part.** "Done" and the count are true, and the guide gives the true time. [Peers now help](../decisions/storage/peers-rebuild.md). Without them, at full load it still restores only
the newest 28% before the rest expire. The one run that was four times slower has not been explained or repeated.

**How it showed.** In unit tests of `recovery/repair.rs`:

- After 8,192 pages a reading was cut off, and the list counted as settled. An honest list is that long at 47 blocks a second.
- Once liars' empty lists had made up the sample, blocks from the other lists were not counted. The status then said that repair had done all it
  could, with 200 blocks under way.
- At full load `chunks_missing` was 883, with 861,806 missing, since only two pages of each list are known at a time.

**The fix.** A reading that reaches its limit settles nothing. It pauses, like one that left a doubt, and then goes on from its cursor. While the
disk is not whole, every block that is still being tried counts. Each page of an inventory carries the list's length, and the count is at least the median
length less the chunks that are here. That figure is only shown, and decides nothing. `docs/operating.md` has the time that repair takes.

**The tests.** `an_inventory_that_was_not_read_to_its_end_proves_nothing`, `blocks_that_are_still_being_restored_count_as_missing` and
`at_full_load_the_status_shows_how_much_is_missing`, which all failed before, and `the_reading_of_a_very_long_inventory_goes_on_to_its_end`.
The third now has its peers send their lengths, one of them falsely, and allows an error of ten blocks where it allowed one half.
`repair_keeps_up_with_the_full_load` is expected to fail, and shows what is left.

**The cost.** Eight more bytes in each page. Liars whose lists outlast the honest ones can raise the count for the half minute that "done" waits for them.

## The second reading

It held, by reading: a paused reading keeps its doubts and settles nothing, and the lengths that peers claim decide nothing. The test of the count at full load keeps its
load, and is stricter than it was.

**Who found it.** The review of commit 5a09828.

## Where few peers can help

Among four or six a chunk is half of its bundle, so no peer helps, and repair had 20 MB/s whatever the link. The first fix gave it a third of the stated link, in the belief that the registrar grants the other two.

The next plan was a rule that it grants at most half. Working that out showed that it already does. Its sum has 9% for spare chunks, a queue that is at most 80% busy, and a third for liars, so bundles get 49% of the link.
No rule was needed. Repair now has half of the link, wherever the honest peers' help comes to less, which also covers five validators, and seven or more on fast links.
A bundle's price was 10 ms plus its bytes, which allowed 100 a second where 150 may be granted. It is now the higher of the two, and that time follows from the stated blocks a second.

`a_small_network_repairs_as_fast_as_its_registrar_lets_blocks_come` checks those sums, and `with_half_of_the_least_link_repair_keeps_up_with_the_full_load` the pace. Nothing was measured on real links.

**The cost.** With the chains at their limit, a new disk's own link is full.

**What is left.** Repair goes newest first, since that ends soonest. At the pace of the load it meets expiry halfway, after half a day. Oldest first would restore all, each just before it expires, and take twice as long.
Nothing is lost by that: `chunks_missing` and `/readyz` wait until the rest has expired.
