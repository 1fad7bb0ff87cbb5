# Bug 1641: `lattice status` printed an age from before its wait, and a gateway advised a risk

**Fixed.** A new user's test found both.

With two of four validators paused, `status` took 17.5 s and called the newest relay block 0.9 s old. It had waited for the silent, and then for a relay block to list the chains by.
Without a synced quorum it now waits 3 s for that list, and after any wait it asks again. The same case takes 8.4 s, and says 9.0.

A gateway that reached too few validators advised `--force-block`, which risks a sibling. It now points to `lattice status`, and advises that option only for a block that is in doubt.

The cases `status_in_an_outage` and `hidden_quorum` failed before.
