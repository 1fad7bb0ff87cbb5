# Bug 38: `thin-links` breaks the 60 s

**Open.**

**How it shows.** With links of 20 Mbit/s and a quarter of the validators down for 24 s, the longest wait on real processes was 71.8 s at 5a09828. Nobody attacks.

**The cause.** [A patch that did not land](../experiments/thin-links-and-layout/README.md) found six causes, most of them in saving. It kept the 60 s, but missed the scenario's own limits and slowed `second-crash`.
It has not been brought back, and why it slows `second-crash` is still not known. Bugs 39 and 40 are likely to be part of the cause. The drill has not been played since their fixes.

**The test.** `thin_links_keeps_its_limits` in `sim/late_scenarios` plays the file in the simulator, with slow start, and is expected to fail. Before the fixes of bugs 39 and 40 its longest wait was 93 s.

**Who found it.** The review of commit 5a09828.
