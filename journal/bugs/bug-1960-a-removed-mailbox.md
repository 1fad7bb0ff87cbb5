# Bug 1960: A removed mailbox went unnoticed for up to an hour

**Fixed.** It was found by looking for the mistake of [bug 1801](bug-1801-heirlooms-were-never-checked.md) elsewhere.

**The cause.** A kept mailbox was looked at every 30 to 60 minutes, and `chunks_missing` left it out until then.

**The fix.** The folder is listed in every round, which is also the cost. A file that is gone counts, and is fetched at once. Damage inside a file is found as before, but now past the page cache.

**The test** is the case `removed_mailboxes`, which failed before.
