# Bug 1361: Damage to sent letters was found only at a start

**Fixed.** It was suspected by reading.

**How it showed.** Bits were flipped in `mail/out/1` of a running gateway. Once the bundle had expired, the message was gone.

**The cause.** Only a start checked those files. Mending at a read would come too late, since a receiver asks only after the validators have lost the bundle.

**The fix.** The gateway checks the files eight times in each retention time, and fetches the block of one that is damaged or missing. Damage after the bundle has expired cannot be mended, and is logged.

**The test** is the case `damaged_mail`, which fails without the fix.

**What it cost.** All letters that are not yet taken are read every three hours, one file at a time.
