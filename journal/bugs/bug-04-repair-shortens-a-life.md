# Bug 4: Repair shortened the life of a chunk that was being signed for

**Fixed.**

**How it showed.** A block was saved again after 20 hours, just as a holder restored its chunk. Six hours later it was lost.

**The cause.** Both wrote the chunk, and the later write set the deadline. Repair's was the old one, which it had from its peers.

**The fix.** No caller chooses a deadline any more. `Chunks::hold` gives every write a whole life, from the running time at which it is queued ([bug 1](bug-01-clocks-ahead-at-a-start.md)).

**Tests.** `repair_does_not_shorten_the_life_of_a_chunk_that_is_being_signed_for` in `sim/durability`.

**What it cost.** A restored chunk stays up to a day longer than it is owed.

## The second reading

Both orders of two writes were read, and a write that races with pruning. No deadline is shortened: an extension that comes too late finds no record, and the chunk is written anew.

**Who found it.** The review of commit 5a09828.
