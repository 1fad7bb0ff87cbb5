# Bug 1621: An untaken message was lost although the sender's archive had it

**Fixed in part.** The list of known bugs at 17f47d9e named it: after a day, only the two gateways keep a message.

**The fix.** A gateway that lacks letters looks in its archive before it asks the validators. So any archive of the chain is a further copy. The case `archived_mail` failed before.

**What is left.** A block that the archive holds without a proof gives no letters. If every copy is lost, no fix is possible: validators could keep untaken messages for good only if any chain could fill their disks.

**The cost.** A new disk with an archive reads it back to the oldest untaken message.
