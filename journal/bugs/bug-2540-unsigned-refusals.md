# Bug 2540: one proxy has a gateway drop sound blocks

**Fixed.** [A review](../reviews/review-of-halts-anchors-and-revivals.md) played it, as its finds 1 and 6.

**The cause.** Hand-ins asked for no [signed word](../decisions/reads/signed-words.md), yet deliveries counted `too-slow` up to `faulty`+1, and proxies' 4xx answers too.

| option | verdict |
|---|---|
| The layer that signs all other answers | It hashes the request, which is a second pass over each bundle at three backers. It cannot sign a stream's last line, and an early refusal has read only part of the body. |
| Sign every refusal | Strangers would get a signature for each replayed header, and no client counts the others. |
| **Sign only `too-slow`, for a nonce and the block's id** | Chosen. The id fixes the bundle, which is checked before it runs. A signature follows a run that its chain has paid for. A sound block's hand-in grows by 85 bytes. |

Without the nonce, one true overrun could be replayed as the two that a delivery asks of each backer.

A proxy's own refusal can have no signature. So it is now a delivery's progress, and not its end. `lattice submit` still gives up on it, with "may or may not be final", since only its user can mend the proxy.

**The tests** are the case `made_up_overrun`, which fails on the program before the fix, and `a_proxy_cannot_call_a_block_too_slow`.
