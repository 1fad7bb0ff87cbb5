# Bug 2140: two tests stalled around a change of validators

**Fixed in part.** One was a race in the test. The other shows as [bug 503](bug-503-waits-across-two-changes.md) does, which stays open. We found no regression.

**How it showed.** In one run of `slow_real_time` on 579e330d, which shared 16 cores with 16 Python cases. The logs were not kept, so both causes are inferred from runs that fail alike.
Ports did not clash: each Python network has a loopback address of its own, and ports from 17,000 up. The two tests use lower ones.

## The gateway that slept through four changes

It "gave up waiting until the old epoch has come so far". The test asked an epoch whether it may switch off only after the next change.
But a minute after it may, an epoch retires by itself, and nobody answers any more. Under heavy load, the validators retired within a second of the test's stop in two runs of eight.

With one operator's `join` paused for 110 s, the test failed with that message. It now also goes on if all of that epoch have ended with success and left their mark, and passes with the same pause.
It still fails if the test's own process stands still for over a minute during a change.

## The drill with liars and crashes

It waited 74 s, and left 3 of 50 blocks unfinished. We played it on 14 cores that compilers kept full. Three at once waited 17 to 50 s at first.
At a load average of 400 they waited 63, 69 and 76 s, with 0.3 to 0.5 of the 1.9 cores that each needs. Most of a wait was before the block was saved, while backers said that they were overloaded.
Validators that share a host also give their checks a low priority, so any busy neighbour starves those first.

Then the programs of both commits played it side by side:

| cores | 57e10ceb | a33eabe7 |
|---|---|---|
| 14 that others kept full: the longest waits of five pairs | 18, 21, 23, 23 and 59 s | 13, 22, 24, 24 and 50 s |
| One such core for both | 10 of 50 final | 11 of 50 final |

All 20 runs on 14 cores finished every block. In both runs on one core, the audit also named a relay block "that is not the log's", as it does in bug 503 when the drill has not read so far.
CI now gives this step its cores to itself.
