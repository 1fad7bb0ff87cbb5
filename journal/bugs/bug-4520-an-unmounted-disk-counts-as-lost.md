# Bug 4520: `migrate join` takes a disk that is not mounted for a lost one

**Fixed.** It is what the fix of [bug 4247](bug-4247-a-moved-home-counted-as-a-lost-disk.md) left, and its fixer noted it. If no other disk had a final block, and nobody handed in its proof, the revival reverted it.

**The cause.** The command found an empty folder, printed `LOST`, and went on. Only the operator knows whether that disk is gone.

| option | what decided it |
|---|---|
| Go on only if the folder is there, or only if it is not | A bare mount point looks like a new disk, and a folder below one is missing like a deleted one |
| Note beside the key that the disk once had data | So had a disk that is lost |
| Wait a while after the warning | Nobody need be reading |
| Demand an option for each lost disk | Every revival has lost disks, so operators would give it by habit, and all of version 4's scripts would break |
| **Demand it only if a final block could be on no disk that is here** | Chosen |

**The fix.** Each report says whether its disk is empty. A quorum has voted for each final block, so a third and one with disks include a voter. While there are fewer, an operator with an empty disk does not bind itself. Once all have come, its command fails, and asks it to mount the disk or to give `--disk-lost`. The others wait for it.

**The cost.** If two thirds of the disks are lost or absent, the steps of version 4's manual need that option.

**What remains.** Above that count, an unmounted disk still gets only the warning. A final block is then lost if the voters among the others all lie or have old disks, as for a disk that is really lost. Its chunks come back if its operator mounts it and joins again.

**The tests** are `empty_disks_count_as_lost_only_if_the_others_have_a_voter_of_every_quorum_or_operators_say_so`, and in the long tier the cases `unmounted_disks_are_not_lost` and `unmounted_disks_bring_their_chunks_later`.
