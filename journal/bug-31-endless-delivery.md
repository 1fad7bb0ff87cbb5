# Bug 31: a delivery never ended, and its chain was stuck

**Fixed in part.** A valid block whose rules run too long for every backer still does not end.

**How it showed.** After one wrong `head`, a lying backer had the block saved and gave a certificate that the relay chain never takes. The delivery had not ended after an hour, and the gateway
refused the corrected block. And behind a proxy that answers 413, `lattice submit` said only "is with its backers", for ever.

**Cause.** The delivery ran the rules once, and threw the verdict away if the block was saved, to wait for a dispute that never came. A proxy's HTML counted as a lie, and nobody was told.

**Fix.** The verdict is kept. A saved block with a flaw gets 12 s in which a dispute may end it with a proof, and then it is refused.
An error that is no problem document is reported by its HTTP status. It cannot end a delivery, since a liar can send it too. So an overdue delivery reports `Progress::Delayed`, with what most of its backers
last said. `submit` shows that, and a gateway logs it.

**Still open.** `too-slow` is a backer's word about its own machine, and a faster backer may yet sign, so no ending would be true. The delivery now says why it waits, but the chain cannot go on with another block through
the same gateway. No fix was tried. The test is `a_block_that_is_too_slow_for_every_backer_ends`, in `client/tests/deliveries/refusals.rs`.

**Tests.** `client/tests/crowds.rs` (`invalid_block`) is the first case. `cli/tests/one_liar.rs` (`proxy`) runs `submit` against a 413.

**Cost.** An invalid block whose dispute takes over 12 s ends as `refused`, and not as `invalid`. Both are true.

## The second reading

The fixed part held, by reading. The verdict is this machine's own, so a liar cannot have a valid block refused, and can put the refusal off by only 12 s. The open part was not tried.
