---
summary: "The drill `dispute-flood` misses its p99 of 30 s."
---

# Bug 212: `dispute-flood` misses its p99

**Open.** No answer was wrong, and the 60 s were kept.

**How it shows.** The drill was played once on 7f53995, with 600 validators on 32 quiet cores. All 177 disputes ended, and the last invalid block after 16 s. But the p99 of the wait was 44.2 s against 30, and the longest was 55.0 s.

**The cause is not known, and no fix was tried.** From acceptance the p99 was at least 25.8 s, so part of the wait was spent being refused. The drill was not played on an older commit on that machine, so it is not known whether a fix made it slower.

**The test.** Only `lattice drill scenarios/dispute-flood.toml` shows it. That needs 32 cores, and CI does not play it.

**Who found it.** [The drills after the last fixes](../experiments/final-runs/README.md).
