# Bug 1167: A backup replaced the chain's mailbox with an older one

**Fixed.** The test of the clients at d3265877 found it.

**How it showed.** A chain was idle for a day, and a backup from one block earlier was copied over its gateway's folder. `/prepare` and `/outbox` then gave 410.

**The cause.** Every mailbox had the name `mail/mailbox`. [Validators now keep one too](bug-1220-idle-mailbox.md), but not of a chain that was idle before their upgrade.

**The fix.** It is `mail/mailboxes/NUMBER`. A start takes the highest that is sound, and each write removes the older ones. The file of version 2 is read as one of them. Nothing else was tried.

**The test** is the case `overlaid_mailbox`, which takes the validators' copies away and fails without the fix.

**What it cost.** One file is removed for each block. Version 2 does not read the new name.
