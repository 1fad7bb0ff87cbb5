# Bug 2681: Junk on a dead connection ended a restarted validator

**Fixed.** [A review](../reviews/review-of-halts-anchors-and-revivals.md) found it.

**How it showed.** A relay kept a dead validator's sockets open, and sent a byte a second. The next start exited with "runs in two places".

**The cause.** Any byte counted as a sign that the first process still ran.

**The fix.** Only a record that opens counts. Whoever is on the path to over a third of the peers could still hold a process's true records back, and release them after its death. That only delays a start, which the same attacker can do by dropping packets.

**The test** is `junk_on_a_dead_connection_is_no_sign_of_life`.
