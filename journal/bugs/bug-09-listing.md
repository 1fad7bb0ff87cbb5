# Bug 9, one part: an inventory skipped a chunk that pruning copied forward meanwhile

**Fixed.**

A listing went from the newest record to the oldest. Pruning copies a record that outlives its segment to the newest end, which the cursor had passed. Repair takes a
listing that ends as proof that the peer holds nothing else, so "done" could be false for a block that was saved again.

A copy is now a kind of record of its own. A listing names the puts from newest to oldest, and then the copies from oldest to newest, so a record that is copied lands
ahead of every cursor. The cursor is still one falling number, and outlasts a restart. Reading the newest pages again at the end was the other way, but nothing says how many.

Tests: `store/listing`. The cost: four bytes of memory for each copy, and a listing may name a key twice. A key that is put again during a listing still moves to the newest end.

## The second reading

Broken once, and fixed. Pruning showed a batch of copies to listings before it was synced. A cursor could pass a record's old place, and a power cut then put the record back
there. Each batch is now synced first, at the cost of one sync for each 4 MiB copied. `a_listing_that_goes_on_after_a_power_cut_during_pruning_skips_nothing` failed before.
A chunk is put again only after it was lost, so that exception hides nothing that a peer held throughout.

**Who found it.** The review of commit 5a09828.
