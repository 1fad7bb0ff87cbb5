# Bug 1151: a dispute vanishes when its block lapses

**Fixed in part.** The test of the core at d3265877 found it. The list is fixed, and the second accusation is open.

A liar accused a slow, valid block, which then lapsed. `/v1/disputes` was empty until the trial ended, and meanwhile the same liar opened a dispute on another chain, in two runs of two.
A lapse moves the block and its dispute from the pending blocks to the trials. The route and `may_accuse` looked only at the pending blocks.

## The list

The explorer and the gauge `lattice_disputes` had the same mistake. All three now read `State::open_disputes`, which includes the trials that have an accuser. No rule reads it.
The route now orders the open disputes by when they were opened. The alert on open disputes also fires for an accused block whose trial lasts five minutes.
`a_dispute_stays_listed_when_its_block_lapses` fails without the fix. In the finder's script the dispute is now listed after the lapse.

## The second accusation

The protocol allows a validator one open accusation. With this bug a liar gains another each time that a block which it accused is put on trial. It is still disabled when the first of them is found valid.

The design is for `may_accuse` to count the trials that have an accuser, and for the drill's audit in `ledger.rs` to agree. That changes which votes are valid, so it waits for [a way to switch on a rule](switching-on-a-rule.md).
Having honest leaders leave such votes out changes no rule, but a lying leader would still include them.

The present rule was chosen on purpose, and `a_false_accuser_does_not_escape_by_a_lapse_and_an_honest_one_is_not_tied_up` asserts it.
A trial has no time limit. Under the strict rule, an honest accuser could accuse no other invalid block until its trial ends, and could only withhold its approval.
Before the switch, the simulator must show that liars cannot tie up enough honest checkers in that way. That test then keeps its assertion for the old version only.

`a_lapse_gives_an_accuser_no_second_accusation` is expected to fail.
