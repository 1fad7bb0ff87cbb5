# Bug 66: Availability votes outlived the disks that they vouched for, and a saved block was lost

**Fixed in part.**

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

**What is left to the faulty third.** An old disk that no peer notices sends no nonce, so its forgotten votes count until their periods are over (R12). So do the votes for a chunk that is damaged while the disk
is already not whole.

## Old disks that nobody notices

A tester lost a saved block in just that way, on seven real processes. Two holders voted, and came back on copies that were taken during a short stall, so nobody fenced them. Both said `chunks_missing` 0. The backer
completed its certificate with their forgotten votes, on three disks, and replacing one more lost the block. No operator can see that those two still count as faulty, so this is open.
`nor_do_those_of_old_disks_that_nobody_notices` shows it, and is expected to fail.

**Left to try.** No fix has been tried. Let every start end a disk epoch, by a `LossNotice` that leaves the mark "whole", and let every start give the proof of a lost disk, with its `Witnesses`. That would also
close what is left of [bug 67](bug-67-an-unnoticed-old-disk.md). It adds a nonce and two thirds of the inventories to every restart, so the gate and the search for planted stalls must be run anew.
