# Bug 4028: a repeated `/prepare` gets 410 from a gateway whose archive has the bundle

**Fixed.** Two outside testers found it, of the clients and by recording requests. It takes no fault, only a repeat after a day.

**The cause.** A repeat gives the first try's bundle, and asked only the queue and the validators for it.

**The fix.** It reads the bundle as `/v1/blocks/ID/bundle` does. That costs one look into the archive.

**The test** is the case `prepare_reads_the_archive`.
