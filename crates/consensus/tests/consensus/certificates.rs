//! Certificates that are forged, or shown to only some.

use crate::net::{Net, run};
use lattice_consensus::wire::{About, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::{
    Digest,
    probe::{self, Probe, Work},
};
use parking_lot::Mutex;
use std::{any::Any, cell::Cell, collections::BTreeSet, rc::Rc, sync::Arc};

#[derive(Default)]
pub struct Pairings(pub Cell<usize>);

impl Probe for Pairings {
    fn spend(&self, work: Work) {
        self.0.update(|count| count + usize::from(matches!(work, Work::BlsVerify { .. })));
    }

    fn recall(&self, _: &Digest) -> Option<Rc<dyn Any>> {
        None
    }

    fn keep(&self, _: Digest, _: Rc<dyn Any>) {}
}

/// Keeps the last certificate that anybody has sent.
fn watch_certificates(net: &Net) -> Arc<Mutex<Vec<u8>>> {
    let newest = Arc::new(Mutex::new(Vec::new()));
    let seen = newest.clone();
    net.meddle(move |_, _, lane, message| {
        if let Some(EngineMessage::Certificate(certificate)) = EngineMessage::decode(&message)
            && lane == Lane::Engine
        {
            *seen.lock() = certificate.to_vec();
        }
        Some(message)
    });
    newest
}

#[test]
fn a_burst_of_forged_certificates_costs_one_check() {
    run(4, 1, async |net| {
        let newest = watch_certificates(net);
        net.advance(2, 3000).await;
        net.world().frozen.extend(1..4);
        net.sleep(50).await;

        // The view follows the kind and the epoch.
        let mut forged = newest.lock().clone();
        forged[2] += 3;
        let pairings = Rc::new(Pairings::default());
        probe::install(Some(pairings.clone()));
        for _ in 0..50 {
            let certificate = EngineMessage::Certificate(forged.clone().into());
            net.inject(3, 0, Lane::Engine, certificate.encode());
        }
        net.sleep(100).await;
        probe::install(None);
        assert_eq!(pairings.0.get(), 1);
    });
}

/// The honest collectors lack a quorum of votes, as they do when liars vote only to each other.
#[test]
fn a_notarization_that_half_are_shown_reaches_everybody_before_any_vote_is_repeated() {
    run(40, 2, async |net| {
        net.advance(1, 5000).await;
        let view = net.last_signed(0) + 2;
        let (leader, liar) = (net.rotation.leader(view), net.rotation.collector(view));
        let honest = [1, 2].map(|turn| net.rotation.collector(view + turn));
        let shown_to = Arc::new(Mutex::new(BTreeSet::new()));
        let seen = shown_to.clone();
        let is_it = move |bytes| {
            About::read(&bytes).is_some_and(|it| (it.view, it.kind) == (view, Kind::Notarize))
        };
        net.meddle(move |from, to, lane, message| {
            match EngineMessage::decode(&message).filter(|_| lane == Lane::Engine) {
                Some(EngineMessage::Vote { vote, .. }) if is_it(vote.clone()) => {
                    (to == liar || from == leader).then_some(message)
                }
                Some(EngineMessage::Certificate(certificate)) if is_it(certificate.clone()) => {
                    let is_hidden = from == liar && (to % 2 == 0 || honest.contains(&to));
                    seen.lock().extend((!is_hidden).then_some(to));
                    (!is_hidden).then_some(message)
                }
                _ => Some(message),
            }
        });
        net.until("half are shown it", 10_000, |_| !shown_to.lock().is_empty()).await;
        net.until("all are shown it", 50, |_| shown_to.lock().len() >= 39).await;
    });
}

/// A banned peer's certificate is looked at when ours is overdue, since the peer may have been mended.
#[test]
fn a_forger_gets_few_checks_however_long_a_view_is_stuck() {
    run(4, 3, async |net| {
        let newest = watch_certificates(net);
        net.advance(2, 3000).await;
        net.world().frozen.extend(1..4);
        net.sleep(3000).await;

        // A nullification lacks the parent's view and the digest.
        let front = [Kind::Nullify as u8, 0, net.last_signed(0) as u8];
        let forged = EngineMessage::Certificate([&front, &newest.lock()[36..]].concat().into());
        let pairings = Rc::new(Pairings::default());
        probe::install(Some(pairings.clone()));
        for _ in 0..20 {
            net.inject(3, 0, Lane::Engine, forged.encode());
            net.sleep(20).await;
        }
        probe::install(None);
        assert!((2..=4).contains(&pairings.0.get()), "{:?}", pairings.0);
    });
}
