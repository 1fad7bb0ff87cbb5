# Bug 2848: after a turn and a revival, a restored home did not find the network

**Fixed.** The act `rotated` showed it with seed 1, beside [bug 2847](bug-2847-a-revival-made-the-service-delete-an-epoch.md). No release had it.

An operator who had only the files of its backup, and so the first genesis, started its service among three that ran epoch 3. For six minutes it said that those have another genesis, and took no seat (P59, P285).

**The cause.** A client took a revived genesis only if it knew every key in it, and with that every URL.

**The fix.** Otherwise it follows the links, and has a third and one confirm the URLs, as for any later epoch.

**The test** is the case `a_closed_epoch_without_a_quorum_ends`. With the fix switched off, its service had not found the revival after 90 s.
We first named `services_are_revived`, but that holds without the fix too, since its closed epoch still runs and shows the way.
