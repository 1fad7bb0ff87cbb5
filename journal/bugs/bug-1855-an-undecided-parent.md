# Bug 1855: `/prepare` called an undecided parent expired

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. The parent was seconds old, and its twin was queued at the standby.

**The cause.** [The fix of 1589](bug-1589-an-expired-twin.md) gave 410 for all but a proven loss.

**The fix.** A parent that may still win gets 503, and one behind a final twin `dropped`. That costs nothing.

**The test** is the case `undecided_parent`.
