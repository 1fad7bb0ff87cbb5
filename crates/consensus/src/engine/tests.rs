//! Whom the router, the announcer and the handshake tell, and when.

use super::{
    announcer::Announcer, record::VoteRecord, restart::Handshake, router::Router, scheme::Voice,
};
use crate::{
    harness::{VIEW, bystander, leader, run},
    rotation::Rotation,
    wire::{About, EngineMessage, Kind, Shown},
};
use bytes::Bytes;
use lattice_net::To;
use lattice_protocol::{Digest, RelayHeader, finalize_as};
use lattice_relay::testing::Net;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

/// The router reads neither votes nor certificates.
const SIGNED: Bytes = Bytes::new();
/// With this lot a validator of a hundred echoes no notarization, and with 0 it does.
const NO_ECHO: u64 = 99;

fn about(view: u64, kind: Kind) -> About {
    About { view, kind, payload: None }
}

#[test]
fn a_retry_brings_the_certificate_that_led_to_its_view_and_only_a_nullify_vote_goes_for_ever() {
    run(bystander, async |shared, _| {
        let (mut router, schedule) = (Router::new(shared.clone()), shared.schedule.lock());
        router.certificate(&schedule, about(VIEW - 1, Kind::Notarize), SIGNED, NO_ECHO);
        for kind in [Kind::Notarize, Kind::Nullify] {
            router.vote(&schedule, about(VIEW, kind), SIGNED, 0);
        }
        let tries = [1, 2, 3, 4].map(|minutes| router.retries(&schedule, minutes * 60_000));
        assert!(matches!(tries[0].1[0].1, EngineMessage::Certificate(_)));
        assert_eq!(tries.each_ref().map(|(slots, _)| slots.len()), [2, 2, 1, 1]);
        assert_eq!(tries[3].0, [(VIEW, Kind::Nullify)]);
    });
}

#[test]
fn a_peer_that_repeats_a_vote_is_sent_the_certificate_that_it_lacks() {
    run(bystander, async |shared, _| {
        let (mut router, schedule) = (Router::new(shared.clone()), shared.schedule.lock());
        let about = about(VIEW, Kind::Nullify);
        router.certificate(&schedule, about, SIGNED, NO_ECHO);
        assert!(router.heard(&schedule, 50, about, false).is_empty());
        let sends = router.heard(&schedule, 50, about, true);
        assert!(matches!(sends[..], [(To::One(50), EngineMessage::Certificate(_))]));
    });
}

/// A view whose leader collects no votes just then. Which do depends on the genesis's hash.
fn only_led(rotation: &Rotation) -> u64 {
    let collects =
        |view: u64| (view - 1..view + 10).any(|it| rotation.collector(it) == rotation.leader(view));
    (VIEW..).find(|&view| !collects(view)).unwrap()
}

#[test]
fn the_next_leader_shows_a_notarization_only_together_with_its_own_vote() {
    for own in [Kind::Notarize, Kind::Nullify] {
        run(
            |rotation| rotation.leader(only_led(rotation)),
            async |shared, _| {
                let view = only_led(&Rotation::new(&shared.validator_set));
                let (mut router, mut schedule) =
                    (Router::new(shared.clone()), shared.schedule.lock());
                let before = about(view - 1, Kind::Notarize);
                schedule.enter(view);
                schedule.fit_to_lead = true;
                assert!(!schedule.collectors(view - 1, 0).contains(&shared.me));
                router.certificate(&schedule, about(view - 2, Kind::Finalize), SIGNED, NO_ECHO);
                (0..67).for_each(|voter| _ = router.heard(&schedule, voter, before, false));
                assert!(router.certificate(&schedule, before, SIGNED, NO_ECHO).is_empty());
                let sends = router.vote(&schedule, about(view, own), SIGNED, 0);
                assert!(matches!(
                    sends[..],
                    [
                        (To::Others, EngineMessage::Certificate(_)),
                        (To::Others, EngineMessage::Vote { .. })
                    ]
                ));
            },
        );
    }
}

#[test]
fn while_nothing_is_finalized_a_leader_shows_everybody_the_last_finalization() {
    run(leader, async |shared, _| {
        let (mut router, schedule) = (Router::new(shared.clone()), shared.schedule.lock());
        router.certificate(&schedule, about(VIEW - 5, Kind::Finalize), SIGNED, NO_ECHO);
        let sends = router.vote(&schedule, about(VIEW, Kind::Notarize), SIGNED, 0);
        assert!(matches!(sends[..], [_, (To::Others, EngineMessage::Certificate(_))]));
    });
}

#[test]
fn of_the_certificates_that_come_very_late_only_a_finalization_is_passed_on() {
    run(bystander, async |shared, _| {
        let (mut router, schedule) = (Router::new(shared.clone()), shared.schedule.lock());
        let sends = [Kind::Notarize, Kind::Finalize]
            .map(|kind| router.certificate(&schedule, about(1, kind), SIGNED, 0).len());
        assert_eq!(sends, [0, 1]);
    });
}

#[test]
fn whoever_is_sent_more_votes_than_liars_have_tells_everybody_the_certificate() {
    run(bystander, async |shared, _| {
        let (schedule, about) = (shared.schedule.lock(), about(VIEW, Kind::Notarize));
        let tells_everybody = [33, 34].map(|voters| {
            let mut router = Router::new(shared.clone());
            (0..voters).for_each(|from| _ = router.heard(&schedule, from, about, false));
            matches!(router.certificate(&schedule, about, SIGNED, NO_ECHO)[..], [(To::Others, _)])
        });
        assert_eq!(tells_everybody, [false, true]);
    });
}

#[test]
fn a_turn_is_announced_again_when_the_view_is_late() {
    run(leader, async |shared, _| {
        let (mut announcer, mut schedule) = (Announcer::default(), shared.schedule.lock());
        schedule.fit_to_lead = true;
        let late_ms = shared.timing.late_ms();
        let announces = [0, late_ms - 1, late_ms]
            .map(|now_ms| announcer.poll(&schedule, shared.timing, now_ms).0.is_some());
        assert_eq!(announces, [true, false, true]);
    });
}

#[test]
fn a_view_that_is_no_slower_than_the_last_two_is_not_late() {
    run(leader, async |shared, _| {
        let (mut announcer, mut schedule) = (Announcer::default(), shared.schedule.lock());
        schedule.fit_to_lead = true;
        let (slow_ms, first) = (shared.timing.late_ms() + 1, schedule.view());
        let waits_ms = [(1, 0), (2, slow_ms), (3, 2 * slow_ms)].map(|(later, now_ms)| {
            schedule.enter(first + later);
            announcer.poll(&schedule, shared.timing, now_ms);
            announcer.repeat_ms - now_ms
        });
        assert_eq!(waits_ms.map(|ms| ms > slow_ms), [false, false, true]);
        assert!(waits_ms[2] <= schedule.deadline.ms());
    });
}

fn handshake() -> (Net, Handshake, ChaCha8Rng) {
    let net = Net::new(4, 0);
    let voice = Voice::new(&net.validator_set, 0, &net.keys[0]).unwrap();
    let handshake = Handshake::new(net.validator_set.thresholds(), 0, voice, VoteRecord::first());
    (net, handshake, ChaCha8Rng::seed_from_u64(0))
}

#[test]
fn a_starting_validator_asks_silent_peers_again_ever_more_seldom() {
    let (_, mut handshake, _) = handshake();
    let asked = (0..3000).filter(|&now_ms| !handshake.due(now_ms, |_| true).is_empty());
    assert_eq!(Vec::from_iter(asked), [0, 266, 798, 1862]);
}

#[test]
fn after_a_quorum_has_answered_it_waits_a_little_for_the_rest() {
    let (_, mut handshake, mut rng) = handshake();
    (1..3).for_each(|from| _ = handshake.shows_rollback(&mut rng, from, Shown::default()));
    assert_eq!(
        [0, 299, 300].map(|now_ms| handshake.is_over(now_ms, |_| true)),
        [false, false, true]
    );
}

#[test]
fn it_learns_the_newest_genuine_finalization_from_the_answers() {
    let (net, mut handshake, mut rng) = handshake();
    let [old, new, mut forged] = [5, 6, 7].map(|view| {
        let [parent, entries, state, rulings] = [Digest::ZERO; 4];
        let header = RelayHeader { height: 1, view, parent, time_ms: 0, entries, state, rulings };
        let finalization = finalize_as(&net.validator_set, &net.keys, &header).unwrap();
        [&[Kind::Finalize as u8][..], &finalization.0].concat()
    });
    forged[10] ^= 1;
    for (from, newest) in (1..).zip([old, new.clone(), forged]) {
        let shown = Shown { newest: Some(newest.into()), ..Shown::default() };
        handshake.shows_rollback(&mut rng, from, shown);
    }
    let opening = handshake.opening(&mut rng);
    assert_eq!(Vec::from_iter(opening.certificates.into_iter().map(|it| it.1)), [new]);
    assert_eq!((opening.skips_from, opening.endorses_from), (7, 9));
}

#[test]
fn the_votes_that_end_a_view_also_go_to_the_next_leader() {
    run(bystander, async |shared, _| {
        let (mut router, schedule) = (Router::new(shared.clone()), shared.schedule.lock());
        for kind in [Kind::Notarize, Kind::Nullify] {
            let sends = router.vote(&schedule, about(VIEW, kind), SIGNED, 0);
            assert!(matches!(&sends[0].0, To::Some(to) if to.contains(&schedule.leader(VIEW + 1))));
        }
    });
}

#[test]
fn a_coming_leader_tells_everybody_of_the_notarization_of_a_skipped_view() {
    run(leader, async |shared, _| {
        let (mut router, schedule) = (Router::new(shared.clone()), shared.schedule.lock());
        let secret = Bytes::from_static(b"notarization");
        router.certificate(&schedule, about(VIEW - 2, Kind::Notarize), secret.clone(), NO_ECHO);
        let sends = router.certificate(&schedule, about(VIEW - 2, Kind::Nullify), SIGNED, NO_ECHO);
        assert!(matches!(&sends[1], (To::Others, EngineMessage::Certificate(it)) if *it == secret));
    });
}

#[test]
fn in_a_small_network_votes_go_to_all_and_only_repeats_make_a_bystander_tell_everybody() {
    for again in [false, true] {
        let policy = lattice_policy::Config { direct_votes: 100, ..Default::default() };
        crate::harness::run_with(policy, bystander, async |shared, _| {
            let (mut router, schedule) = (Router::new(shared.clone()), shared.schedule.lock());
            let about = about(1, Kind::Notarize);
            assert!(matches!(router.vote(&schedule, about, SIGNED, 0)[..], [(To::Others, _)]));
            let about = About { view: VIEW, ..about };
            (0..67).for_each(|from| drop(router.heard(&schedule, from, about, again)));
            assert_eq!(
                router.certificate(&schedule, about, SIGNED, NO_ECHO).len(),
                usize::from(again)
            );
        });
    }
}
