# Bug 2093: Rivals that wait for their refusal hold the room for uploads

**Fixed.** The test of the last fixes found it, and the fix of [bug 2020](bug-2020-refused-for-a-queued-rival.md) caused it. While 27 rivals of 4.9 MB waited 5 s for their 409, a sound post got 429.

**The cause.** A post keeps its bundle, and so its room, during `outwait_child`.

**The fix.** A post is compared with its rival once. Then it gives up its bundle and its room, and waits only to hear that [this rival is final](../decisions/gateway/final-or-lost.md).

**The test** is the case `beside_waiting_rivals`.
