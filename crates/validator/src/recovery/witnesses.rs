//! Whose inventories and denials count towards the proof that a loss of data is made good.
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
use lattice_consensus::Mode;
use lattice_net::To;
use lattice_protocol::{Entry, Signers, ValidatorIndex};

/// By default nothing is lost, and everybody's word counts.
#[derive(Default)]
pub struct Witnesses {
    /// The lost disk signed only for earlier epochs.
    epoch: u32,
    /// The number of each validator's newest nonce, as last seen. Empty while nothing is lost.
    nonces: Vec<u64>,
    unfit: Signers,
    /// Those that have been fenced since the loss.
    wiped: Signers,
    /// Those whose "I lack it, and am not whole" has been taken.
    leaned_on: Signers,
    ask_at: u64,
    /// The loss has yet to end an epoch.
    is_unannounced: bool,
}

impl Witnesses {
    pub fn unfit(&self) -> &Signers {
        &self.unfit
    }

    /// Whether this validator itself is still in the epoch of its lost disk.
    pub fn is_early(ctx: &Context) -> bool {
        ctx.state.epoch() < ctx.witnesses.epoch
    }

    /// Whether to count a peer's "I lack it, and am not whole". Only a loss from before this
    /// validator's own is allowed for.
    pub fn takes_lost(ctx: &mut Context, from: ValidatorIndex) -> bool {
        let is_taken = !ctx.witnesses.wiped.contains(from);
        if is_taken && from != ctx.me {
            ctx.witnesses.leaned_on.insert(from);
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
        let is_fit = epoch >= self.epoch && (is_whole || !self.wiped.contains(from));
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
        let this = &mut ctx.witnesses;
        let mut void = everybody;
        if this.nonces.get(me) != nonces.get(me) {
            let epoch = if this.is_unannounced { u32::MAX } else { state.epoch_after_nonces() };
            *this = Self { epoch, ..Self::default() };
            // Nobody signs for an epoch before the first.
            void.retain(|_| this.epoch > 0);
        } else {
            void.retain(|&one| this.nonces[usize::from(one)] != nonces[usize::from(one)]);
            void.iter().for_each(|&one| _ = this.wiped.insert(one));
        }
        void.iter().for_each(|&one| _ = this.unfit.insert(one));
        this.nonces = nonces;
        Self::ask(ctx);
        void
    }

    fn ask(ctx: &mut Context) {
        let unfit = ctx.witnesses.unfit.iter().filter(|&one| ctx.peers.connected(one));
        let unfit = Vec::from_iter(unfit);
        if !unfit.is_empty() && !Self::is_early(ctx) && ctx.now >= ctx.witnesses.ask_at {
            ctx.witnesses.ask_at = ctx.now + ctx.policy.answer_ms;
            ctx.send(To::Some(unfit), &Message::AskEpoch);
        }
    }
}

/// Sees to it that each loss ends a disk epoch. A fence does that by its nonce, but chunks can also
/// be lost while the record of votes is not.
#[derive(Default)]
pub enum LossNotice {
    #[default]
    NothingLost,
    Pending {
        number: u64,
        send_at: u64,
    },
    Given,
}

impl LossNotice {
    pub fn on_tick(&mut self, ctx: &mut Context) {
        let newest = ctx.state.nonce_number(ctx.me);
        match *self {
            _ if ctx.mode == Mode::Fenced => *self = Self::Given,
            _ if (ctx.is_disk_intact)() => *self = Self::NothingLost,
            _ if !ctx.synced() => {}
            Self::NothingLost => {
                ctx.witnesses = Witnesses { is_unannounced: true, ..Witnesses::default() };
                *self = Self::Pending { number: newest.saturating_add(1), send_at: 0 };
            }
            Self::Pending { number, .. } if newest >= number => *self = Self::Given,
            Self::Pending { number, send_at } if ctx.now >= send_at => {
                ctx.submit(Entry::Nonce(ctx.signer.loss_notice(number)));
                *self = Self::Pending { number, send_at: ctx.now + ctx.policy.silence_ms };
            }
            Self::Pending { .. } | Self::Given => {}
        }
        // A fence ends only once its nonce is final.
        ctx.is_loss_announced = matches!(self, Self::Given) && ctx.may_sign();
    }
}
