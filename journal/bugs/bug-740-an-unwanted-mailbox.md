# Bug 740: a producer could give any chain a mailbox

**Fixed.** It was found by reading, minutes after messages were merged, and was never released.

The design required `mail` of rules that import a function for it. We had replaced that with less: a call without an envelope makes the block invalid. That covers a missing envelope, but not one too many.
One hostile producer key could put an empty envelope before an ordinary bundle. The rules made no call, their empty outbox agreed with it, and the block was valid.

A mailbox is for good. So that chain could never use parts again, its team's plain posts were refused, and it could make no block at all once that bundle was lost. A new key did not help.

R21 now lets a block begin a mailbox only if its rules import a function for mail. The test is `no_producer_begins_a_mailbox_under_rules_without_mail`.
