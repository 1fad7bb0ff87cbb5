# Bug 1543: An import left out the old ids of an earlier epoch's backup

**Fixed.** The test of the operator's tools at a2351c27 found it. Final blocks got 410 by the ids that had got 200, since only the newest folder's twins were read.

**The fix.** A start joins the twins of all folders, and an import also brings the backup's failed blocks into the folder in use. That costs one small read for each epoch. The test is the case `backup_of_an_epoch`.
