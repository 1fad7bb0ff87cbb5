//! A hostile leader and a hostile collector make a notarization that nobody else can, and show it
//! only to the next honest leaders. For those the view is then not late, while everybody else times
//! out. They must not be taken for absent and passed over.

mod every_turn;

use crate::net::{Net, run_with};
use bytes::Bytes;
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind, Piece};
use lattice_erasure::Code;
use lattice_net::Lane;
use lattice_policy::Config;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

const SIZE: u16 = 100;
/// As far ahead as leaders announce themselves.
const VICTIMS: u64 = 7;

/// How many of the honest leaders after one hostile leader get no block finalized.
async fn passed_over_after_a_hostile_leader(net: &Net) -> usize {
    let (rotation, thresholds) = (net.rotation.clone(), net.validator_set.thresholds());
    let next = |view| BTreeSet::from_iter((1..=VICTIMS).map(|turn| rotation.leader(view + turn)));
    // A victim who collects would send the certificate to everybody.
    let is_apart =
        |&view: &u64| (0..=VICTIMS).all(|at| !next(view).contains(&rotation.collector(view + at)));
    let view = (net.last_signed(0) + 3..).find(is_apart).unwrap();
    let (leader, collector) = (rotation.leader(view), rotation.collector(view));
    let (victims, mut liars) = (next(view), BTreeSet::from([leader, collector]));
    for one in thresholds.indices().filter(|one| !victims.contains(one)) {
        if liars.len() < thresholds.faulty() {
            liars.insert(one);
        }
    }
    let secret = Arc::new(Mutex::new(None::<Bytes>));
    let (kept, hidden_from) = (secret.clone(), victims.clone());
    // It changes nothing that an honest validator sends.
    net.meddle(move |from, to, lane, message| {
        let is_ours = |bytes: &Bytes| {
            About::read(bytes).is_some_and(|it| it.view == view && it.kind != Kind::Nullify)
        };
        let passes = match EngineMessage::decode(&message).filter(|_| lane == Lane::Engine) {
            _ if !liars.contains(&from) => true,
            _ if lane == Lane::Log => from != leader || !hidden_from.contains(&to),
            Some(EngineMessage::Vote { vote, .. }) if is_ours(&vote) => {
                to == collector || (from == leader && !hidden_from.contains(&to))
            }
            Some(EngineMessage::Certificate(certificate)) if is_ours(&certificate) => {
                kept.lock().get_or_insert(certificate);
                false
            }
            _ => true,
        };
        passes.then_some(message)
    });
    net.until("it is notarized in secret", 60_000, |_| secret.lock().is_some()).await;
    let certificate = secret.lock().clone().unwrap();
    victims.iter().for_each(|&victim| show(net, (leader, victim), &certificate));
    net.until("their views are over", 60_000, |net| net.last_signed(0) > view + VICTIMS + 2).await;
    let world = net.world();
    let is_passed_over = |&view: &u64| {
        let has_voted = |&one: &u16| world.signed.contains_key(&(one, view, Kind::Finalize));
        thresholds.indices().filter(has_voted).count() < thresholds.quorum()
    };
    (view + 1..=view + VICTIMS).filter(is_passed_over).count()
}

/// With a false piece of its block, in case that makes the victim wait for more.
fn show(net: &Net, (leader, victim): (u16, u16), notarization: &Bytes) {
    let About { view, payload, .. } = About::read(notarization).unwrap();
    let encoding = Code::new(1, 1).encode(&[0]);
    let (block, root, chunk) = (payload.unwrap(), encoding.root(), encoding.chunk(0));
    let piece = Piece { view, block, root, block_bytes: 1, chunk };
    net.inject(leader, victim, Lane::Log, ConsensusMessage::Piece { piece, relay: false }.encode());
    let shown = EngineMessage::Certificate(notarization.clone());
    net.inject(leader, victim, Lane::Engine, shown.encode());
}

/// One validator in 25 echoes a certificate, as among 600.
fn policy(size: u16) -> Config {
    Config { certificate_echoes: u64::from(size) / 25, ..Config::default() }
}

#[test]
#[ignore = "long"]
fn one_hostile_leader_does_not_get_the_next_seven_passed_over() {
    crate::net::share_signature_work();
    run_with(policy(SIZE), SIZE, 1, async |net| {
        net.advance(9, 20_000).await;
        let mut counts = Vec::new();
        for _ in 0..5 {
            counts.push(passed_over_after_a_hostile_leader(net).await);
        }
        println!("honest leaders passed over: {counts:?}");
        assert!(counts.iter().all(|&count| count <= 1));
    });
}
