//! Liars who spend all that their budgets allow on one honest validator.

use crate::net::{Net, run, share_signature_work};
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::types::{Epoch, Round, View};
use lattice_consensus::wire::{self, ConsensusMessage, EngineCertificate, EngineMessage};
use lattice_net::Lane;
use lattice_protocol::{
    Digest,
    probe::{self, Probe, Work},
};
use parking_lot::Mutex;
use std::{
    any::Any,
    cell::Cell,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

/// Counts the pairings of all validators.
#[derive(Default)]
struct Pairings(Cell<u64>);

impl Probe for Pairings {
    fn spend(&self, work: Work) {
        self.0.set(self.0.get() + u64::from(matches!(work, Work::BlsVerify { .. })));
    }

    fn recall(&self, _: &Digest) -> Option<Rc<dyn Any>> {
        None
    }

    fn keep(&self, _: Digest, _: Rc<dyn Any>) {}
}

/// A real certificate under a far-off view, which only a pairing can tell.
async fn forged_certificate(net: &Net) -> Bytes {
    let real = Arc::new(Mutex::new(Bytes::new()));
    let kept = real.clone();
    net.meddle(move |_, _, lane, message| {
        if lane == Lane::Engine
            && let Some(EngineMessage::Certificate(certificate)) = EngineMessage::decode(&message)
        {
            *kept.lock() = certificate;
        }
        Some(message)
    });
    net.advance(2, 5000).await;
    let mut forged = wire::certificate(&net.validator_set, &real.lock()).unwrap();
    let round = match &mut forged {
        EngineCertificate::Notarization(it) => &mut it.proposal.round,
        EngineCertificate::Nullification(it) => &mut it.round,
        EngineCertificate::Finalization(it) => &mut it.proposal.round,
    };
    *round = Round::new(Epoch::zero(), View::new(1 << 40));
    EngineMessage::Certificate(forged.encode()).encode()
}

#[test]
fn a_burst_of_forged_certificates_costs_a_few_checks() {
    /// What one peer may send at once among 600 validators.
    const BURST: usize = 132;
    let pairings = Rc::new(Pairings::default());
    probe::install(Some(pairings.clone()));
    run(31, 4, async |net| {
        let forged = forged_certificate(net).await;
        net.meddle(|_, _, _, _| None);
        net.sleep(100).await;
        let before = pairings.0.get();
        (0..BURST).for_each(|_| net.inject(1, 0, Lane::Engine, forged.clone()));
        net.sleep(100).await;
        let checks = pairings.0.get() - before;
        assert!((1..=4).contains(&checks), "one forger caused {checks} checks");
    });
}

/// Liars who have asked for nothing lately are no further in debt than an honest peer.
#[test]
#[ignore = "long"]
fn a_pull_does_not_wait_behind_every_liars_first_answer() {
    const LIARS: u16 = 66;
    const SERVER: u16 = 198;
    const ASKER: u16 = 199;
    share_signature_work();
    run(200, 5, async |net| {
        net.advance(1, 5000).await;
        // So that the answers to requests for final blocks are large.
        net.register_a_large_chain(SERVER, ("large", 900 << 10), 5000).await;
        net.advance(1, 5000).await;
        let is_answered = Arc::new(AtomicBool::new(false));
        let noted = is_answered.clone();
        net.meddle(move |from, to, lane, message| {
            if (from, to, lane) == (SERVER, ASKER, Lane::Log) {
                let is_block = matches!(
                    ConsensusMessage::decode(&message),
                    Some(ConsensusMessage::Piece { .. })
                );
                noted.fetch_or(is_block, Relaxed);
            }
            None
        });
        let want_finals = ConsensusMessage::WantFinals { from: 1 }.encode();
        // Three of them first use up what the server may send at once.
        for _ in 0..50 {
            (0..3).for_each(|liar| net.inject(liar, SERVER, Lane::Log, want_finals.clone()));
            net.sleep(20).await;
        }
        (0..LIARS).for_each(|liar| net.inject(liar, SERVER, Lane::Log, want_finals.clone()));
        is_answered.store(false, Relaxed);
        let height = net.height(SERVER);
        let block = net.world().finals[&height].0;
        let pull = ConsensusMessage::WantBlock { block, piece: 0, others: 0 };
        let began_ms = net.now_ms();
        net.inject(ASKER, SERVER, Lane::Log, pull.encode());
        net.until("the pull is answered", 10_000, |_| is_answered.load(Relaxed)).await;
        let wait_ms = net.now_ms() - began_ms;
        println!("the pull waited for {wait_ms} ms");
        assert!(wait_ms < 1000, "the pull waited for {wait_ms} ms");
    });
}
