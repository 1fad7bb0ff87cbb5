# Bug 2184: A restart of mended disks holds posts up for 38 s

**Fixed.** The acts `removals` and `rot`, which CI does not play, found it on a33eabe7. Nothing was lost, and no answer was false.

**How it shows.** Each of four validators loses files or pages while it runs, and soon has `chunks_missing` 0 again. Then all restart, with the gateways. For up to 38 s, a post that names its parent gets 500 with `Retry-After`.
The judge allows such a doubt only for 15 s after a fault. Without the damage the post gets 200. The programs of 17f47d9e wait too, but say 503, which the judge never counted.

**A wrong guess.** We thought that the restart came before the store's mark that it is whole was set again, and meant to set it sooner. It had been set.

**The cause.** Damage stays in its file until that is retired, up to a day later. Every opening found the same hole, and cleared the mark again. Each validator then waited like a new disk before it listed its blocks, and a starting gateway needs a quorum's lists.

**The fix.** A whole store notes its *scars*: damaged stretches in which no live record lies (`store/src/scars.rs`). A hole within them leaves the mark. Any other hole clears it, also a longer one in the same file.
A scar ends when a record in it comes back, since the validator may vote on that record.

| where to note them | why not |
|---|---|
| One number: "mended up to this segment" | New damage in an old segment would pass |
| A record in the log | It cannot be taken back for sure, since the record that does so can be lost too |
| In the name of the bounds | A name has room for seven |
| **An empty file for each, beside the bounds** | Chosen. Each is true by itself, and older releases ignore it |

**A first version was unsafe,** by reading. It wrote a scar while a record in it was still missing. A power cut before the bounds were written would then have left a whole store that lacked it. So scars are written only while the store is whole, after a sync.

**The cost.** One empty file for each stretch, a lookup in a mostly empty set for each record, and about 110 lines. A disk that really lost records and restarts before their repair waits as before.

**The tests** are `store/tests/store/scars.rs`, and the case `restart_of_mended_disks`, which was expected to fail.
