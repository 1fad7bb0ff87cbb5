---
summary: "An accusation of an approved block still disputes all of its chain's approved blocks. Joining none would spare only a fifth of the workers."
---

# Joining fewer blocks to an accusation gains little

**The problem.** An accusation of an approved block disputes [all of its chain's approved blocks](../../bugs/bug-23-late-accusations.md), so that disputes cannot add up. Capacity is sized for every block being disputed. Could it be less, if fewer were joined?

All of this is calculated, and none of the options was built.

**The most that can be gained.** In `full-target` the chains may have 649 s of work pending. With joining, sixty accusations dispute 96% of that.
With no joining at all, 199 liars still dispute the 120 heavy blocks and 79 standard ones, which is 58%. An honest validator would then check 40% of the work, for 51% now: eleven workers for fourteen.

| option | what it costs |
|---|---|
| Join only blocks that were included over 10 s ago. | Liars wait for that, and still join two thirds. The younger blocks can be accused in turn, which adds up to 10 s. |
| Join only from a chain's second accusation on. | 120 liars then do what sixty do now, and each chain can be held for one more dispute. |
| Join twice as many with each accusation of a chain. | A heavy chain takes four liars and a standard one three, so 158 still dispute them all. A fast chain can be held for seven disputes. |
| Vote for a joined block unchecked, on the word of its certificate. | The vote can end before a late honest verdict comes, which closes the block to accusation. |

So the rule stays. The simulated floods do not need a change either: their liars accuse new blocks, which join nothing.
