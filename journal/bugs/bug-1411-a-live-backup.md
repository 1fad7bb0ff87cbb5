# Bug 1411: a backup of a running gateway hid a block's letters

**Fixed.** The test of the fixes to mail and changes found it.

**How it showed.** A block became final between the copying of `mail/out` and of `mail/whole`. The restored gateway never fetched its letters.

**The first try** had an import leave `whole` out. A start still trusted its own, so it missed a file of `mail/out` that vanished while it was down.

**The fix.** The file `whole` is gone. A start compares the kept letters with the mailbox's count for each receiver, and asks a receiver how many it has taken if any are not here.
It then goes back from the tip as far as the first message that is lacking. To look at every block instead would fetch a day's bundles at each start.

**The test** is the case `vanished_mail`, which failed before.

**The cost.** A start asks three questions about each receiver that has taken messages. While a message is lost for good and not skipped, each start looks at all blocks that can still be had.
