# Bug 4248: a validator that had moved was cut off by the next turn

**Fixed.** An outside tester of the operator's tools found it. A mover stayed `starting` in the new epoch. With two movers among four, no turn ended.

**The cause.** A charter keeps no move to a host name. The service filed it again only through its own new validator, which nobody could call. And only `place.json` knew the move, which no backup has.

**The fix** has three parts.

- The service asks the other validators, and gives the move to them.
- Without `place.json`, an epoch that a turn has made gets the move of the one before.
- Until a peer has moved in its own epoch, a validator calls it where it moved to in the epoch before, within the same limits. So the new epoch has the quorum that filing needs.

To keep such moves in the charter would have been simpler, but everybody trusts the places of a genesis.

**The cost.** The service reads each validator's moves every 5 s, and a third and one's while its own cannot answer. A validator reads one small file a second.

The tests are `a_move_reaches_every_epoch_and_only_a_turn_inherits_it`, and in the long tier `a_turn_after_half_have_changed_hosts` and `a_move_outlives_a_lost_home`. [Bug 4402](bug-4402-all-have-changed-hosts.md) remains.
