//! Bug 1152: what an absence costs must not grow with its length.

use crate::{
    certificates::Pairings,
    net::{Net, run, share_signature_work},
};
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::types::{Epoch, Round, View};
use lattice_consensus::wire::{About, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::probe;
use parking_lot::Mutex;
use std::{rc::Rc, sync::Arc};

const ABSENT: u16 = 2;
const LIAR: u16 = 3;
const VIEWS: u64 = 300;

/// Finalizes this many views, and gives the last notarization.
async fn age(net: &Net, views: u64) -> Bytes {
    let newest = Arc::new(Mutex::new(Bytes::new()));
    let seen = newest.clone();
    net.meddle(move |_, _, lane, message| {
        if let Some(EngineMessage::Certificate(certificate)) = EngineMessage::decode(&message)
            && lane == Lane::Engine
            && About::read(&certificate).unwrap().kind == Kind::Notarize
        {
            *seen.lock() = certificate;
        }
        Some(message)
    });
    for _ in 0..views {
        net.time_an_entry(0, 10_000).await;
    }
    newest.lock().clone()
}

/// The fetches that all engines have opened and given up again.
fn fetches(net: &Net) -> u64 {
    let metrics = commonware_runtime::Metrics::encode(&net.context);
    assert!(metrics.contains("resolver_fetch_pending"), "the engine's metrics have other names");
    let counts = |line: &&str| line.contains("resolver_cancel_total") && line.contains("Success");
    let value = |line: &str| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap();
    metrics.lines().filter(counts).map(value).sum()
}

/// The absent validator hears this certificate, and for a while nothing else. If there is an
/// `answer`, each of its fetches gets that.
async fn return_to(net: &Net, first: Bytes, answer: Option<Bytes>) {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let seen = requests.clone();
    net.meddle(move |from, to, lane, message| {
        if let Some(EngineMessage::Resolver(request)) = EngineMessage::decode(&message)
            && (from, to, lane) == (ABSENT, LIAR, Lane::Engine)
        {
            seen.lock().push(request);
        }
        (to != ABSENT).then_some(message)
    });
    net.sleep(50).await;
    net.world().frozen.clear();
    net.inject(LIAR, ABSENT, Lane::Engine, EngineMessage::Certificate(first).encode());
    if let Some(answer) = answer {
        net.until("the liar is asked", 10_000, |_| !requests.lock().is_empty()).await;
        let response = [&requests.lock()[0][..8], &(1u8, answer).encode()].concat();
        net.inject(LIAR, ABSENT, Lane::Engine, EngineMessage::Resolver(response.into()).encode());
    }
    net.sleep(200).await;
    net.world().meddler = None;
    net.advance(2, 5000).await;
    assert!(fetches(net) < 30, "{} fetches", fetches(net));
}

#[test]
fn a_start_opens_no_fetch_for_each_view_that_it_missed() {
    share_signature_work();
    run(4, 1152, async |net| {
        for is_wiped in [true, false] {
            net.advance(1, 3000).await;
            net.crash(ABSENT);
            let newest = age(net, VIEWS).await;
            if is_wiped {
                net.disks[usize::from(ABSENT)].wipe();
            }
            net.world().frozen.insert(ABSENT);
            net.start(ABSENT);
            return_to(net, newest, None).await;
        }
    });
}

#[test]
fn the_end_of_a_partition_opens_no_fetch_for_each_view_that_it_lasted() {
    share_signature_work();
    run(4, 1153, async |net| {
        net.advance(1, 3000).await;
        net.world().frozen.insert(ABSENT);
        return_to(net, age(net, VIEWS).await, None).await;
    });
}

#[test]
fn a_liars_answer_to_one_fetch_opens_no_further_ones() {
    share_signature_work();
    run(4, 1154, async |net| {
        net.advance(1, 3000).await;
        net.world().frozen.insert(ABSENT);
        let near = age(net, 10).await;
        return_to(net, near, Some(age(net, VIEWS).await)).await;
    });
}

/// No finalization can come until the absent validator votes, so it must not wait for one.
#[test]
fn a_validator_that_a_quorum_needs_crosses_a_long_run_of_skipped_views() {
    cross_with_a_liar_silent_once(|net| net.rotation.leader(net.last_signed(0)) == LIAR);
}

/// The deadline is long by then, and a silent leader adds a whole one to the crossing.
#[test]
#[should_panic(expected = "not in time: all advance")] // Open bug 2301.
fn it_crosses_as_soon_if_the_silent_one_leads_next() {
    cross_with_a_liar_silent_once(|_| true);
}

fn cross_with_a_liar_silent_once(is_its_moment: fn(&Net) -> bool) {
    share_signature_work();
    run(4, 1155, async |net| {
        net.advance(1, 3000).await;
        net.world().frozen.insert(ABSENT);
        net.meddle(|_, _, lane, message| {
            let endorses = matches!(EngineMessage::decode(&message), Some(EngineMessage::Vote { vote, .. })
                if About::read(&vote).is_some_and(|about| about.kind != Kind::Nullify));
            (lane != Lane::Engine || !endorses).then_some(message)
        });
        while net.last_signed(0) < VIEWS || !is_its_moment(net) {
            net.sleep(1000).await;
        }
        net.world().frozen.insert(LIAR);
        net.sleep(1000).await;
        let asked = Arc::new(Mutex::new(0));
        let count = asked.clone();
        net.meddle(move |_, to, lane, message| {
            let asks = to == 0 && lane == Lane::Engine && message == EngineMessage::Hello.encode();
            *count.lock() += u32::from(asks);
            Some(message)
        });
        net.world().frozen.remove(&ABSENT);
        let began_ms = net.now_ms();
        net.advance(1, 15_000).await;
        assert_eq!(*asked.lock(), 1, "one survey is enough");
        println!("a block was final after {} ms", net.now_ms() - began_ms);
    });
}

#[test]
fn forged_certificates_of_a_distant_view_cost_one_check_and_no_question() {
    run(4, 1156, async |net| {
        net.advance(1, 3000).await;
        let genuine = age(net, 1).await;
        net.world().frozen.extend(1..4);
        net.sleep(50).await;
        net.meddle(|_, _, lane, message| {
            assert!(lane != Lane::Engine || message != EngineMessage::Hello.encode());
            Some(message)
        });
        // A nullification lacks the parent's view and the digest.
        let front = (Kind::Nullify as u8, Round::new(Epoch::zero(), View::new(1 << 40))).encode();
        let forged = EngineMessage::Certificate([&front, &genuine[36..]].concat().into());
        let pairings = Rc::new(Pairings::default());
        probe::install(Some(pairings.clone()));
        (0..50).for_each(|_| net.inject(LIAR, 0, Lane::Engine, forged.encode()));
        net.sleep(100).await;
        probe::install(None);
        assert_eq!(pairings.0.get(), 1);
    });
}
