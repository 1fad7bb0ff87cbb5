# Bug 1801: A running validator never checked its inherited proofs

**Fixed.** A reader of the fix of bug 1501 suspected it. The tests of the core and of the operator's tools at 57e10ceb both found it, the second as bug 1842.

**How it showed.** `inherited.json` was damaged or removed under one running validator after another, and each kept `chunks_missing` at 0. After a power cut nobody had an idle chain's proof.

**The cause.** The task that wrote the file ended once it had all.

**The fix.** It goes on reading the file from the device. It takes in whatever sound parts only the file has, and writes it again if that lacks any. Until the write succeeds, those count as missing.

**The test** is the case `removed_heirlooms`, which failed before. None shows damage behind the page cache.

**The cost** is one read a second, and 100 kB/s at most. So damage to a file of 1 MB goes unnoticed for 10 s.
