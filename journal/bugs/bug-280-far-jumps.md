# Bug 280: Jumps through large code take longer than their fuel counts as

**Fixed** by [declared time and lapses](../decisions/approval/lapses.md): fuel now bounds only a trial. The relay chain counted a block as 6 ns for each fuel at worst. Two megabytes of code that is mostly jumped over miss the cache at every jump, which costs 2 fuel.

Nanoseconds for each fuel in the interpreter, in two runs each, on a machine whose caches other programs were thrashing:

| what is jumped over | d7b9d78 | with the meter in the module |
|---|---|---|
| two indirect calls | 2.7, 3.3 | 9.9, 9.4 |
| four `memory.grow` | 7.7, 4.1 | 7.0, 9.1 |
| arms of uneven length | 4.0, 5.7 | 3.5, 11.8 |

So d7b9d78 could pass the figure too, and [the meter](../decisions/rules/metered-modules.md) has made it about twice as bad. The example `fuel` has the first row.
Compiled code is no better at this, and is [given up](../decisions/rules/compiled-runs.md). That attempt can add 2 ns for each fuel to a block, ever more seldom.

**What it broke.** Other chains kept their share of the workers. But the bound on a hostile chain's own blocks and disputes was too low by that factor.

A dearer branch would have made valid blocks invalid, and the next shape would have beaten it.
