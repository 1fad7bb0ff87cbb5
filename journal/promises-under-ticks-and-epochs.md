# The promises, checked from outside under ticks, lapses and epochs

A model that wrote none of the changes since 585fc26 added P100 to P110 to [the list of promises](../testing/promises/PROMISES.md), and aimed new faults at them.
