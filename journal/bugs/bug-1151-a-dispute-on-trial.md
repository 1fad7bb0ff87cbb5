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

The strict rule would have `may_accuse` count the trials that have an accuser. It was not put into [version 3](../decisions/epochs-and-versions/switching-on-a-rule.md), because liars could then tie up the honest accusers.

1. A hostile producer and two backers fill one chain's window with slow invalid blocks, from 16 to 256 of them.
2. Different checkers finish different blocks first, and each accuses its own. The first block lapses before those disputes end, and takes them all to trial.
3. Trials run one at a time and have no clock. In a network of up to 24, even the least window has a block for every honest validator, and the largest has among 384.

An invalid block on another chain would then get no accusation, no approval and no lapse. It would stay pending and its backers unpunished, which breaks the 60 s and the promise that any bad verdict opens a dispute.
`one_chains_trials_cannot_tie_up_every_honest_accuser` reaches that state, and shows that the present rule still convicts. How often real timing gives step 2 was not measured. Liars may choose the delays, so once is enough.

The present rule costs nothing that the limit is for. The limit bounds the work that false accusations cause, and a lapsed block is tried by everybody whether it was accused or not. So a liar never has more than one dispute open that would not be open without it.
It breaks the letter of "one open accusation", and none of the README's five promises. `a_lapse_gives_an_accuser_no_second_accusation` is expected to fail for that reason.
