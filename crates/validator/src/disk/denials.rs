//! When a validator may tell a peer that it lacks something.

use crate::context::Context;
use lattice_protocol::BlockId;

/// Until a loss of data is made good, "I lack it" does not mean "I never signed for it". A
/// validator that is starting cannot tell yet whether its disk is an old one.
pub fn may_deny(ctx: &Context) -> bool {
    ctx.may_sign() && (ctx.disk.is_intact)() && !ctx.disk.chunks.may_be_out()
}

/// Whether it may say "I lack it, and am not whole". A peer's repair gives the block up on that word,
/// so it must hold for good. An intact disk has shown that what it cannot read is owed to nobody.
pub fn may_call_lost(ctx: &Context, block: &BlockId) -> bool {
    let chunks = &ctx.disk.chunks;
    let is_unread = chunks.may_come_back(block) && !(ctx.disk.is_intact)();
    !(is_unread || chunks.contains(block) || chunks.may_be_out())
}

/// Repair gives a chunk up once too few others can be read, and the disk is then intact again.
/// But all those disks may be out for a while only, so a client is told nothing of that block.
pub fn may_deny_block(ctx: &Context, block: &BlockId) -> bool {
    // Asking the store also hastens its next try, so that comes before what would spare it.
    !ctx.disk.chunks.contains(block) && !ctx.disk.chunks.may_come_back(block) && may_deny(ctx)
}
