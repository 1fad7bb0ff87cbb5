# Bug 49: checkers excuse too much, and most scenarios are never played

**Fixed in part.**

**What is done.** The simulator's checker remembers votes across a rollback ([bug 12](bug-12-old-disks.md)). Random seeds have wrong clocks, bad sectors and failed reads.
[A second check from outside](../testing/promises/README.md) is in the tree, and CI plays eight of its cases. Each open bug has a test that is expected to fail, and that turns CI red once it passes.

With `--default-pace` a seed's storm is played at the default block time. CI plays 48 seeds so, which takes about three minutes of one core. They found nothing.
Nor did 2,000 new seeds on ffa1c23, from 100,000, or 1,000 on f7e8981, from 200,000.

**What is left.** The seeds' liars turn honest when a quorum needs them. CI plays one scenario. The drill's audit asks again after "unknown". A drill [can date an acceptance late](changed-tests.md#the-time-of-acceptance-in-a-drill).
Most attacks have been played only in the simulator, and the search limits its hostile chains.

**The test.** `ci_plays_several_scenarios_on_real_processes` in `sim/experiments` shows the second of these, and is expected to fail.

**What it cost.** CI takes a few minutes longer.

**Who found it.** The review of commit 5a09828.
