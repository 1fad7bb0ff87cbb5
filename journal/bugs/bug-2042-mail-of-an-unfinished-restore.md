# Bug 2042: A message was called lost while its backup was still to be read

**Fixed.** The test of the operator's tools at a33eabe7 found it. One file of the backup gave a read error, and the next start brought the message that the receiver had skipped.

**The cause.** The fix of bug 1891 covered only the archive's import.

**The fix.** While an import has left any file out, the outbox passes over nothing. Its 503 tells the operator to restart, or to remove `import` first.

**The test** is the case `mail_of_an_unfinished_restore`, which failed before. **The cost** is that a lasting bad sector in a backup needs that decision.
