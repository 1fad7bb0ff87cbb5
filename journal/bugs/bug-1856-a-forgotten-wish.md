# Bug 1856: After a restart, a second envelope gets 409 where it got 200

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. One body was prepared twice, and the second bundle was posted again after a restart.

**The cause.** What was asked of a bundle is only in memory.

**The first try** changed only the manual.

**The second try** kept the last 1,024 wishes in a file, with one sealed slot for each bundle, so that damage forgot a bundle whole. It cost `/prepare` a sync, and cured a restart. Its code is in 6535b5bc.
It caused [bug 2061](bug-2061-an-old-wish.md), a false 200, and was undone. A true `wrong-mail` costs only one request.

**Why no gateway can fix it.** A caller that named a `take` and one that did not can get the same bundle, and need different answers. A standby has no record of who asked what, and a restarted gateway cannot know that its record is the newest.
Only a wish within the envelope would tell them apart, which changes the protocol.

**The fix** does that, with [two bits in the envelope's mark](../decisions/gateway/final-or-lost.md#a-second-envelope).

**The test** is the case `second_envelope_after_a_restart`.
