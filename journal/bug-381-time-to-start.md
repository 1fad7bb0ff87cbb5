# Bug 381: A block gets more time to start than the registrar counts

**Open, and argued only.** The registrar counts 6 ms to start a block. [Its time](../docs/protocol/lapses.md#a-blocks-time) has 25 ms for that, so that a noisy start neither puts off an honest chain nor has its short block declined.
A hostile chain can spend the difference on its rules, and is not put off for it.

At the default limit of 150 blocks a second that is 2.9 workers, or half as many in a large network. With full credits, it adds up to 14 s to the 24 s of work that six workers may have pending. No test shows it.

Counting 25 ms would close it, and would cost the target's 71 blocks a second 1.3 workers that they never use. A chain's account could instead allow 25 ms for one block, and 6 ms on average.
