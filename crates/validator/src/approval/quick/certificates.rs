//! The certificates that peers have shown for pending blocks. One is verified only once it is wanted.

use super::jobs::{QuickJob, Verified};
use crate::{approval::draw::Beacons, bucket::Bucket, context::Context, peers::Budget};
use lattice_protocol::{ApprovalCertificate, Certified, Serial, Signers, ValidatorIndex};
use lattice_relay::Rejection;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const FORGERY_PRICE_US: u64 = 8_000_000;
/// A batch costs a last pairing, a sync and a message to each backer, however few blocks it has. So under a
/// lasting load the next waits this long, and grows meanwhile. A burst of large blocks waits for nothing.
const BATCH_GAP_MS: u64 = 40;
const BATCHES_AT_ONCE: u64 = 64;

#[derive(Default)]
struct Offers {
    /// Each peer gets one try.
    heard: Signers,
    untried: VecDeque<(ValidatorIndex, ApprovalCertificate)>,
    verified: Option<Certified>,
}

#[derive(Default)]
pub struct Certificates {
    blocks: BTreeMap<Serial, Offers>,
    /// Those that come meanwhile share the next job's last pairing.
    is_verifying: bool,
    batches: Bucket,
    is_put_off: bool,
}

impl Certificates {
    pub fn get(&self, serial: Serial) -> Option<&Certified> {
        self.blocks.get(&serial)?.verified.as_ref()
    }

    pub fn on_state(&mut self, ctx: &Context) {
        self.blocks.retain(|&serial, _| ctx.state.pending_at(serial).is_some());
    }

    pub fn offer(&mut self, from: ValidatorIndex, certificate: ApprovalCertificate) {
        let offers = self.blocks.entry(certificate.approvals.serial).or_default();
        if offers.verified.is_none() && offers.heard.insert(from) {
            offers.untried.push_back((from, certificate));
        }
    }

    /// Whether those that had to wait can be verified now.
    pub fn is_due(&self, ctx: &Context) -> bool {
        self.is_put_off && self.has_turn(ctx)
    }

    fn has_turn(&self, ctx: &Context) -> bool {
        let burst_ms = BATCHES_AT_ONCE * BATCH_GAP_MS;
        !self.is_verifying && self.batches.wait(ctx.now, BATCH_GAP_MS, burst_ms) == 0
    }

    /// A block that this validator has backed waits for no turn. Its certificate is mostly its own sum.
    pub fn verify(&mut self, ctx: &mut Context, beacons: &Beacons, mut wanted: BTreeSet<Serial>) {
        let has_turn = self.has_turn(ctx);
        self.is_put_off = !has_turn && !wanted.is_empty();
        if self.is_verifying {
            return;
        }
        let is_own = |it| ctx.state.pending_at(it).is_some_and(|it| it.backers.contains(&ctx.me));
        wanted.retain(|&serial| has_turn || is_own(serial));
        let (state, now) = (ctx.state.clone(), ctx.now);
        let batch = Vec::from_iter(wanted.into_iter().filter_map(|serial| {
            let beacon = beacons.draw(state.pending_at(serial)?)?.beacon;
            let untried = &mut self.blocks.get_mut(&serial)?.untried;
            let (from, certificate) = std::iter::from_fn(|| untried.pop_front())
                .find(|(from, _)| ctx.peers.spend(*from, Budget::Signatures, 0, now))?;
            Some((from, Certified { beacon, certificate }))
        }));
        if !batch.is_empty() {
            self.is_verifying = true;
            self.batches.charge(now, if has_turn { BATCH_GAP_MS } else { 0 });
            ctx.job(QuickJob::Verify(state, batch));
        }
    }

    pub fn on_verified(&mut self, ctx: &mut Context, all: Vec<Verified>) {
        self.is_verifying = false;
        for Verified { from, certified, result } in all {
            match (result, self.blocks.get_mut(&certified.certificate.approvals.serial)) {
                (Ok(()), Some(offers)) => {
                    (offers.verified, offers.untried) = (Some(certified), VecDeque::new());
                }
                // An honest sender may not have seen a signer disabled, but it forges nothing.
                (Err(Rejection::Signature(_)), _) => {
                    ctx.meters.dropped("bad_certificate");
                    ctx.peers.charge(from, Budget::Signatures, FORGERY_PRICE_US, ctx.now);
                }
                _ => {}
            }
        }
    }
}
