# Bug 4520: `migrate join` takes a disk that is not mounted for a lost one

**Open.** It is what the fix of [bug 4247](bug-4247-a-moved-home-counted-as-a-lost-disk.md) leaves, and its fixer noted it. If no other disk has a final block, and nobody hands in its proof, the revival reverts it.

The command finds an empty folder, prints `LOST`, and goes on. If the others are already waiting, its operator has no time to interrupt it.

| option | what decided it |
|---|---|
| Demand an option for a lost disk | Version 4's manual has such an operator give none, so its steps would stop working |
| Go on only if the folder is there, or only if it is not | A bare mount point looks like a new disk, and a folder below one is missing like a deleted one |
| Note beside the key that the disk once had data | So had a disk that is lost |
| Wait a while after the warning | Nobody need be reading |

Only the operator knows which it is, so a fix has to ask, and that changes the documented steps. The narrowest would ask only if so many disks are empty that a final block could be on none of the others.

The case `unmounted_disks_are_not_lost` is expected to fail.
