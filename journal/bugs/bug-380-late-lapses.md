# Bug 380: A block that overruns can be pending for over a minute

**Fixed in part.** The first case below is fixed, and so is the second unless the silent validators stay up. A block lapses once two thirds have called it late. In two cases that came late or never, and the block then waits for its verdicts in overtime.
Only its own chain waits, and its try is not free. Other chains' checks go first.

**Rules that no machine compiles.** Interpreted time counts a sixteenth, so such a block is late only at 32 times its time: 26 s at the default 800 ms, and over two minutes at the cap of 4 s.
`a_block_that_no_machine_can_compile_ends_in_time` shows it. Counting that time in full would let a validator without compiled code blame an honest block, and a machine cannot tell a hostile module from its own slowness.
**So a run is now also late after 40 s of a reference core, under any engine,** and a backer declines it after 30. That test passes. The cost falls on an honest chain whose blocks take over 2.5 s, at the interpreter's worst factor of twelve:
a backer without its compiled code declines them, and they could lapse if half of the honest validators lacked it.

**A split, while validators are silent.** If s validators are silent, and between `faulty` − s + 1 and `faulty` honest ones finish the block within twice its time, then neither two thirds call it late, nor do `faulty` + 1 have a verdict.
The others finish it in overtime. That is soon, unless the block is many times slower on some machines than on others. A lower threshold would narrow this gap, and let liars with a few slow validators suspend an honest chain: see [the choice](../decisions/approval/lapses.md#how-many-must-call-a-block-late).
`a_block_that_fewer_can_finish_ends_in_time_too`, in `sim/costly_neighbours/lapses`, shows this case.

**An attempt that failed.** In [this patch](../../experiments/lax-backers/seconding.patch), a validator that has a verdict and is not overloaded also calls the block late, once `faulty` + 1 have done so for 15 s.
The split block then lapsed in time, with one or three quick validators of ten. But an honest backer also gave the last of the seven statements that make an honest block lapse, in `nor_do_they_if_its_checks_take_most_of_a_minute`. So it was left out: the bug delays only the chain that overran.

No rule on the relay chain's record can have both. In the split, `faulty` + 1 call the block late, `faulty` have a verdict, and `faulty` say nothing.
An honest block has the same record if the callers are the liars and one validator that mismeasures, and the silent ones are honest and slow.

**The fix for validators that are down.** A validator sees more than the record: it knows who is absent. So one that has a verdict now calls a block late after 40 s, if those who already do and the absent make two thirds.
Too few are then left to approve it. While the liars and the absent are a third together, as many honest validators have found it late as any lapse needs. In the honest block's test nobody is absent, so nobody gives way.

The split's test now passes unchanged, and `a_block_that_just_too_few_can_finish_lapses` has three quick validators.
**The cost** needs more faults than are promised for. With a third lying and another third down or cut off, one honest validator that mismeasures can have a block lapse that is unapproved after 40 s.

**What is left.** Liars that stay up, and only withhold their word on this block, still keep it pending. `a_block_that_few_can_finish_ends_in_time_although_the_liars_stay_up` is expected to fail.

**What would close it.** A chain could lose its place by a plain rule on age, such as 45 s without approval while other chains' blocks are final. We did not find one that liars cannot turn against a heavy honest chain.
