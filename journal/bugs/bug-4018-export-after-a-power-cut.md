# Bug 4018: after a power cut, `migrate export` left out the last final blocks in silence

**Fixed.** The disks still proved those blocks final, but the archive lacked them and nothing said so.

An outside tester of the operator's tools found it, in three runs of three. Up to five proofs of each chain were missing, which clients had been given.

**The cause.** The command read only the store of rulings. A validator need not sync that at once, since at a start it replays the relay blocks after its snapshot.

**The fix.** The command replays them too. For versions 4 and 5 it makes the missing proofs from the finalized relay blocks. The frozen rules of versions 1 to 3 do not give a relay block's whole tree of rulings, so there it only names the blocks.
It names the included blocks without a ruling too, since a client may hold a quick proof of one. If the replay does not reach the end, it says `NOT CHECKED`.

**The cost** is one replay from the newest snapshot, which a revival makes too.

**The tests** are `an_export_makes_anew_the_proofs_that_a_power_cut_has_taken` and `an_export_of_any_version_gives_or_names_each_final_blocks_proof`.
