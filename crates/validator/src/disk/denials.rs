//! When a validator may tell a peer that it lacks something.

use crate::context::Context;
use lattice_protocol::BlockId;

/// Until a loss of data is made good, "I lack it" does not mean "I never signed for it". A
/// validator that is starting cannot tell yet whether its disk is an old one.
///
/// For a client, an old disk that nobody has noticed is one of the faulty third. A repair can
/// last long enough to meet any number of them in turn, so it gets only a proven disk's word.
pub fn may_deny(ctx: &Context, is_for_repair: bool) -> bool {
    let is_sound = if is_for_repair { ctx.is_whole() } else { (ctx.disk.is_intact)() };
    ctx.may_sign() && is_sound && !ctx.disk.chunks.may_be_out()
}

/// Repair gives a chunk up once too few others can be read, and the disk is then intact again.
/// But all those disks may be out for a while only, so a client is told nothing of that block.
pub fn may_deny_block(ctx: &Context, block: &BlockId, is_for_repair: bool) -> bool {
    // Asking the store also hastens its next try, so that comes before what would spare it.
    !ctx.disk.chunks.contains(block)
        && (is_for_repair || !ctx.disk.chunks.may_come_back(block))
        && may_deny(ctx, is_for_repair)
}

/// A peer's repair learns of a loss only from its final nonce. Until then it would take this
/// validator's short inventory, or its "I lack it", for that of one it has allowed for.
///
/// What a disk lacks while it reads nothing may all come back, and no peer would ask again.
pub fn hides_a_loss(ctx: &Context) -> bool {
    !ctx.is_whole() && !ctx.standing.is_loss_announced || ctx.disk.chunks.may_be_out()
}
