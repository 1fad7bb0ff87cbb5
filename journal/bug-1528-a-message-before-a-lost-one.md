# Bug 1528: a kept message could not be taken after a change of validators

**Fixed in part.** The check of the record against the promises found it.

A receiver had a message on disk, and slept until the sender's next bundle had expired and the validators had changed. The message then needs a proof of the new epoch, which leads from it to the sender's newest mailbox.

**If that block sent nothing,** `Client::anchor` failed only because it asked for the bundle. It now takes the mailbox that validators keep. The case `anchor_in_a_mailbox` failed before.

**If it sent a message that is lost,** the way to the newest root needs that message's hash, which nobody has. The case `message_before_a_lost_one` is expected to fail.

| option | why not |
|---|---|
| Let the old epoch's proof count | Retired keys could then forge messages. |
| Have validators keep every message's hash | Any sender could grow that without bound. |
| Keep the hashes until the receiver has taken them | It needs a payer and a new format. It has not been tried. |
