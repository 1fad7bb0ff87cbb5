---
summary: "Version 4 on 500 virtual machines, 100 ms apart: the question, written before the runs."
---

# Version 4 on 500 machines

## The question

On 500 machines that are 100 ms apart, what is the p99 wait now that stages act on settled states and producers end on the quick
proof? Where does the rest of the wait go? And do the drill's hosts now all exit?

aaa20719 took 5.3 s on `full-reference`, 12 to 14 s on `full-target-light`, and 15.7 s from acceptance on `full-third-malicious`.
The targets are 3.0, 5 and 12 s. One machine cannot answer: 500 validators need 150 to 290 cores, and the simulator has no real TCP
and no uneven machines.
