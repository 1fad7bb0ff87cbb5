# Bug 1400: A gateway on a backup signs a sibling of a block that it stored under a new key

**Open.** [The review of the milder checks](milder-checks.md) found it on real processes, by playing `once_dropped` of the act `crowds` as it was before 5d56d9e0. It was played once, and no fix has been tried.

**How it showed.** A block was stored, and the chain's key was replaced, so the gateway dropped it. Its disk was copied. Under the new key the block was posted and stored again, and all lost power before its inclusion.
On the copy, the gateway then answered 200 to another block on the same parent.

**The cause,** by the act's own comment, is that holders list the block with the retired key's signature. A gateway does not wait for such a block.

**To show it,** replace the last three lines of `once_dropped` with these. No tier of CI does.

    if is_open := save(recipe):
        gateway.roll_back()
    return is_open
