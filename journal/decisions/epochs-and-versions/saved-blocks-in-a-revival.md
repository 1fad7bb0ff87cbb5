# A revival runs the blocks that were saved and not approved

A block is called saved once it is included, so that no sibling can take its place. A revival freed that place even with whole disks ([bug 4019](../../bugs/bug-4019-a-revival-frees-a-saved-blocks-place.md)).

| option | why not, or why |
|---|---|
| Gateways read the stored blocks' lists again when they reach a successor | It binds only gateways. A sibling that is already queued, or `lattice submit`, still takes the place |
| The successor reserves the place for that block | An invalid or lost block would stop its chain, so it needs a timer, and the promise ends with that. A timed block could not be included again |
| The successor starts with them pending | Checkers, disputes and repair would all need the old epoch's chunks and signatures |
| The bundles are evidence, and the successor follows from them | A choice would have hundreds of megabytes, and `migrate status` would run rules |
| **The revivers run them, and a choice names the valid ones** | Chosen. No running validator and no gateway changes, and the block keeps its id |

Only the last was built. [An earlier decision](revivals-and-quick-proofs.md) refused to run blocks, since that needs a third of the disks. That still holds for blocks with certificates, which need no run. Any other block is lost anyway without those disks.

## The rule

Before it binds itself, each validator posts its chunks of the pending blocks, and its report names those files. Each rebuilds what it can, and runs it with a validator's own check, without a clock. The closing rules the valid ones final, parents first. Nobody votes for a choice that keeps other blocks than it would.

**No invalid block becomes final.** A choice needs a quorum's votes, and each honest one has run the block. That is what ends a dispute. The list of valid blocks is no item of evidence, so nobody learns it from a proposal.

**No valid one is left out.** Two thirds hold its chunks. If all take part, the honest ones suffice to rebuild it, and nobody votes before it has seen their files.

**The meeting still ends.** Liars can post their chunks late, and so spoil a round for each block that needs them. All read one folder, so all come to the same list. A validator that has refused a choice checks it again in each round, since it may only have lacked a file.

## What it costs

The shared folder gets about three times the pending bundles, and each operator holds them in memory once and runs them on all its cores. For 60 chains with two blocks of 5 MB each, that is 1.8 GB and 600 MB, by calculation. Nothing was run at that size. Finding its chunks takes one pass over the headers of a disk's chunk store.

Fuel alone ends a run, as in a trial. So two lying backers and a hostile chain can delay a revival by a trial's time for each pending block, divided by the cores.

A slow block whose lapse is lost with the disks now becomes final even without a certificate. So [the proof of a lapse is evidence too](../../bugs/bug-4640-a-revival-made-a-lapsed-block-final.md).
