# Bug 1854: A waiting post got 200 for a twin that took other messages

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. Two gateways got one body with different `take`s, and both said `final`.

**The cause.** The answer by a final twin compared only the head.

**The fix.** It also goes by [what was asked for](bug-1587-another-envelope.md). A waiting post with mail keeps its mailbox in memory for that.

**The test** is the case `two_takes_at_once`.
