# Bug 2183: In a short, deep overload a chain gets under half the mean service

**Open.** The long tier found it on a33eabe7. No answer was wrong, and no accepted block waited 26 s.

**How it shows.** In the 42 s of `scenarios/attacks/lax-backers.toml`, 20 equal chains offer seven blocks each.

| cores | liars | final blocks of a chain: mean, least | the drill |
|---|---|---|---|
| 4, as it asks | 5 | 4.4, 4 and 4.1, 3 | passed twice |
| 3 | 5 | 2.4, 1 both times | failed twice |
| 3 | none | 2.4, 1 | failed |
| 3, with a development build of 17f47d9e | none | 1.6, 1 | passed |

**The likely cause,** which is not proven. The liars play no part. A turn of all chains takes about half of the run, so a chain whose second block ends just too late counts as starved.
The simulator misses the rule in 42 s on two cores, and keeps it in 120 s. No fix was tried.

**The test** is `a_short_and_deep_overload_serves_every_chain_alike`, which plays that file in the simulator and is expected to fail.

## With the shortage rule

[Turns](../decisions/capacity/shortage.md) now go round in order. Simulated on 3, 2.1, 2 and 1.1 cores, the mean and the least were 3.4 and 2, 2.2 and 2, 2.1 and 1, and 0.9 and 0. On 1.1 cores fewer blocks become final than there are chains, so no rule can pass.
