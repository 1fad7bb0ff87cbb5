# Bug 1823: The outbox missed messages that were final when it was asked

**Fixed.** The test of the clients at 57e10ceb found it.

A standby woke from a pause, and gave 200 with a letter that lacked another producer's last message. It went by the tip that it had last heard of.

**The fix.** It takes a current look first, as a post does. The other routes were read for the same. The inbox looked at its senders, but not at its own chain, so it could show messages that a final block had taken. It now does, unless the request names its parent.

**The test** is the case `mail_after_a_pause`, which failed before. **The cost** is a round trip for the outbox, and a 503 from both while the validators do not answer.
