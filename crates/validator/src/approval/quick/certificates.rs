//! The certificates that peers have shown for pending blocks. One is verified only once it is wanted.

use super::jobs::{QuickJob, Verified};
use crate::{approval::draw::Beacons, context::Context, peers::Budget};
use lattice_protocol::{ApprovalCertificate, Certified, Serial, Signers, ValidatorIndex};
use lattice_relay::Rejection;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const FORGERY_PRICE_US: u64 = 8_000_000;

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

    pub fn verify(&mut self, ctx: &mut Context, beacons: &Beacons, wanted: BTreeSet<Serial>) {
        if self.is_verifying {
            return;
        }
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
