# Bug 2901: on full machines, chains with four blocks a second fall behind

**Open.** It is a delay, and no promise was broken. [Among 500 machines of two cores,](../measurements/where-the-time-goes.md) the fast chains of `full-target-light` had a p99 of 20.3 s, and the other kinds 4.2 to 6.0. Earlier builds had 4.7 and 9.1 s, on other machines.
From acceptance the p99 was 6.6 s, so they mostly waited to be accepted. Validators often said that they were busy, so a shortage probably rationed them. The records do not show that flag.

That build lacked [the rule for validators with room](bug-2940-a-flood-began-a-shortage.md). **Does the released one do better?** We played both on 64 machines, in this order, for 30 s each.
All fast and quiet chains were kept, with 3 heavy and 13 standard ones. Each machine then sent 60% more than among 500, and was fuller.

| build | p50, s | p99 | the fast chains' p99 | p99 from acceptance | times that each validator said it was busy |
|---|---|---|---|---|---|
| cba5358c, the released code | 4.02 | 13.37 | 13.65 | 6.07 | 5.8 |
| bde2b999 | 3.55 | 11.89 | 12.16 | 6.04 | 6.5 |
| cba5358c | 3.59 | 10.37 | 10.61 | 6.17 | 6.7 |

**There it does not.** Those machines may be truly short, so this does not settle what it does among 500.

Next, record when a shortage begins and ends in the drill's report, and why each block waited for its acceptance. A chain's window of blocks that are not yet final could hold it up as well.
