//! Whose inventories and denials count towards the proof that a loss of data is made good.
//!
//! Any start may be on an old copy of the disk, so each counts as a loss.
//!
//! A backer may have kept availability votes of the lost disk, for a block that is not saved *yet*.
//! A peer's "I lack it" closes that case only if the peer will never add its vote to those. So its
//! word counts once it has said that it is in a later disk epoch than any of them.
//!
//! The proof allows for `faulty` peers whose lists are short. But while one long repair goes on, any
//! number of others can be wiped in turn. So a peer that loses its disk meanwhile counts again only
//! once it is whole.
//!
//! Only a final nonce tells of such a loss. So a validator gives no inventory and no "I lack it"
//! before its nonce is final, and repair ends only on a state that is newer than all that it counts.

use crate::{context::Context, wire::Message};
use lattice_net::To;
use lattice_protocol::{Signers, ValidatorIndex};

/// By default nothing is lost, and everybody's word counts.
#[derive(Default)]
pub struct Witnesses {
    /// The lost disk signed only for earlier epochs.
    epoch: u32,
    /// The number of each validator's newest nonce, as last seen. Empty while nothing is lost.
    nonces: Vec<u64>,
    unfit: Signers,
    /// Peers' word is being taken. The proof allows for those who were not whole as that began.
    has_begun: bool,
    /// Those whose nonces have come since then.
    wiped: Signers,
    /// Those whose "I lack it, and am not whole" has been taken.
    leaned_on: Signers,
    ask_at: u64,
    /// The loss has yet to end an epoch.
    is_unannounced: bool,
}

impl Witnesses {
    /// Nobody's word counts until this validator's next nonce has ended an epoch.
    pub fn before_the_nonce() -> Self {
        Self { is_unannounced: true, ..Self::default() }
    }

    pub fn unfit(&self) -> &Signers {
        &self.unfit
    }

    /// Whether this validator itself is still in the epoch of its lost disk.
    pub fn is_early(ctx: &Context) -> bool {
        ctx.state.epoch() < ctx.standing.witnesses.epoch
    }

    /// Whether to count a peer's "I lack it, and am not whole". Only a loss from before the
    /// proof began is allowed for.
    pub fn takes_lost(ctx: &mut Context, from: ValidatorIndex) -> bool {
        let is_taken = !ctx.standing.witnesses.wiped.contains(from);
        if is_taken && from != ctx.me {
            ctx.standing.witnesses.leaned_on.insert(from);
        }
        is_taken
    }

    /// Whether a nonce that is not seen yet could undo a denial that has been counted.
    pub fn leans(&self) -> bool {
        self.leaned_on.iter().next().is_some()
    }

    /// Whether a denial has been counted that may have come from a later loss. A peer can cause
    /// this only once, as no such denial of its is taken again.
    pub fn take_misled(&mut self) -> bool {
        let is_misled = self.leaned_on.iter().any(|peer| self.wiped.contains(peer));
        if is_misled {
            self.leaned_on = self.leaned_on.iter().filter(|&it| !self.wiped.contains(it)).collect();
        }
        is_misled
    }

    /// True if the peer's word now begins to count. A liar gains nothing by a false answer, since
    /// its word is allowed for anyway.
    pub fn on_epoch(&mut self, from: ValidatorIndex, epoch: u32, is_whole: bool) -> bool {
        let is_fit =
            self.has_begun && epoch >= self.epoch && (is_whole || !self.wiped.contains(from));
        let is_news = is_fit && self.unfit.contains(from);
        if is_news {
            self.unfit = self.unfit.iter().filter(|&peer| peer != from).collect();
        }
        is_news
    }

    /// Call it while the disk is not whole. Gives those whose word so far no longer counts.
    pub fn on_tick(ctx: &mut Context) -> Vec<ValidatorIndex> {
        let (state, me) = (ctx.state.clone(), usize::from(ctx.me));
        let everybody = Vec::from_iter(ctx.thresholds().indices());
        let nonces = Vec::from_iter(everybody.iter().map(|&one| state.nonce_number(one)));
        let this = &mut ctx.standing.witnesses;
        let mut void = everybody;
        if this.nonces.get(me) != nonces.get(me) {
            let epoch = if this.is_unannounced { u32::MAX } else { state.epoch_after_nonces() };
            *this = Self { epoch, ..Self::default() };
            // Nobody signs for an epoch before the first.
            void.retain(|_| this.epoch > 0);
        } else {
            void.retain(|&one| this.nonces[usize::from(one)] != nonces[usize::from(one)]);
            if this.has_begun {
                void.iter().for_each(|&one| _ = this.wiped.insert(one));
            }
        }
        void.iter().for_each(|&one| _ = this.unfit.insert(one));
        this.nonces = nonces;
        this.has_begun = state.epoch() >= this.epoch;
        Self::ask(ctx);
        void
    }

    fn ask(ctx: &mut Context) {
        let unfit = ctx.standing.witnesses.unfit.iter().filter(|&one| ctx.peers.connected(one));
        let unfit = Vec::from_iter(unfit);
        if !unfit.is_empty() && !Self::is_early(ctx) && ctx.now >= ctx.standing.witnesses.ask_at {
            ctx.standing.witnesses.ask_at = ctx.now + ctx.policy.answer_ms;
            ctx.send(To::Some(unfit), &Message::AskEpoch);
        }
    }
}
