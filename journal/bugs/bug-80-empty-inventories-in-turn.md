# Bug 80: The empty inventories of peers that were wiped in turn added up to a proof

**Fixed.**

**How it showed.** A tester suspected it by reading, and a test of repair confirmed it. One validator of seven is in a long repair, while four others are wiped one at a time. It reads each one's inventory while
that is empty, and calls its disk whole without having heard from a holder. Never more than two were faulty.

**The cause.** The proof allows for `faulty` short lists. That bounds those who are faulty at one time, but a list stayed settled for good.

**The fix.** When a peer's nonce appears during a repair, what it has listed is forgotten, and its word counts again only once it says that it is whole. Peers that were wiped earlier still count, so two repairs never
wait for each other. It shares its messages with [bug 66](bug-66-votes-outlive-their-disk.md).

**The test.** `peers_that_are_wiped_in_turn_during_a_long_repair_count_only_when_they_are_whole` fails without the fix.

**What it cost.** Of two validators that are wiped together, one may have to wait for the other, if a third is down.

## A loss whose nonce was not final yet

**How it showed.** A tester broke that fix on seven real processes, and a saved block was lost. A and then V lost their chunks. V, cut off from the holders, settled A's empty list. A became whole. Then B
lost its chunks and reached only V. B was still starting and had sent no nonce, but its empty list completed V's proof. V said `chunks_missing` 0, and a holder's disk was replaced.

**The cause.** Repair learns of a peer's loss only from the nonce in its own state. The peer answered before there was one, and the asker's state may also trail the peer's.

**The fix** has three parts, and changes no message.

- A validator that is not whole gives no inventory and no "I lack it" until the nonce of its loss is final (`hides_a_loss` in `availability/serving.rs`). It still serves what it has. That waits only for the
  relay chain, so two repairs never wait for each other.
- When enough lists are settled, repair asks a quorum for the height, and ends only when its own state has reached it (`recovery/closing.rs`). It has then seen the nonce of everybody who answered. Giving up a
  damaged chunk waits likewise, if a peer that was not whole was among those who denied it.
- A nonce used to undo a peer's list, but not its denials, on which other peers' lists may have been settled. Now all are read again. A peer can cause that once in a repair, since after its nonce only the denials
  that it gives when whole are counted.

**Tests.** In `validator/src/recovery/repair/tests/proof.rs`, one for each part: `a_validator_is_no_witness_until_the_nonce_of_its_loss_is_final`,
`a_list_proves_nothing_while_the_state_may_lack_the_nonce_of_its_sender` and `a_block_is_owed_again_if_one_who_lacked_it_turns_out_to_have_lost_its_disk_later`.
Each fails without its part. The tester's script still loses the block with the old binary. With the new one V keeps its doubt and all seven serve the block, whether chunks or whole disks are lost.

**A second loss in one run.** A tester noted that `Inventories::settled` is never cleared. It is: each loss voids everybody's word, at the first tick at which the validator has caught up. Until that tick the
status could say 0, and now it cannot. `the_lists_that_proved_one_repair_prove_nothing_after_a_second_loss` guards both.

**What it cost.** Nothing where no disk is lost or damaged. A repair ends a round trip later, and only while a quorum answers. A validator that has lost data is silent about what it lacks until its nonce is
final, so a lookup may wait out a wave for it. Each liar can make a repair read the inventories once more.

## Old copies

**How it showed.** By reading, and then in a test. An old copy of a disk keeps its mark, so until it was fenced it answered as after any restart, and its short list could add up with those of earlier losses.
One that was never fenced followed no nonces during its own proof. And damage to a disk that was already not whole sent no second nonce.

**The fix.** Every start and every damaged chunk is a loss, as [bug 66](bug-66-votes-outlive-their-disk.md) describes. A lookup says whether it is for repair, and only a disk that is proven whole denies that kind.

**Tests.** `a_validator_that_starts_on_what_may_be_an_old_disk_is_no_witness` was expected to fail, and now passes. `damage_to_a_disk_that_is_not_whole_sends_another_nonce` and
`a_start_that_is_not_proven_denies_a_block_to_a_client_but_not_to_a_repair` are new.

## A late "I am whole"

**How it showed.** A tester broke that fix on seven real processes, three times of three, and a saved block was lost. A peer said that it was whole, and then lost its chunks. The answer was 5 s late, and came after
the nonce of that loss. So the peer's empty list was counted.

**The fix.** The answer names the peer's newest nonce, and counts only if the asker knows of no later one. `a_late_word_that_a_peer_is_whole_does_not_cover_its_next_loss` shows it. It costs eight bytes.

The same tester noticed two small things, which are fixed too. A second loss did not restart the day after which a doubt ends. And a chunk that came just after its block was included counted as missing for 5 s,
so beside a censoring backer the count could stay above 0 (`a_chunk_that_has_come_no_longer_counts_as_missing`).

Another tester saw, by reading, that a short page could come after its sender's "I am whole", since the two used different lanes. They now share one. No test shows that race.
