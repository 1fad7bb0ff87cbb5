# Bug 4700: where a block's way takes 12 s without any queue, a shortage lowers throughput

**Open.** It costs time, and no promise is broken. The long tier found it: the control of `a_flood_of_disputes_keeps_its_limit_on_a_crowded_host`, which has no liars, took 32.6 s against 30.

**The cause.** Its 61 validators share 0.75 cores, and the relay chain's fixed costs take most of that. So a block needs about 12 s from its grant to its ruling, however few are pending. A shortage grants what becomes final in 12 s, so throughput has no reason to rise from where it began.
About 7 blocks then became final in 6 s. With shortages switched off, the backlog left at 14 to 16 in larger relay blocks, and the longest wait was 24.6 s.

**What was tried.** [Measuring anew](../decisions/capacity/a-shortage-measures-anew.md) left four seeds at 30 to 35 s. [A horizon of 24 s](../decisions/capacity/past-the-knee.md#not-kept) gained 1.5 s on average, and cost accepted blocks 6 s. In so short a run the first stop matters most, and that is what protects a network that is far too slow.

**The test** is `a_crowded_host_keeps_its_limit_without_liars`, which is that control on four seeds, and is expected to fail.
