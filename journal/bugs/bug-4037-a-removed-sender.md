# Bug 4037: blocks still take the letters of a chain that was removed from `--senders`

**Fixed.** An outside tester of the clients restarted a gateway without one of its senders. The next block took the 50 messages that had been fetched from it.

**The cause.** Fetched and imported letters share their piles, and every pile was offered.

**The fix.** The file `mail/senders` has the senders of the last start. A chain that has left them keeps its pile, which may be the only copy, but is not offered until it is named again or one of its letters is imported.

**It costs** one small file. Version 4 wrote none, so a sender that is removed in the very start that upgrades a gateway is not noticed. `take` still takes what it names.

**The test** is `only_a_former_sender_is_left_out_and_only_until_it_is_named_again`.
