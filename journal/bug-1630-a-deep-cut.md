# Bug 1630: After a deep cut of the bundles, the blocks that it spares wait for minutes

**Open.** A review of the orders found it by reading. No fix has been tried.

**The cause.** Unless a chain states a mean bundle, that is its limit. The mean changes at once, while the limit spares the queued blocks. Each of them then counts as many mean blocks against the rate.

**Why it is not plain to fix.** The cut frees capacity at once, which the registrar may grant to others. To weigh the spared blocks as before would overdraw it, and is a rule of the relay chain's state.
The command could keep the mean unasked, as it [keeps the time](bug-1022-a-cut-of-time.md), but then no cut would free anything.

**The test** is the case `deep_cut`, which is expected to fail. With `--control` the order keeps the mean, and it holds.
