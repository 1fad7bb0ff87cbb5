# Bug 381: A block gets more time to start than the registrar counts

**Fixed.** It was argued, and never played. The registrar counts 6 ms to start a block. [Its time](../decisions/approval/argument-lapses.md#a-blocks-time) has 25 ms for that, so that a noisy start neither puts off an honest chain nor has its short block declined.
A hostile chain can spend the difference on its rules, and is not put off for it.

At the default limit of 150 blocks a second that is 2.9 workers, or half as many in a large network. With full credits, it adds up to 14 s to the 24 s of work that six workers may have pending.

Counting 25 ms would close it, and would cost the target's 71 blocks a second 1.3 workers that they never use. We wrote that first, and then calculated that `full-target` would need 14.7 of its 14 workers.

**The fix.** A chain's account allows it the other 19 ms of two blocks. Runs that end within their reserved time earn that back, and anything beyond it puts the chain off like any overrun.
`a_chain_may_use_its_slack_now_and_then_but_not_in_every_block` tests it. The 2 ms a MiB that each further part may take are still not reserved. The link bounds them, to under one worker at the target's 97 MiB a second.
