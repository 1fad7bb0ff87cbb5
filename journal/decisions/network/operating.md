---
round: 1
topic: "The relay chain and the node"
summary: "A validator never founds an empty directory by itself, and stops at any panic."
---

# The validator as a process, the doctor and the explorer

**An empty directory is never founded.** The friendly default, to make a first record when there is
none, is exactly what lets a validator with a lost disk vote twice (R11). So only `lattice init`
founds, it refuses a second time, and a validator that finds nothing starts fenced.

**Whose directory is it?** A marker file with the genesis hash inside would be one more thing that
a flipped bit could turn into a refusal to start. The marker is an empty file, and its name says it.

**Two locks.** commonware's runtime locks its directory, but a second process then waits for ever,
and takes over silently when the first ends. Ours is taken first, and gives up after five seconds
with a message. It cannot give up at once: a killed process holds its lock until its last write ends.

**Panics.** The runtime stops for a panic in its own tasks, but the mesh and the API run on plain
tokio tasks, whose panics are swallowed. A panic hook ends the process instead, with code 70.

**The runtime syncs the whole file system when it starts** (`syncfs`). On a disk that others are
writing to, that may be most of a start. It is what makes an earlier run's unsynced writes durable
before we trust them, so it stays, and a start that it holds up for 2 s says so. Five such syncs
beside running compilers took 0.04 to 0.41 s.

**The doctor measures the dispute sum** with every checker busy at once, since cores that share a
cache or a neighbour do not add up. On the same 32-core machine a 5 MiB check took 13 ms with 2
checkers (20 validators) and 61 ms with 16 checkers (4 validators, load average 150). I first gave
disputes half of the checkers; the scheduler has three equal shares, so it is a third. The doctor
explains missed votes from the validator's mode, peers and counters. It does not count them from
certificates: those stop at the first quorum, so a healthy validator is often not in one.

**The explorer polls one summary** three times a second. An event stream would be lighter, but the
page would have to rebuild the state from it, and mend it after each gap. Its wait runs from
inclusion, because the log does not know when a block fell due; drills measure the whole wait. The
first real run showed empty middle columns: on a healthy network of 20, the draw, the approvals and
finality share one relay block, 0.2 s after inclusion. Such blocks now slide in from the left.

**The test of metric names paid for itself at once.** The stores' metrics had other names than
their source suggested, and labelled counters were not published at all before their first event.
