# A fetch gives up the silent when the answers stop

**The problem.** With a third withholding their chunks, a burst's p99 was 4.7 s where it is 3.1 when calm. Requests to liars filled the window until a time-out of at least 400 ms, and so did a third of their replacements.

**What was built.** Once half of the holders asked up to some moment have answered, and then none for 100 ms, the rest no longer count. They are not blamed, and their chunks are still taken.
Holders who answered in time are asked first, then the untried, and then the silent.

Simulated: 200 validators, 66 of whom withhold, and bursts of 5 MiB. Seeds 9, 10 and 11.

| | mean, ms | p99 | chunks sent, kB/s |
|---|---|---|---|
| Before | 3437, 3328, 3362 | 4702, 4638, 4741 | 4130, 4191, 4488 |
| With this, and settled states | 3032, 3067, 3091 | 3651, 3922, 3727 | 4518, 4539, 4739 |

[Settled states](../consensus/settled-states.md) are about 0.1 s of that. We did not measure the two rules apart.
In a calm burst among 500 rented machines, the mean went from 4145 to 4138 ms, and the bytes did not change.

**What it costs.** Under that attack, 8% more chunks are sent. Liars who answer fastest can now fill the whole front of a validator's order, where they had half.
If they then all fall silent at once, that validator's fetches wait for one time-out, and they become suspects. No test plays that.
