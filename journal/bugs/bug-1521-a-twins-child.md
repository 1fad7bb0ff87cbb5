# Bug 1521: A post on the old id of a live block got 409

**Fixed.** The test of the clients at a2351c27 found it. A new disk had taken up stored blocks after a change of validators, and the first was final as a twin.

**The causes.** The search for a lost ancestor compared only ids, and the new disk did not note the old ids of what it took up.

**The fix.** It notes them, and the search is that of [bug 1520](bug-1520-orphaned-then-final.md). That costs one more write for each such block. The test is the case `post_on_an_old_id`.
