# Bug 31: a delivery never ended, and its chain was stuck

**Fixed.**

**How it showed.** After one wrong `head`, a lying backer had the block saved and gave a certificate that the relay chain never takes. The delivery had not ended after an hour, and the gateway
refused the corrected block. And behind a proxy that answers 413, `lattice submit` said only "is with its backers", for ever.

**Cause.** The delivery ran the rules once, and threw the verdict away if the block was saved, to wait for a dispute that never came. A proxy's HTML counted as a lie, and nobody was told.

**Fix.** The verdict is kept. A saved block with a flaw gets 12 s in which a dispute may end it with a proof, and then it is refused.
An error that is no problem document is reported by its HTTP status. It cannot end a delivery, since a liar can send it too. So an overdue delivery reports `Progress::Delayed`, with what most of its backers
last said. `submit` shows that, and a gateway logs it.

**A block that is too slow for every backer** never ended either. Its cause was an allowance that no backer could honour: at the old cap on fuel a run outlasted its certificate. Since [bug 41](bug-41-costly-blocks.md) the slowest valid block
takes 11 s, and a backer gives it 24 s, so only machines of under half the stated speed say `too-slow`. Once a third and one have said it, the delivery ends as `Undetermined`, which claims nothing, since a faster backer may yet sign.
In a large network that takes many groups, and until then the delivery says why it waits. A gateway keeps offering such a block, because a sibling would be a fork. The owner frees its number by changing the rules or their limits from that number on.
The tests are `a_block_that_is_too_slow_for_every_backer_ends`, which failed before, and the case `slow_backers`. That pauses real validators until a run takes over 24 s, and demands the ending and then a final replacement.
Before the fix its delivery had not ended after 120 s, and now it ends after 25 s. The case `too_slow` shows that a block near the cap becomes final.

**Tests.** `client/tests/crowds.rs` (`invalid_block`) is the first case. `cli/tests/one_liar.rs` (`proxy`) runs `submit` against a 413.

**Cost.** An invalid block whose dispute takes over 12 s ends as `refused`, and not as `invalid`. Both are true.

## The second reading

The fixed part held, by reading. The verdict is this machine's own, so a liar cannot have a valid block refused, and can put the refusal off by only 12 s.

**Who found it.** The review of commit 5a09828.
