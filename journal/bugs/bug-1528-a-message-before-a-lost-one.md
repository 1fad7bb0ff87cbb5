# Bug 1528: a kept message could not be taken after a change of validators

**Fixed.** The check of the record against the promises found it.

A receiver had a message on disk, and slept until the sender's next bundle had expired and the validators had changed. The message then needs a proof of the new epoch, which leads from it to the sender's newest mailbox.

**If that block sent nothing,** `Client::anchor` failed only because it asked for the bundle. It now takes the mailbox that validators keep. The case `anchor_in_a_mailbox` failed before.

**If it sent a message that is lost,** the way to the newest root needs that message's hash, which nobody has. That stranded every message that waited, and without an anchor the rules could not even skip them.
But the mailbox and later letters have the roots of some subtrees around the lost message. So `Client::anchor` now steps back to the start of each larger one, until one is known. All before that can be taken.
The case `messages_far_from_a_lost_one` failed before, and now takes four of five. It costs one search for each step, with growing pauses.

The kept messages within that subtree stayed stranded. They were all that waited if the lost one was the last, and the count a power of two. These options were put off then:

| option | why not |
|---|---|
| Let the old epoch's proof count | Retired keys could then forge messages. |
| Have validators keep every message's hash | Any sender could grow that without bound. |
| Keep the hashes until the receiver has taken them | It needs a payer and a new format. It has not been tried. |
| Prove the kept letter's block as an ancestor of the sender's tip | A letter's proof has no such kind, so validators would need a new rule. The headers between expire too. It was not built. |

**The root fix** is the third: [a sender's keepers](../decisions/gateway/who-keeps-a-message.md) keep its untaken messages, and the hashes of those that find no room. The case `message_before_a_lost_one` now holds.
Beyond 100,000 such hashes for one sender they merge in pairs, and a loss can then still strand a few messages. [The outbox passes over stranded messages](bug-2100-the-outbox-and-stranded-messages.md), so they hide no later ones.
