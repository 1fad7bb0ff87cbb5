# Bug 1002: A gateway that returned after two days deleted the last copies of final messages

**Fixed.** The test of messages and payments at 17f47d9e found it, on real processes.

**How it showed.** A gateway was killed with four blocks saved, and started when their proofs had expired. Two of the four messages were then nowhere.

**The cause.** Letters were filed only under their block's own proof. A block without one ended as `expired`, and its file was removed.

**The options.** Proving before the burial would hold the queue up for as long as a proof is impossible. Following the parents from the tip fails across another producer's block, and for twins.

**The fix.** The envelope of each block that may be final goes to `mail/unproven` before the block leaves the queue. Its messages are then joined under the tip's mailbox, the newest first. They are filed if that verifies, and dropped if the tip's log has others in their place. Otherwise the envelope stays. If it gives the tip's mailbox, that is restored too.

**The cost.** One synced file for each expired or dropped block with mail.

**The test.** The case `queued_mail`, which fails on 17f47d9e.
