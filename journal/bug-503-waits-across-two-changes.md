# Bug 503: on an overloaded host, blocks wait over 60 s across two changes of validators

**Open.** The drill `a_drill_changes_its_validators_while_some_lie_and_some_crash` has two changes within 20 s, so up to 34 validators run at once. It had 6 cores
and a disk that it shared with other work. It passed once, and broke the 60 s in each of four later runs.

| the host's load average | result |
|---|---|
| about 35, before the credit, ticks and readers' nonces | passed, in 56 s |
| about 150 | 98 s, from [bug 502](bug-502-a-crossing-waited-for-denials.md), which is fixed |
| about 300 | only 15 of 50 blocks were final after 140 s. Nothing was pending at 50 s. **We have no logs of it, and do not know the cause** |
| about 250 | all final, and the longest wait was 72 s. Both changes completed. Relay blocks came up to 8 s apart |
| about 200, with the disks in memory | 22 of 50 final after 140 s. The second epoch made 5 relay blocks in 27 s, and the third began 54 s late. No logs |
| about 210, the same without changes, among 13 | passed, with a longest wait of 53 s |

No honest validator was punished.

Starvation may be the whole cause: a drill of 20 validators whose change never took effect waited 73 s on that host, also before its blocks were saved.
But the two unfinished runs may be stalls. Two suspects:

- A backer's pace rule takes a new epoch's first open block for a delay of 10 s, since it has seen no approval yet. An overloaded backer then rests the chain for up to 60 s.
- A producer needs several reads in a row to cross, and each waits for a relay block. It begins again if the next epoch closes meanwhile.

The test is unchanged, and is in the long tier until this is understood. First play it on a quiet machine, and copy the validators' logs from `--dir` before it ends.
