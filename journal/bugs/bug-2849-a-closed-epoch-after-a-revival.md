# Bug 2849: after a revival, a closed epoch could stop serving, and kept `chunks_missing` above 0

**Fixed.** The act `rotated` showed it with seed 1. No release had it.

Two of four operators lost their disks soon after a turn, and the new epoch was revived. The closed epoch before it had lost those disks too, and nobody revives that.
For the six minutes of the run `chunks_missing` stayed at 1,509 on the new disks, and at 5 on the others. The new ones failed `/readyz`.

**It was worse than that run showed.** We had one operator do as the guide says, and take the stopped epoch's genesis. Every bundle and proof of the closed epoch then got 503, for the seven minutes that we asked, although two disks had them all.

| cause | fix |
|---|---|
| A service took no seat in an epoch before a revival | It does, until that epoch's proofs have had their life. Too few may be left to give its genesis, so `/readyz` waits only a minute for that |
| A validator without a quorum serves only once a third say that they have lost their votes. An absent one says nothing | It always serves once its epoch has closed and handed every chain over. Final proofs and bundles never go stale |
| Repair ran only while the validator voted | It also runs in such an epoch, since no later state rules on a block. It signs nothing |
| Only a quorum can tell repair that it is done | A service stops counting an epoch before a revival, if that has no quorum and a minute has brought nothing more. `?epoch=N` still shows its own count |
| Without a quorum the epoch never retired, until two days after the next turn | The service deletes it once the revival has run for a proof's life, and has its copies |

**Options that we did not take.**

| option | why not |
|---|---|
| Only leave that epoch out of the count | Its bundles would keep no chunk to spare, and the operator would be told to replace the next disk |
| Let each validator of a closed epoch call itself done without a quorum | One that is only cut off would say so too early, within the fault model. A revival shows that the network has left that model |
| Revive the closed epoch too | Its validators are not the same, and some have left |

**What is left.** Such an epoch cannot deny a block, so an unknown id gets 503 until it has had its time. An operator who has left at that turn runs no later epoch, and must switch off by hand. The revived epoch's own chunks are still not rebuilt.

**The tests** are the cases `a_closed_epoch_without_a_quorum`, which then replaces the other two disks and reads a bundle, and `a_closed_epoch_without_a_quorum_ends`.
