# Bug 2580: a queue that two orders had overtaken lost blocks on its way to version 4

**Fixed.** It was never released.

**The cause.** Versions 2 and 3 keep up to 32 sets of replaced rules, and version 4 had a place for one. That one was put in force, and the chain's newest rules became the *next* ones, which any order overwrites.
So there were three ways to lose a block that had got 200: its rules were in the middle, or they were the newest and an order came before its inclusion, or they were those of a named upgrade and an order came at any time before that.
The third was found while mending the other two.

| option | why, or why not |
|---|---|
| Refuse the change while a chain has two replaced sets | The old validators decide when to close, and run the old program. An idle chain keeps its sets for ever, so any owner could hold up the network |
| Sign the queue again under the newest rules | A block's team has been told what it does. Another module can do something else, or reject it |
| Make orders wait until the old queue has drained | Nothing shows that on an idle chain, and its owner could keep the registrar's cut out |
| **Carry every set, in a list that only shrinks** | Chosen. The newest rules arrive in force, where no open order can take them away |

Version 3 needed a stamp on each set to tell which ones a block ends. Reversing the sets of one order does the same without it: a block that passes over one ends all before it. So a proof's schedule needs no new field, and producers follow the relay chain's rule from it.

**The tests** are `relay/tests/machine/old_queues.rs`, and the cases `overtaken_queues_from_2` and `overtaken_queues_from_3` with the old programs.
**The cost** is about 130 lines and 12 bytes a chain. Replaced modules count against a chain's quota until a block or a named order ends them, as in version 3. While they last, a post under the newest terms may wait for an inclusion before its 200.
