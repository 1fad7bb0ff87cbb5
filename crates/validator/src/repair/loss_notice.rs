//! Sees to it that each start and each loss of data ends a disk epoch.
//!
//! A fence does that by its nonce. But chunks can be lost while the record of votes is not, and an old
//! copy of the disk is fenced only if a peer notices it.

use crate::{context::Context, reads::absence::Nonce, repair::witnesses::Witnesses};
use lattice_consensus::Mode;
use lattice_protocol::{Digest, Entry};

#[derive(Clone, Copy)]
enum Step {
    NotSent,
    Pending { number: u64, send_at: u64 },
    Given,
}

pub struct LossNotice {
    /// Tells this run's nonces from an earlier run's, which may have gone on voting after its own.
    mark: Digest,
    /// The store's count of damaged chunks, as last seen.
    losses: u64,
    step: Step,
}

impl LossNotice {
    /// `nonce` must be random.
    pub fn new(nonce: Nonce) -> Self {
        Self { mark: Digest::of("loss", &nonce), losses: 0, step: Step::NotSent }
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        let newest = ctx.state.nonce_number(ctx.me);
        let is_ours = ctx.state.nonce(ctx.me) == Some(self.mark);
        let is_overtaken =
            matches!(self.step, Step::Pending { number, .. } if newest >= number && !is_ours);
        let losses = ctx.disk.chunks.losses();
        if std::mem::replace(&mut self.losses, losses) != losses || is_overtaken {
            self.step = Step::NotSent;
        }
        match self.step {
            _ if ctx.mode == Mode::Fenced => self.step = Step::Given,
            _ if ctx.is_whole() => self.step = Step::NotSent,
            _ if !ctx.synced() => {}
            Step::NotSent => {
                ctx.standing.witnesses = Witnesses::before_the_nonce();
                self.step = Step::Pending { number: newest.saturating_add(1), send_at: 0 };
            }
            Step::Pending { number, .. } if newest >= number => self.step = Step::Given,
            Step::Pending { number, send_at } if ctx.now >= send_at => {
                ctx.submit(Entry::Nonce(ctx.signer.loss_notice(number, self.mark)));
                self.step = Step::Pending { number, send_at: ctx.now + ctx.policy.silence_ms };
            }
            Step::Pending { .. } | Step::Given => {}
        }
        // A fence ends only once its nonce is final.
        ctx.standing.is_loss_announced = matches!(self.step, Step::Given) && ctx.may_sign();
    }
}
