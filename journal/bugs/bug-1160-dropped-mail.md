# Bug 1160: A dropped block's envelope took the place of a final block's letters

**Fixed.** The test of the clients at d3265877 found it. The fix of [bug 1002](bug-1002-queued-mail.md) had caused it.

**How it showed.** A block with one message was dropped. The final block of its number had that message and a second. A day later no disk had the second.

**The cause.** The tip proved the dropped block's message, and it was filed as `out/N`. That could replace the final block's letter, and it made the gateway believe that it had fetched block N.

**The options.** Keeping the longer of two letters does not help when neither contains the other. Not trusting files to show what was fetched would fetch a day's bundles again after an upgrade. Neither was built.

**The fix.** Such letters go into `out/N-ID`. A file `out/N` is again all that final block N has sent, and only it counts as fetched.

**The test** is the case `dropped_mail`, which fails without the fix.

**What it cost.** A message can be on disk twice until its receiver has taken it.
