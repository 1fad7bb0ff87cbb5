# Bug 503: on an overloaded host, blocks wait over 60 s across two changes of validators

**Open.** Three causes are fixed, but with far too little CPU the waits remain. The drill `a_drill_changes_its_validators_while_some_lie_and_some_crash` has two changes within 20 s,
so up to 34 validators run at once. That takes 1.9 cores. On a host with a load average of 150 to 300 it broke the 60 s four times. No honest validator was punished.

We played it again on 7 cores, and on one core beside four busy loops. Other work also used those cores, so the starved runs cannot be compared with each other.

| program | cores | longest wait |
|---|---|---|
| 1496c9eb | 7 | 0.55, 0.82 and 1.63 s |
| 1496c9eb | under 1 | 66, 57 and 76 s. Beside 20 and 40 loops, under 5 of 50 blocks were final |
| with the first two fixes | under 1 | 80 s, and then 2 of 50 final |

**Most of it is the shortage itself,** as in [bug 45](bug-45-too-little-cpu.md). Backers say that they are overloaded, and take one block of a chain at a time. Each takes about its interval, so a queue never shrinks.
The chains arrived within 2 to 12 s of each closing in every run. But each crossing added up to 20 s to that queue:

1. **Reads multiplied.** Each poll for a block that was not there yet made a validator survey the last epoch, whose validators each surveyed the one before. A denial among 600 would take 201² requests, or 201³.
   A poll now goes to one old validator, and the library asks each epoch itself.
2. **A producer needed a current tip to cross.** That takes a relay block within 4.5 s, and each failed try asked every validator. Any proven tip of the new epoch will do, and it now takes one.
3. **The drill's producer signed its whole queue before it handed any block in.** That took 13 s in the run of 80 s. It now hands each in at once. We have not starved it since.

We did not measure each fix alone. The suspected rest of 60 s by a new backer's pace rule did not show.

**Not explained.** In the runs that left most blocks unfinished, the drill's own process fell over a minute behind: it read no relay block, and its requests timed out, while the validators' logs went on.
It may only be starved, or may block on a lock. Its audit then reports forks that are only blocks which it has not read.

The test is back in the landing check, unchanged, where its cores are its own.

`blocks_end_within_a_minute_across_two_changes_on_a_starved_host`, in `sim/shortages`, is expected to fail. Blocks wait 114 s and more there, and 7 s without the changes.

In that copy the closed epochs' relay chains go on beside the new one, so 34 validators share the CPU of ten. With twice the CPU the longest wait was 26 s, and with three times 6 s.
Admission is not the cure: with the pace's delay and the backers' queues both unlimited, it was 89 s.
