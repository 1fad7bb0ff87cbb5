# Bug 46: the odds of the 60 s are too kind

**Fixed in part.** The ceiling's odds are now true at every size. A third of liars can no longer keep a view's deadline from growing. A founder's choice of leaders ends ten views after the first chain can come.

**How it showed.** The review found it. By the exact binomial, the ceiling at 20 s failed a bare quorum once in 10⁵ among 13 validators, where the protocol said once in 10⁹.

**The cause** was the normal approximation in `policy/src/assignment.rs`, which is poor near the last level.

**The fix.** The approximation now only says where to begin, and the level rises until the exact tail is small enough.
`after_20_s_the_ceiling_fails_a_bare_quorum_once_in_a_thousand_million` failed before.

**The cost.** In a small network the ceiling of a block that is over 2 s old rises sooner, so a few more validators may be called to check it.

## The deadline

**How it showed.** If honest blocks just missed the deadline and a third of the leaders lied and were quick, it did not grow, and only liars' views succeeded.

**The cause.** A success forgave two time-outs, so one liar cancelled two honest leaders. And once the deadline had grown, three quick views brought it down again, however many honest views had needed it in between.

**The fix,** in `policy/src/deadline.rs`. A second count forgives one time-out for a success, and lengthens the deadline when it passes 15. Against a third of quick liars that takes about 45 views.
A third count lets each view that had no time to spare hold off one step of the fall, up to eight. In both, every view weighs the same, so the honest majority decides.

**Tests.** `quick_liars_do_not_put_off_its_growth` and `quick_liars_do_not_take_its_growth_back` failed before. `liars_that_succeed_at_the_last_moment_do_not_keep_it_long` guards the other side.

**The cost.** Liars who let their own views fail lengthen the deadline a little more often. By `experiments/wait-bound.py`, a block without a dispute exceeds the 60 s once in 46,000 times, where it was once in 64,000.
The odds with a dispute are the same. After a slow spell the deadline begins to fall up to eight views later, and liars who succeed at the last moment can halve the speed of its fall. The script does not model those liars.

**What was not kept.** One count that forgives one time-out and passes 12 is simpler, but gives once in 17,000. With 15 it adapts three views later to slow blocks when nobody lies.
Remembering six tight views still let quick liars fail over a tenth of the honest views on some seeds. With eight it is 2% on a usual seed, where it was 90% before the fix. Ten let slow liars keep the deadline long.

**Its limit.** The 45 views take about a minute, and the honest among them fail. One view looks the same whether a liar withheld its block or an honest block was late, so a count that decides sooner is also fooled more often.

## The first leaders

Until the first beacon the order of leaders follows from the genesis, so whoever has the last word on that can try many. `a_founder_cannot_choose_the_first_leaders` in `consensus/src/rotation.rs` is expected to fail.
Each further liar at the head of the order costs about three times as many tries. At first no fix was built, for these reasons:

- Seeding the order with the beacon's public key, and not the genesis's hash, would pass that test, which varies only the nonce. It would cure little: the founder who deals last sees the others' commitments, and can try many of its own.
  The same holds for every other part of the genesis that somebody picks, and for an order without a seed, since validators are listed by keys that they pick.
- So the seed must be a value that nobody can compute until the genesis is fixed, such as the beacon's signature on the genesis's hash. That needs shares of it to be exchanged, in the ceremony or among the running validators, which is a new message.
  It also changes the leaders of every seeded test, unless the genesis has a setting for it.

[Version 3](../decisions/epochs-and-versions/switching-on-a-rule.md) is that setting, and the message exists already: the beacon of height 0 is a quorum's signature on the genesis hash. Validators make it as they start.
No registration is taken before it is on the relay chain, or the founder's leaders would hold it back. It takes effect after ten views, where later seeds take a period.
A successor's *ready* is that same beacon, and now reseeds it too. Its hash had been thought safe, but the leader of the adoption can vary the opening.

To hold chains back until the seed is in effect would end the ten views too, but every new network would idle for ten seconds. With fewer views, validators that apply a block late disagree on more leaders.
The tests are in `relay/tests/machine/first_leaders.rs`. The cost is one beacon, for which a first registration waits.

## What is left

The first leaders themselves are still the founder's, so that test still fails. The chains of a carry-over do not wait for the beacon, but there the chooser is the registrar, who can stop them anyway.

The leader of the block that sets a later seed can pick among the few beacons that are waiting. No test shows that.

A disputed block may still exceed the 60 s once in 240 times, if an attack wastes every allowance. That counts whole deadlines, which [the hurry](../decisions/consensus/hurried-views.md) now mostly spares.
It does not shorten a long run that a founder has chosen, since six stalls in eight views bring the whole deadline back.

**Who found it.** The review of commit 5a09828.
