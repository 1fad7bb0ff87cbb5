---
summary: "Where the time goes in version 5, with a machine for each of 500 validators, before and after the work on speed."
---

# Version 5 on 500 machines

## The first question

What do the reference, the target's load and a third attacking take on 38ec8e39, and on what do the machines spend their cores? Is the shortage rule why the target's load went from a p99 of 5.1 s to 19.8?
One machine cannot answer, since 500 validators need 150 to 320 cores. Nor could 64, which [were truly short](../bugs/bug-2901-fast-chains-fall-behind-on-full-machines.md).
