//! When a validator may tell a peer that it lacks something.

use crate::context::Context;
use lattice_protocol::BlockId;

/// Until a loss of data is made good, "I lack it" does not mean "I never signed for it". A
/// validator that is starting cannot tell yet whether its disk is an old one.
pub fn may_deny(ctx: &Context) -> bool {
    ctx.may_sign() && (ctx.disk.is_intact)() && !ctx.disk.chunks.may_be_out()
}

/// Whether it may say "I lack it, and am not whole". A peer's repair gives the block up on that word,
/// so it must hold for good.
pub fn may_call_lost(ctx: &Context, block: &BlockId) -> bool {
    let chunks = &ctx.disk.chunks;
    // Asking the store also hastens its next try, so that comes before what would spare it.
    !chunks.contains(block) && !chunks.may_come_back(block) && !chunks.may_be_out()
}

/// A disk can be intact again while a chunk is still unread, and a client is told nothing of that block.
pub fn may_deny_block(ctx: &Context, block: &BlockId) -> bool {
    may_call_lost(ctx, block) && may_deny(ctx)
}
