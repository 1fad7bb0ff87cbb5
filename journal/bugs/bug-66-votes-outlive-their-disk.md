# Bug 66: Availability votes outlived the disks that they vouched for, and a saved block was lost

**Fixed.**

**How it showed.** The tester of the operator's tasks found it, on seven real processes. A backer got the votes of two holders and was paused. Their disks were replaced in turn, and each said
`chunks_missing` 0. The backer came back and got three more votes. The block was called saved with three chunks, and one more fault lost it. A lying backer needs no pause: it keeps the votes.

**The cause.** Repair proved that no block was missing which was saved *then*. But an old vote could be completed for up to three more periods.

**The fix.** Old votes stop adding up. A validator that has lost data puts a nonce on the relay chain, and that begins a new *disk epoch* (`relay/src/epochs.rs`). A fence sends a nonce anyway. For
chunks that are lost without a fence, `LossNotice` sends one. A vote names its signer's epoch, and a certificate is of one epoch. A backer that is still collecting asks its signers again.

Repair counts a peer's inventory or denial only if that peer had said, before it was asked, that it is in the new epoch (`validator/src/recovery/witnesses.rs`). Any certificate of an older epoch, even one that is completed
later, has an honest signer among those peers. It signed before it answered, so it listed the block and did not deny it. Clients and the relay chain therefore need not know the epoch, and take a certificate of any.
A start replays old states, so a holder signs nothing until it has caught up once.

**Tests.** In `sim/durability`: `votes_of_replaced_disks_complete_no_certificate` and `nor_do_those_of_disks_that_lost_only_their_chunks` fail without the fix.
`a_block_that_is_being_saved_when_a_disk_is_replaced_is_saved_without_another_hand_in` guards the backers' part, and `the_word_of_peers_who_could_still_complete_an_old_certificate_proves_nothing` repair's.
The tester's script now finds the block not saved while it is on three disks. Once the links are back it is saved on seven, and survives.

**What it cost.** Four bytes in a vote and in a certificate, a new state root, and two new messages. Repair after a loss begins a round trip later, or up to `stall_ms` later if an epoch has just begun. After damage
its proof also waits for a relay block. Blocks that are being saved when an epoch ends take another round trip, or a repeat of 2 s if their holders lag. Liars can cause that once every `stall_ms`, and no more often.

**What was not taken.** Waiting out the three periods takes two to three minutes for each disk, and a wiped validator must be whole in 90 s. Refusing a wiped validator's votes for those periods would stop all saving
when disks are replaced in quick turn. Having the last signers tell it of the block leaves the block on too few disks just when it is called saved.

## Old disks that nobody notices

A tester lost a saved block in just that way, on seven real processes. Two holders voted, and came back on copies that were taken during a short stall, so nobody fenced them. Both said `chunks_missing` 0. The backer
completed its certificate with their forgotten votes, on three disks, and replacing one more lost the block. No operator can see that those two still count as faulty.

**The fix.** A validator cannot tell a restart from a start on an old copy, so it no longer tries. Every start is a loss: it sends a nonce (`recovery/loss_notice.rs`), and the disk is not whole until repair has
given the full proof. That also closes what was left of bugs [67](bug-67-an-unnoticed-old-disk.md) and [80](bug-80-empty-inventories-in-turn.md), and removes the rules by which a start became "suspect". Five details matter.

- The nonce is marked with a random number. An earlier run may have sent one with the same count, and gone on voting after it.
- Each damaged chunk sends a nonce, also on a disk that is not whole yet.
- A start at which a quorum knows of no certificate needs no proof. No relay block is final then, and holders now sign nothing before the first. So founding a network costs nothing.
- The proof allows for all who are not whole when it *begins*, which is after the epoch has ended. Otherwise validators that come back from one outage would wait for each other in a chain.
- The lists of peers whose word does not count are still read, for blocks to restore. A liar can keep restarted peers in doubt ([bug 90](bug-90-doubt-for-a-day.md)), and that must not stop a new disk from filling.

**Tests.** `nor_do_those_of_old_disks_that_nobody_notices` in `sim/durability` was expected to fail, and now passes unchanged. `validator/src/recovery/repair/tests/proof.rs` has one for each detail but the third.

**What it cost.** Each restart puts a nonce on the relay chain and ends an epoch, so blocks that are being saved just then take another round trip. `chunks_missing` is above 0 after each restart: for one to about fifteen seconds in a
small network, and by calculation for 90 minutes and 11 GB of lists with 600 validators at full load. It stays so while a third is down, if n is a multiple of three. A lookup has one more byte.

**What failed on the way.** At first the founding start was a loss like any other. Four tests that count on a quiet first epoch failed, and 600 founders would have sent each other a million messages.
Not reading the lists of peers who were not whole failed `repair_ends_although_a_silent_holder_might_have_what_it_seeks`.
