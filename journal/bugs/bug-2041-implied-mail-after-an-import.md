# Bug 2041: After an import, messages in proofless blocks were called lost

**Fixed.** The test of the operator's tools at a33eabe7 found it. The outbox passed over four messages until the next restart.

**The cause.** The search for messages ran as soon as the import had ended. The filler marks proofless blocks as final up to a second later, and nothing searched again.

**The fix.** A search counts only if, before it began, the archive had decided on every block up to the gateway's first tip. Otherwise it runs again then.

**The test** is the case `implied_mail_of_a_late_disk`, which failed before. **The cost** is that the outbox gives 503 for lost messages while a new archive still fills.
