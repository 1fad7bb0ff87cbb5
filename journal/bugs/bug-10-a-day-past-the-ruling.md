# Bug 10: A chunk was not kept for 24 hours past its ruling

**Fixed.**

**How it showed.** It was found by reading, in two shapes. A holder that passed a ruling by a snapshot never extended its chunk. And a ruling that was notarized before an outage of over a day, and finalized
after it, made its bundle expire at once.

**The cause.** The extension hung on applying the ruling, and counted from the ruling's relay time.

**The fix.** An extension counts from the running time at which the ruling is applied, and a ruling's age from when this disk first saw its height ([bug 1](bug-01-clocks-ahead-at-a-start.md)).
A snapshot needs no code of its own. A block that is ruled on in the skipped stretch was pending before it, or had a vote that could still be used. Either keeps its chunk for a day after the holder sees
those periods end ([bug 3](bug-03-outage-while-saving.md)), and it sees that only with the snapshot.

**Tests.** `a_holder_that_skips_a_ruling_keeps_its_chunk_for_a_day_past_it` and `a_ruling_that_an_outage_held_up_does_not_end_a_blocks_day_at_once`, in `sim/durability`.

**What it cost.** Nothing beyond bugs 1 and 3.

## The second reading

Snapshots within a period and across several were read, with the block pending, included or ruled on in the skipped stretch, and kills before each write. It held.

**Who found it.** The review of commit 5a09828.
