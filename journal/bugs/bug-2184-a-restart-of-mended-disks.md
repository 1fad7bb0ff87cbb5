# Bug 2184: A restart of mended disks holds posts up for 38 s

**Open.** The acts `removals` and `rot`, which CI does not play, found it on a33eabe7. Nothing was lost, and no answer was false.

**How it shows.** Each of four validators loses files or pages while it runs, and soon has `chunks_missing` 0 again. Then all restart, with the gateways. For up to 38 s, a post that names its parent gets 500 with `Retry-After`.
The judge allows such a doubt only for 15 s after a fault. Without the damage the post gets 200. The programs of 17f47d9e wait too, but say 503, which the judge never counted.

**The likely cause,** by reading. Damage clears a store's mark that it is whole, and the restart comes before that is set again. Each validator then waits like a new disk before it lists its blocks, and a starting gateway needs a quorum's lists.

No fix was tried. To set the mark too early would let a gateway sign a sibling of a stored block.

**The test** is the case `restart_of_mended_disks`, which is expected to fail.
