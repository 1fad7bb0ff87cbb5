# Bug 4023: an inbox missed the message of a block that `submit` called final

**Fixed.** An outside tester of the promises found it, in version 4.

**How it showed.** `lattice submit` ended with the quick proof of a block that sends a message. The receiver's inbox, asked at once, lacked that message in 16 of 20 reads, and was not `uncertain`.

**The cause.** The inbox went by the senders' ruled tips. Gateways hid that, since they take no quick proof for such a block, but the command does take one.

**The fix** is that of [bug 4022](bug-4022-an-older-tip.md): the inbox reads its senders' tips as any current read does, and so waits for the ruling if a quick proof may exist. That holds whoever has the proof, which a slower `submit` would not.

**The test** is the case `inboxes_miss_no_quick_proof`.
