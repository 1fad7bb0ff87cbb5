# Bug 4543: damage to `mail/senders` brings a removed sender back

**Open, and not tried.** A tester of the queue's fixes found it, too late for a fix.

**How it showed.** One bit of that file was flipped, and the removed sender's letters were offered again, for good.

**The cause.** A damaged file counts as none, so the letters count as imported.

**To try.** Offer only the present senders then.

The case `damage_brings_no_sender_back` is expected to fail.
