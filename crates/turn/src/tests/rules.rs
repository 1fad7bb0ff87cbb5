//! Single rules of R27.

use super::World;
use crate::{
    charter,
    dealer::Dealer,
    dealing::{Parsed, key},
    needs::Needs,
};
use commonware_cryptography::bls12381::primitives::group::G2;
use commonware_math::algebra::Additive;
use lattice_protocol::{
    Change, Digest, KeySigned, Location, Signed, Signers, Thresholds, ValidatorSet, decode, encode,
    turn::{Acks, Act, AttemptInfo, Next, Reveal, Settings, Step, Terms, Wish},
};
use lattice_relay::{Rejection, testing::Net};

/// The figures are those of an independent sum, in Python.
#[test]
fn so_many_dealers_are_needed() {
    let first = |size: u16, absent_every: u16| {
        let ranks = Vec::from_iter(1..=size);
        Needs::new(Thresholds::new(size.into()))
            .enough(&ranks, |it| it % absent_every != 0)
            .unwrap()
            .len()
    };
    assert_eq!(
        [4, 16, 100, 600, 1000].map(|size| [2000, 10, 3].map(|every| first(size, every))),
        [[2, 2, 2], [6, 6, 6], [23, 26, 34], [30, 39, 73], [31, 40, 80]]
    );
}

/// A network whose attempt has begun, with all ranks open.
fn called(size: u16) -> (Net, AttemptInfo) {
    let mut net = Net::new(size, 0);
    net.skip(7 * net.validator_set.params().retention_ms);
    net.step(&[Step::Call(1).into()]);
    let info = |net: &Net| net.state.turn_info(&net.validator_set).attempt.unwrap();
    net.skip(10_000);
    assert!(info(&net).dealers.is_empty(), "only a later beacon ranks them");
    net = net.started();
    assert_eq!(info(&net).dealers.len(), 1);
    net.skip(10_000);
    let info = info(&net);
    (net, info)
}

#[test]
fn the_relay_chain_leaves_no_player_without_a_share_and_reveals_no_more_than_a_third() {
    let (mut net, info) = called(7);
    let (old, rng) = (net.validator_set.clone(), &mut rand::rng());
    let [first, second] =
        [0, 1].map(|me| Dealer::new(rng, (info.next, me), &old.genesis().validators));
    let keys = Vec::from_iter(net.everyone().map(|it| net.identity(it)));
    let deal = |it: &Dealer| {
        Step::Dealing(Signed::new(&old, &keys[usize::from(it.dealing.dealer)], it.dealing.clone()))
            .into()
    };
    assert!(matches!(net.try_step(&[deal(&first), deal(&second)]), Err(Rejection::Awaits(_))));
    net.step(&[deal(&first)]);
    assert_eq!(net.try_step(&[deal(&first)]).err(), Some(Rejection::Duplicate));

    let dealing = net.state.turn_info(&old).attempt.unwrap().dealt[0].dealing;
    let ack = |player: u16, signer: usize, dealing| {
        let acks = Acks {
            player,
            dealers: Signers::from_iter([0]),
            subject: Acks::subject_of(info.next, &[dealing]),
        };
        Step::Acks(KeySigned::new(&old, &keys[signer], acks)).into()
    };
    assert_eq!(net.try_step(&[ack(1, 2, dealing)]).err(), Some(Rejection::Unauthorised("player")));
    assert_eq!(net.try_step(&[ack(1, 1, Digest::ZERO)]).err(), Some(Rejection::Obsolete));
    net.step(&Vec::from_iter((0..4).map(|it| ack(it, it.into(), dealing))));
    let reveal = |players: std::ops::Range<u16>| {
        let shares = vec![0; 32 * players.len()].into();
        let body = Reveal { attempt: info.next, dealer: 0, players: players.collect(), shares };
        Step::Reveal(Signed::new(&old, &keys[0], body)).into()
    };
    assert!(matches!(net.try_step(&[reveal(4..7)]), Err(Rejection::OutOfRange(_))));
    assert!(matches!(net.try_step(&[reveal(5..7)]), Err(Rejection::Awaits(_))));
    net.step(&[ack(4, 4, dealing), reveal(5..7)]);
    let snapshot: lattice_relay::State = decode(&encode(&net.state)).unwrap();
    assert_eq!(snapshot.root(), net.state.root());

    net.skip(2 * 3600 * 1000);
    assert_eq!(net.try_step(&[deal(&second)]).err(), Some(Rejection::Obsolete));
    assert_eq!(net.state.turn_info(&old).due, Some(2));
}

#[test]
fn dealings_that_cancel_leave_no_share_at_zero() {
    let (net, info) = called(4);
    let (old, players) = (&net.validator_set, net.validator_set.thresholds());
    let dealer = Dealer::new(&mut rand::rng(), (info.next, 0), &old.genesis().validators);
    let [one, mut other] =
        [(); 2].map(|()| Parsed::new(&encode(&dealer.dealing), players).unwrap());
    other.commitment.iter_mut().for_each(|it| *it = -*it);
    let next: Next = decode(&net.state.turn_part(&info.next).unwrap()).unwrap();
    let draft = charter::draft(old, &next, &next.players(old)).unwrap();
    let genesis = charter::keyed(draft, (info.next, Digest::ZERO), &[&one, &other]);
    assert!(genesis.validators.iter().all(|it| it.beacon != key(&G2::zero())));
}

#[test]
fn a_charter_takes_only_the_moves_that_everybody_would_follow_and_nobody_can_alter_its_shares() {
    let mut world = World::new(0, 7);
    let hosts = ["203.0.113.1", "10.0.0.1", "name", "10.0.0.2", "203.0.113.2"];
    for (validator, host) in (0..).zip(hosts) {
        let (net, path) = (&mut world.net, if validator == 4 { "/path" } else { "" });
        let mut to =
            Location::new(validator, 1, format!("{host}:1"), format!("http://{host}{path}"));
        to.consent = (validator == 3).then(|| to.consent_by(&net.validator_set, &net.registrar));
        net.step(&[
            Change::Move(Signed::new(&net.validator_set, &net.identity(validator), to)).into()
        ]);
    }
    world.net.skip(7 * 60_000);
    let mut genesis = world.charter().genesis().clone();
    assert_eq!(genesis.apis(), ["http://203.0.113.1", "", "", "http://10.0.0.2", "", "", ""]);
    genesis.follows.as_mut().unwrap().shares.as_mut().unwrap().locks.pop();
    assert!(ValidatorSet::new(genesis).is_err());
}

#[test]
fn a_validator_that_runs_answers_its_dismissal() {
    let mut world = World::new(0, 7);
    let dismissal = world.net.decree(Act::Dismiss(world.net.identity(3).public()));
    world.net.step(&[dismissal]);
    (0..40).for_each(|_| world.step());
    let standing = world.net.state.turn_info(&world.net.validator_set).roll.standing(3);
    assert!(standing.number == 1 && standing.dismissed_ms.is_none());
}

#[test]
fn terms_of_a_later_version_give_no_charter_and_say_so() {
    let mut net = Net::new(4, 0);
    let later = Settings { version: 6, ..Settings::of(net.validator_set.genesis()) };
    let wish = Wish::Accept(Some(Terms::new(&later, 4)));
    net.step(&Vec::from_iter(net.everyone().map(|it| net.request(it, wish.clone()))));
    net.step(&[Step::Call(1).into()]);
    let (info, rng) = (net.state.turn_info(&net.validator_set), &mut rand::rng());
    let mut turner = crate::Turner::new(net.validator_set.clone(), vec![net.keys[0].seed.clone()]);
    let wanted = turner.step(rng, &info, 0).fetch[0];
    turner.learn(&net.state.turn_part(&wanted).unwrap());
    assert!(turner.step(rng, &info, 0).flaw.unwrap().contains("upgrade"));
}
