# Bug 1528: a kept message could not be taken after a change of validators

**Fixed in part.** The check of the record against the promises found it.

A receiver had a message on disk, and slept until the sender's next bundle had expired and the validators had changed. The message then needs a proof of the new epoch, which leads from it to the sender's newest mailbox.

**If that block sent nothing,** `Client::anchor` failed only because it asked for the bundle. It now takes the mailbox that validators keep. The case `anchor_in_a_mailbox` failed before.

**If it sent a message that is lost,** the way to the newest root needs that message's hash, which nobody has. That stranded every message that waited, and without an anchor the rules could not even skip them.
But the mailbox and later letters have the roots of some subtrees around the lost message. So `Client::anchor` now steps back to the start of each larger one, until one is known. All before that can be taken.
The case `messages_far_from_a_lost_one` failed before, and now takes four of five. It costs one search for each step, with growing pauses.

The kept messages within that subtree stay stranded. They are all that wait if the lost one is the last, and the count is a power of two. The case `message_before_a_lost_one` is expected to fail.

| option | why not |
|---|---|
| Let the old epoch's proof count | Retired keys could then forge messages. |
| Have validators keep every message's hash | Any sender could grow that without bound. |
| Keep the hashes until the receiver has taken them | It needs a payer and a new format. It has not been tried. |
| Prove the kept letter's block as an ancestor of the sender's tip | A letter's proof has no such kind, so validators would need a new rule. The headers between expire too. It was not built. |

No gateway can do more by itself, since nobody has the hash that the present rules demand. [The outbox passes over stranded messages](bug-2100-the-outbox-and-stranded-messages.md), so they hide no later ones.
