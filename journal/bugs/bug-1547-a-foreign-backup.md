# Bug 1547: Importing another chain's mail deleted untaken messages

**Fixed.** The test of the operator's tools at a2351c27 found it. A backup of only `mail` names no chain. Its mailbox had a higher number, so the gateway went by its counts.

**The fix.** Such a backup is refused if a letter in it is another chain's. Since it may have none, its mailboxes go to `mail/offered`, and count only where a header has their root. Its tallies are left out.

**The test** is the case `foreign_backup`, which failed before.

**The cost.** After such an import, an idle partner is counted again, and can be `uncertain`.
