# Bug 1541: A gateway that was killed during an import never started again

**Fixed.** The test of the operator's tools at a2351c27 found it. The folder `epoch-2` had no genesis yet, and the import looked for that before it went on.

**The fix.** An import no longer needs the data directory to be whole. It costs nothing. The case `backup_of_an_epoch` failed before.
