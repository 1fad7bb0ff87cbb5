# Bug 1544: A backup did not mend a gateway's genesis or owner

**Fixed.** The test of the operator's tools at a2351c27 found it. Only a file with a checksum could replace another, and these two have none.

**The fix.** They count as sound if they are well formed. It costs nothing. The test is the case `backup_of_an_epoch`.

Damage that leaves one well formed looks like another network's file. An import restores it once it is deleted.
