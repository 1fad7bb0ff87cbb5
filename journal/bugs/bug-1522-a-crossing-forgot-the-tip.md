# Bug 1522: After a change of validators, the repeat of a final block was called not taken

**Fixed.** The test of the clients at a2351c27 found it. The gateway restarted in an outage, and its new epoch's folder had no final tip yet.

**The fix.** Any gateway that knows no tip answers such a post with 500, [as on an empty disk](bug-1013-final-repeat-called-untaken.md). To carry the tip across would have left the empty disk.
So some posts that were not taken get 500. The case `posts_during_a_change` failed before.
