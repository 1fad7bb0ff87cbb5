# Bug 501: an absent validator could not join once the old ones were off

**Fixed.** It was never released. `change join` learnt the successor's hash, and any lapse, only from the old epoch. A newcomer who first came after that had
retired would have waited for ever, or gone on running a lapsed successor. We found it by reading, while we mended [bug 500](bug-500-inherited-tip-without-a-quorum.md).

It now also asks its own charter's validators. A third and one must give one genesis of that charter, and must have seen their predecessor close.
They need no quorum for that, since the latecomer may be the one that they lack. The test of a lapsed change ends in that way.
