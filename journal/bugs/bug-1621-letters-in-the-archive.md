# Bug 1621: An untaken message was lost although the sender's archive had it

**Fixed.** The list of known bugs at 17f47d9e named it: after a day, only the two gateways keep a message.

**The fix.** A gateway that lacks letters looks in its archive before it asks the validators. So any archive of the chain is a further copy. The case `archived_mail` failed before.

The archive may hold a block without its proof, which only its child shows to be final. Its envelope now goes into `mail/unproven`, where the tip's mailbox proves its messages. The case `implied_mail` failed before.

**What is left.** If every copy is lost, no fix is possible: validators could keep untaken messages for good only if any chain could fill their disks.

**The cost.** A new disk with an archive reads it back to the oldest untaken message.
