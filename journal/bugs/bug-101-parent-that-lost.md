# Bug 101: a post on a parent that had lost to a sibling was told to try again, for ever

**Fixed.**

**How it showed.** A tester of the clients suspected it by reading, and the test confirmed it. The parent was saved and never included, and a sibling of it or of an ancestor was final. Each post got 503, for as long as the chain had no block of its number.

**The cause.** No ruling ends a block that was never included, so the gateway took it for one that was still on its way.

**The fix.** Before it gives that 503, the gateway follows the parent's headers down to the number of the final tip. If they lead to another block, the answer is 409 `wrong-parent`.

**The test.** `a_parent_that_lost_to_a_final_sibling_is_called_wrong` in `gateway/tests/gateway/answers.rs` failed before.

**The cost.** A post on a parent that is not yet included can take up to 2 s longer to get its 503. If the headers cannot be fetched in that time, the answer is still 503.

**It came back.** A tester found on real processes that the last fix of [bug 53](bug-53-skipped-ruling.md) had undone this: validators may now give such a loser no stage, and the gateway took its header from the status.
It now falls back on `/v1/blocks/{id}/header`. `so_it_is_if_validators_give_only_its_header` shows it.
