# Bug 2901: on full machines, chains with four blocks a second fall behind

**Fixed.** Our own drills found it. It was a delay, and no promise was broken. [Among 500 machines of two cores,](../measurements/where-the-time-goes.md) the fast chains of `full-target-light` had a p99 of 20.3 s, and the other kinds 4.2 to 6.0. Earlier builds had 4.7 and 9.1 s, on other machines.
From acceptance the p99 was 6.6 s, so they mostly waited to be accepted. Validators often said that they were busy, so a shortage probably rationed them. The records do not show that flag.

That build lacked [the rule for validators with room](bug-2940-a-flood-began-a-shortage.md). **Does the released one do better?** We played both on 64 machines, in this order, for 30 s each.
All fast and quiet chains were kept, with 3 heavy and 13 standard ones. Each machine then sent 60% more than among 500, and was fuller.

| build | p50, s | p99 | the fast chains' p99 | p99 from acceptance | times that each validator said it was busy |
|---|---|---|---|---|---|
| cba5358c, the released code | 4.02 | 13.37 | 13.65 | 6.07 | 5.8 |
| bde2b999 | 3.55 | 11.89 | 12.16 | 6.04 | 6.5 |
| cba5358c | 3.59 | 10.37 | 10.61 | 6.17 | 6.7 |

**There it does not.** Those machines may be truly short, so this does not settle what it does among 500.

## The cause and the fix

A shortage granted by a mean from before it began, and so held the machines to that. Only fast chains had too little in hand to sit it out. It now [measures the machines anew](../decisions/capacity/a-shortage-measures-anew.md), and ends once it holds nobody back. A drill's report says when each shortage began and ended.

**That this was the cause among the 500 is inferred,** from a model that gives the same picture. On 38ec8e39, which has the rule for validators with room, no shortage began there, and the fast chains' p99 was 6.45 s.

**The test** is `a_shortage_that_the_machines_do_not_need_delays_no_chain_for_long_and_ends`. Its fast chain waited 9.1 s for a grant before, and waits 4.6 now.

**The cost.** Fast chains can have twice as many blocks on their way in a shortage, within the same room.
