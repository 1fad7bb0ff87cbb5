# Bug 560: a thousand validators that are short of CPU fall behind under attack

**Open.** In `full-thousand-malicious` on 150 machines of 4 cores, the longest wait was 68 s on c1d756ad. Every block became final, and nothing was wrong but the time.
Each validator has 0.6 cores there, where the fitted genesis states two workers.

Packets took most of the CPU, and disputes called more checkers than they needed. After [the changes](../measurements/full-load-fifth-round.md), the longest wait was 46 and 54 s in two runs.

**Those runs had only 55 s of the scenario's 120.** The machines still finish about 40 blocks a second where 50 are due. So the wait grows while the load lasts.
**The whole scenario broke the 60 s,** in its one run, on slower machines: the median was 64 s, and 81 of 5,920 blocks were not yet final at its end.

`validators_with_under_a_core_each_keep_up_under_attack`, in `sim/shortages`, shows the growing wait among sixteen, and is expected to fail. Its cores go to checks, so it does not show the cost of packets. The simulator charges nothing for packets. [A hundred validators](../../experiments/shared-packets/hundred.toml) with `--cores 0.6` do wait 63 s there, but that takes four CPU-minutes and is a plain want of cores for checks.

With [the shortage rule](../decisions/capacity/shortage.md), the copy's longest wait from acceptance fell from 26 to 18 s. The wait from when a block was due still grows, as it must while more is offered than can be checked. The thousand were not played again.
