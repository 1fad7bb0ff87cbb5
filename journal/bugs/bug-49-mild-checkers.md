# Bug 49: checkers excuse too much, and most scenarios are never played

**Fixed in part.**

**What is done.** The simulator's checker remembers votes across a rollback ([bug 12](bug-12-old-disks.md)). Random seeds have wrong clocks, bad sectors and failed reads.
[A second check from outside](../../testing/promises/README.md) is in the tree, and CI plays eight of its cases. Each open bug has a test that is expected to fail, and that turns CI red once it passes.

With `--default-pace` a seed's storm is played at the default block time. CI plays 48 seeds so, which takes about three minutes of one core. They found nothing.
Nor did 2,000 new seeds on ffa1c23, from 100,000, or 1,000 on f7e8981, from 200,000.

**Attacks on real processes.** Eight of the liars' 26 behaviours were in no scenario and no case: `forge-certificates`, `forge-entries`, `forge-pieces`, `withhold-commitments`, `replay-nonces`, `lone-dispute`, `serial-dispute` and `linger`.
Many others were only in scenarios that CI does not play. The three drills of `scenarios/attacks` have all 26, and the long tier plays them.

The search's five strategies had run only in the simulator. Their rules now live in `testing/adversary`, where `lattice-rogue` applies them too, and the cases of `attack_cases.py` read the same files.
The two with hostile producers are only approximated: their blocks wait for parents that never come, and twelve chains stand for forty. [One page](../reviews/promises-at-the-hand-over.md) has all the runs.

**More acts.** We played 34 that no tier had, once each and on shared cores: 23 on a33eabe7, and 11 on programs with the first fixes after it. 32 held, and the long tier now plays them, which adds about 50 minutes to its step `acts`.
`removals` and `rot` showed [bug 2184](bug-2184-a-restart-of-mended-disks.md). `starts` and `backers` were cut off unjudged, and there was no time for the other 15.

**What is left.** Those networks have at most 19 validators, where there are no parcels, and a lap of hostile leaders is short. The drills do not show that each forgery reached the check that it aims at.
The long tier plays 43 of the promise check's 62 acts. The seeds' liars turn honest when a quorum needs them, and the search limits its hostile chains.
The drill's audit asks again after "unknown", and a drill [can date an acceptance late](../reviews/changed-tests.md#the-time-of-acceptance-in-a-drill).

**The tests** are in `sim/experiments`. `ci_plays_every_behaviour_on_real_processes` and `ci_plays_the_long_plans_of_faults` pass, and `ci_plays_every_plan_of_faults` is expected to fail.

**What it cost.** The drills take four minutes, and the five cases three to eight each.

**Who found it.** The review of commit 5a09828.
