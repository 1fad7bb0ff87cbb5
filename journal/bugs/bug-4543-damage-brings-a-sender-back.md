# Bug 4543: damage to `mail/senders` brings a removed sender back

**Fixed.** A tester of the queue's fixes found it.

**How it showed.** One bit of that file was flipped, and the removed sender's letters were offered again, for good.

**The cause.** A damaged file counts as none, so the letters count as imported.

**The fix.** If the file is there and cannot be used, any chain may have been a sender. So only the present senders are offered.

**It costs** a team whose file is damaged one more import for each chain that it had only imported from. No letter is deleted.

**The tests** are `a_damaged_file_leaves_out_all_but_the_present_senders`, and the case `damage_brings_no_sender_back`.
