# Bug 1548: `chunks_missing` never became 0 after an upgrade

**Fixed.** The test of the operator's tools found it.

A chain had been idle on version 2 until its epoch retired, so nobody had its mailbox. Upgraded validators waited for that epoch's denial for ever.

Once the last epoch is past its time, a quorum's denial is now enough for the count, and for a 410. It is not enough for `/v1/change/inherited`, since that epoch may only be switched off, and would then delete the last copy.
The test is the last step of the case `idle_routes`.
