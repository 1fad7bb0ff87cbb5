---
summary: "A stranger stalled the ceremony with many hard links to one file."
---

# Bug 193: A stranger stalled the ceremony with many names for one file

**Fixed.**

**How it showed.** A stranger added one file of 160 MiB and 60,000 hard links to it, which no quota on bytes prevents. After 100 s no founder had posted a letter, and `--timeout-s 60` had not ended the wait.

**The cause.** Each poll read and hashed the file once for each name. [Bug 61](bug-61-ceremony-strangers.md) had closed the same road only for holes.

**The fix.** A poll reads each file once, whatever its names. A letter counts if any name in the folder fits its hash, since a stranger's name for it may be read first.

**Not chosen.** Refusing files that have several names would let a stranger hide an honest letter by linking to it.

**The test.** `a_letter_arrives_under_whatever_other_names_a_stranger_gives_it` in `node/src/ceremony/cheater_tests.rs`.

**What it cost.** Nothing that was measured. Each name still costs an `open`, and real bytes still cost their reading, so the folder's owner should set a quota.

**Who found it.** A tester of the operator's tools, on real processes.
