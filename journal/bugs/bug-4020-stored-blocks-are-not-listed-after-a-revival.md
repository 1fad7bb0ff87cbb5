# Bug 4020: after a revival, a gateway on an empty disk signs siblings of stored blocks

**Open.** An outside tester of the operator's tools found it. No fix was tried.

**How it shows.** Blocks are stored, and the network is revived while their gateway loses its disk. Their bundles are still served, but the gateway is ready at once, and gives their numbers to new posts (P89, P53).

**The cause.** A gateway asks each earlier epoch which blocks it holds, and takes a revived one for retired. The successor could answer in its place, but its estate keeps headers without their producers' signatures, which a gateway needs to tell them from a liar's. So the estate's records and the gateway's survey must both change.

**Test.** The case `stored_before_a_revival`, which is expected to fail.
