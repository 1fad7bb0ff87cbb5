# Bug 9: repair's "done" and its count could be false

**Fixed.** "Done" and the count are true, [peers help](../decisions/storage/peers-rebuild.md), and a new disk has half of its stated link in a network of any size.
What expires before it is restored [was no longer owed](#why-expiry-loses-nothing). One early run that was four times slower has not been explained or repeated.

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

## Where peers could help and do not

A large network kept the 20 MB/s, because its helpers are far faster together. But they pause under overload, and each asker has a ration. The asker was then alone, at a third of the brief's load.
It now has half of its link there too, which removed a case. It still leaves the work to helpers for as long as they are faster, and to checks seven eighths of its window.
`repair_keeps_up_with_the_full_load` got under 2,400 of its 6,000 blocks before, and passes with the target's 1 Gbit/s. On 500 Mbit/s no repair can keep up alone: that load is 420 Mbit/s of bundles.

## Why expiry loses nothing

A block is owed for a day, and the floor passes it 40 minutes later. Until `chunks_missing` is 0 the new disk counts among the faulty third, so the other holders keep the promise.
A chunk that expires before its turn belongs to a block whose day is over. No pace of repair changes what a client can read.

The pace only sets how soon the next disk may go. With a load of L and a repair of R bytes a second, that is a day × L / (L + R): under a day at any pace, and half a day if they are equal.
No order ends sooner than newest first, since any other spends time on chunks that expiry would have taken for nothing.
