# Bug 1177: restoring a backup brought back a replaced token

**Fixed.** The test of the operator's tools at d3265877 found it.

**How it showed.** After a restore the old token had blocks signed, and the new one got 401.

**The cause.** The token lies in the folder that is backed up.

**The fix.** That of [1176](bug-1176-a-restore-overwrote-a-block.md). An import never takes a token.

**The test.** The same.

**The cost.** A gateway that is restored on a new disk has a new token, unless its operator copies the old one.
