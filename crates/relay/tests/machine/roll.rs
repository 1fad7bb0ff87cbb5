//! R26: who comes and goes in a turn.

use crate::rejection;
use lattice_protocol::{
    BadSignature, Digest, Entry, KeySigned, Params, PublicKey, Seed, SigningKey, deal_charter,
    decode,
    turn::{Act, Card, Decree, Next, Plan, Settings, Step, Terms, Wish},
};
use lattice_relay::{Rejection, testing::Net};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::{BTreeMap, BTreeSet};

const HOUR: u64 = 3600 * 1000;
const DAY: u64 = 24 * HOUR;

fn seed(number: u64) -> Seed {
    Seed(Digest::of("seed", &number).0)
}

fn card(seed: &Seed) -> Box<Card> {
    Card::joining(seed, "a:1".into(), "http://a".into()).into()
}

fn key(net: &Net, validator: u16) -> PublicKey {
    net.identity(validator).public()
}

fn ask(net: &mut Net, validators: impl IntoIterator<Item = u16>, wish: Wish) {
    net.step(&Vec::from_iter(validators.into_iter().map(|it| net.request(it, wish.clone()))));
}

fn decree(net: &mut Net, act: Act) {
    net.step(&[net.decree(act)]);
}

/// Calls the turn that is due.
fn call(net: &mut Net) -> Option<Next> {
    net.step(&[Step::Call(net.state.turn_info(&net.validator_set).due?).into()]);
    let name = net.state.turn_info(&net.validator_set).attempt.unwrap().next;
    Some(decode(&net.state.turn_part(&name).unwrap()).unwrap())
}

fn left(net: &Net) -> Option<Vec<u16>> {
    call(&mut net.clone()).map(|next| next.left.iter().collect())
}

/// The epoch that `next` describes, with a dealt key.
fn enact(net: &mut Net, next: &Next, new: &[Seed]) -> Net {
    let seeds = net.keys.iter().map(|it| &it.seed).chain(new);
    let seeds = BTreeMap::from_iter(seeds.map(|it| (it.identity().public(), it.clone())));
    let players = next.players(&net.validator_set);
    let seats = players.iter().map(|it| (seeds[&it.member.identity].clone(), it.was)).collect();
    let own = Settings::of(net.validator_set.genesis());
    let Settings { params, registrar, .. } =
        next.terms.as_ref().map_or(own, |it| it.settings().unwrap());
    let rng = &mut ChaCha20Rng::from_seed(net.state.root().0);
    let mut founded = deal_charter(rng, &net.validator_set, seats, params, |_| Default::default());
    founded.genesis.registrar = registrar;
    let mut new = net.hand_over(&(founded.genesis, founded.validators));
    new.signal();
    new
}

#[test]
fn silence_alone_changes_nobody_and_a_word_ends_a_dismissal() {
    let mut net = Net::new(7, 0);
    net.skip(6 * DAY);
    assert_eq!(left(&net), None);
    assert_eq!(rejection(&net, Step::Call(1).into()), Rejection::Obsolete);
    for validator in [2, 3] {
        let key = key(&net, validator);
        decree(&mut net, Act::Dismiss(key));
    }
    net.skip(2 * DAY - HOUR);
    assert_eq!(left(&net), Some(vec![]), "after a week the key is renewed, by the same validators");
    ask(&mut net, [2], Wish::Here);
    net.skip(HOUR);
    assert_eq!(left(&net), Some(vec![3]));
    let key = key(&net, 3);
    decree(&mut net, Act::Revoke(key));
    net.skip(365 * DAY);
    assert_eq!(left(&net), Some(vec![]));
}

#[test]
fn an_admission_is_public_for_a_day_and_over_a_third_can_hold_it_up() {
    let mut net = Net::new(7, 0);
    let body = Decree { number: 1, act: Act::Admit(card(&seed(0))) };
    let stranger = Step::Decree(KeySigned::new(&net.validator_set, &net.producer, body));
    assert_eq!(rejection(&net, stranger.into()), Rejection::Unauthorised("registrar"));
    let admission = net.decree(Act::Admit(card(&seed(0))));
    net.step(std::slice::from_ref(&admission));
    assert_eq!(rejection(&net, admission), Rejection::Duplicate);
    net.skip(DAY - HOUR);
    assert_eq!(left(&net), None);
    net.skip(HOUR);
    ask(&mut net, 0..2, Wish::Hold(true));
    assert_eq!(call(&mut net).unwrap().cards, [*card(&seed(0))]);
    ask(&mut net, [2], Wish::Hold(true));
    let info = net.state.turn_info(&net.validator_set);
    assert!(info.is_held && info.due.is_none() && info.attempt.is_none());
}

/// Bug 4244.
#[test]
fn a_hold_ends_the_attempt_so_that_a_revoked_admission_never_counts() {
    let mut net = Net::new(4, 0);
    decree(&mut net, Act::Admit(card(&seed(0))));
    net.skip(DAY);
    let first = call(&mut net).unwrap();
    ask(&mut net, 0..2, Wish::Hold(true));
    let mut doubted = net.clone();
    decree(&mut doubted, Act::Revoke(seed(0).identity().public()));
    ask(&mut doubted, 0..2, Wish::Hold(false));
    let info = doubted.state.turn_info(&doubted.validator_set);
    assert!(!info.is_held && info.due.is_none() && info.attempt.is_none());

    ask(&mut net, [0], Wish::Hold(false));
    assert_eq!(call(&mut net), Some(Next { attempt: first.attempt + 1, ..first }));
}

/// Bug 4250.
#[test]
fn answers_to_dismissals_leave_a_validator_all_its_requests() {
    let mut net = Net::new(4, 0);
    let key = key(&net, 0);
    for _ in 0..16 {
        decree(&mut net, Act::Dismiss(key));
        ask(&mut net, [0], Wish::Here);
    }
    (0..8).for_each(|_| ask(&mut net, [0], Wish::Hold(true)));
    assert!(matches!(rejection(&net, net.request(0, Wish::Here)), Rejection::Awaits(_)));
}

#[test]
fn no_false_or_borrowed_card_gets_onto_the_roll() {
    let net = Net::new(4, 0);
    let forged = Rejection::Signature(BadSignature("card"));
    let admit = |card: Card| rejection(&net, net.decree(Act::Admit(card.into())));
    assert_eq!(admit(Card { api: "http://b".into(), ..*card(&seed(0)) }), forged);
    assert_eq!(admit(Card { voting: card(&seed(1)).voting, ..*card(&seed(0)) }), forged);
    let is_refused = |why| matches!(why, Rejection::OutOfRange(_));
    assert!(is_refused(admit(Card::joining(&seed(0), "a:1".into(), "http://a?b".into()))));
    assert!(is_refused(admit(*card(&net.keys[1].seed))));
    let rotate = |card: Card| rejection(&net, net.request(0, Wish::Rotate(card.into())));
    assert!(is_refused(rotate(*card(&seed(0)))));
    let anothers = Card::replacing(&seed(0), key(&net, 1));
    assert!(is_refused(rotate(anothers.clone())));
    assert_eq!(rotate(Card { replaces: Some(key(&net, 0)), ..anothers }), forged);
}

#[test]
fn requests_cannot_fill_the_relay_chain_and_a_dismissal_can_always_be_answered() {
    let mut net = Net::new(4, 0);
    (0..8).for_each(|_| ask(&mut net, [0], Wish::Here));
    assert!(matches!(rejection(&net, net.request(0, Wish::Here)), Rejection::Awaits(_)));
    let key = key(&net, 0);
    decree(&mut net, Act::Dismiss(key));
    ask(&mut net, [0], Wish::Here);
    net.skip(HOUR / 3);
    ask(&mut net, [0], Wish::Here);

    let net = Net::new(17, 0);
    let rotate =
        |it| Wish::Rotate(Card::replacing(&seed(u64::from(it)), self::key(&net, it)).into());
    let all: Vec<Entry> = net.everyone().map(|it| net.request(it, rotate(it))).collect();
    assert_eq!(net.try_step(&all).err(), Some(Rejection::BlockFull));
    net.try_step(&all[1..]).unwrap();
}

#[test]
fn new_terms_need_nine_tenths_or_a_week_and_void_the_last_registrars_decrees() {
    let mut net = Net::new(10, 0);
    let registrar = SigningKey::new(&seed(9)).public();
    let terms = Terms::new(&Settings { registrar, ..Settings::of(net.validator_set.genesis()) }, 5);
    let dismissed = key(&net, 9);
    ask(&mut net, 0..6, Wish::Accept(Some(terms.clone())));
    let mut slow = net.clone();
    slow.skip(8 * DAY);
    assert_eq!(call(&mut slow.clone()).unwrap().terms, None);
    ask(&mut slow, [6], Wish::Accept(Some(terms.clone())));
    slow.skip(7 * DAY - HOUR);
    assert_eq!(call(&mut slow.clone()).unwrap().terms, None);
    slow.skip(HOUR);
    assert_eq!(call(&mut slow).unwrap().terms.as_ref(), Some(&terms));

    decree(&mut net, Act::Admit(card(&seed(0))));
    decree(&mut net, Act::Dismiss(dismissed));
    net.skip(2 * DAY);
    ask(&mut net, 6..9, Wish::Accept(Some(terms.clone())));
    let next = call(&mut net).unwrap();
    assert!(next.terms == Some(terms) && next.cards.is_empty() && next.left.is_empty());
    let mut new = enact(&mut net, &next, &[]);
    new.skip(3 * DAY);
    let info = new.state.turn_info(&new.validator_set);
    assert!(info.due.is_none() && info.roll.standings.is_empty() && info.roll.least == 5);
}

#[test]
fn the_roll_takes_nothing_that_it_could_lose_and_crosses_in_a_revival_too() {
    let mut net = Net::new(7, 0);
    ask(&mut net, [5], Wish::Leave);
    decree(&mut net, Act::Admit(card(&seed(0))));
    let params: Params = net.validator_set.params().clone();
    let same = net.charter(0..7, &[], params);
    let bequest = net.state.bequest(&net.validator_set).1;
    let mut adopted = net.clone();
    adopted.adopt(&same.0, 0);
    assert!(matches!(rejection(&adopted, net.request(0, Wish::Leave)), Rejection::Awaits(_)));
    let new = adopted.successor(&same);
    assert!(matches!(rejection(&new, new.request(0, Wish::Leave)), Rejection::Awaits(_)));

    let mut revived = new.validator_set.genesis().clone();
    let follows = revived.follows.as_mut().unwrap();
    follows.opening.awaited.as_mut().unwrap().records =
        lattice_protocol::Awaited::hash_of(&bequest);
    follows.records = bequest;
    for new in [new.clone(), new.refounded(|it| *it = revived)] {
        let info = new.state.turn_info(&new.validator_set);
        assert_eq!(info.roll.standing(5).plan, Plan::Leave);
        assert!((DAY - HOUR..=DAY).contains(&(info.roll.admissions[0].from_ms - info.now_ms)));
    }
}

/// Bug 2842.
#[test]
fn nobody_comes_or_goes_whom_the_chains_leave_no_room_for() {
    let full = |size| {
        let net = Net::at_genesis(size, 9, Params::with_block_time(250));
        let allowances = net.state.chains().map(|it| it.allowance());
        let machines = lattice_relay::machines_for(net.validator_set.thresholds(), allowances);
        net.refounded(|it| it.params.machines = machines).started()
    };
    let mut net = full(14);
    ask(&mut net, [0], Wish::Leave);
    net.disable(1);
    let info = net.state.turn_info(&net.validator_set);
    assert!(info.lacks_room && info.due.is_none());
    net.skip(7 * DAY);
    let next = call(&mut net).unwrap();
    assert!(next.left.is_empty());
    net = enact(&mut net, &next, &[]);

    // A newcomer can always take a seat that is given up, and a liar's goes first.
    decree(&mut net, Act::Admit(card(&seed(0))));
    net.skip(DAY);
    let next = call(&mut net).unwrap();
    assert!(next.left.iter().eq([1]) && next.cards.len() == 1);
    enact(&mut net, &next, &[seed(0)]);
}

/// Bug 2843.
#[test]
fn a_dismissal_does_not_ripen_while_nobody_can_answer_it() {
    let mut net = Net::new(7, 1);
    let key = key(&net, 3);
    decree(&mut net, Act::Dismiss(key));
    let same = net.charter(0..7, &[], net.validator_set.params().clone());
    let mut new = net.close(&same);
    new.skip(3 * DAY);
    new.step(&[lattice_protocol::Change::Arrival(net.arrival()).into()]);
    new.skip(DAY);
    assert_eq!(left(&new), None);
    new.skip(DAY);
    assert_eq!(left(&new), Some(vec![3]));
}

/// What the test has asked for, by identity.
#[derive(Default)]
struct Asked {
    seeds: Vec<Seed>,
    leaving: BTreeSet<PublicKey>,
    admitted: BTreeSet<PublicKey>,
    rotating: BTreeMap<PublicKey, PublicKey>,
}

impl Asked {
    fn something(&mut self, rng: &mut ChaCha20Rng, net: &mut Net) {
        let validator = rng.random_range(net.everyone());
        let (own, new) = (key(net, validator), Seed::random(rng));
        // Liars may use one key for several cards.
        let new = self.seeds.last().filter(|_| rng.random_bool(0.1)).cloned().unwrap_or(new);
        let (identity, kind) = (new.identity().public(), rng.random_range(0..13));
        let disabled = net.everyone().filter(|it| net.state.is_disabled(*it)).count();
        let entry = match kind {
            0..4 => net.request(validator, Wish::Leave),
            4..7 => net.request(validator, Wish::Rotate(Card::replacing(&new, own).into())),
            7 => net.request(validator, Wish::Stay),
            8..11 => net.decree(Act::Admit(card(&new))),
            11 => net.decree(Act::Dismiss(own)),
            _ if disabled < (net.keys.len() - 1) / 3 => return net.disable(validator),
            _ => return,
        };
        let Ok(applied) = net.try_step(&[entry]) else { return };
        net.state = applied.state;
        self.seeds.push(new);
        if kind < 8 {
            self.leaving.remove(&own);
            self.rotating.remove(&own);
        }
        match kind {
            0..4 | 11 => _ = self.leaving.insert(own),
            4..=6 => _ = self.rotating.insert(own, identity),
            8..=10 => _ = self.admitted.insert(identity),
            _ => {}
        }
    }

    fn check(&self, net: &Net, next: &Next) {
        let (size, roll) = (net.keys.len(), net.state.turn_info(&net.validator_set).roll);
        let (most, after) = ((size / 20).max(1), next.players(&net.validator_set).len());
        let (joined, rotated): (Vec<_>, Vec<_>) =
            next.cards.iter().partition(|it| it.replaces.is_none());
        let gone = Vec::from_iter(next.left.iter().filter(|it| !net.state.is_disabled(*it)));
        assert!(joined.len() <= most && rotated.len() <= most && gone.len() <= most);
        assert!(after >= 4 && (gone.is_empty() || after >= roll.least.into()));
        assert!(joined.iter().all(|it| self.admitted.contains(&it.identity)));
        assert!(rotated.iter().all(|it| self.rotating[&it.replaces.unwrap()] == it.identity));
        assert!(gone.iter().all(|it| self.leaving.contains(&key(net, *it))));
        let mut disabled = net.everyone().filter(|it| net.state.is_disabled(*it));
        assert!(after == 4 || disabled.all(|it| next.left.contains(it)));
        let waits = |(it, standing): (&u16, &lattice_protocol::turn::Standing)| {
            standing.plan == Plan::Leave && !next.left.contains(*it) && !net.state.is_disabled(*it)
        };
        let is_full = gone.len() == most || after <= roll.least.into();
        assert!(is_full || !roll.standings.iter().any(waits));
    }
}

#[test]
fn every_limit_holds_whatever_is_asked_and_all_that_may_be_granted_is() {
    let mut seen = [0; 3];
    for case in 0..30 {
        println!("case {case}");
        let rng = &mut ChaCha20Rng::seed_from_u64(case);
        let (mut net, mut asked) =
            (Net::new([4, 5, 7, 12, 41][case as usize % 5], 0), Asked::default());
        for turn in 0.. {
            let requests = if turn < 4 { rng.random_range(0..8) } else { 0 };
            (0..requests).for_each(|_| asked.something(rng, &mut net));
            assert!(
                turn == 0
                    || net.validator_set.epoch() == 1
                    || net.state.steady_ms() >= DAY
                    || left(&net).is_none()
            );
            net.skip(if turn < 4 { DAY } else { 2 * DAY });
            let Some(next) =
                call(&mut net).filter(|it| !it.left.is_empty() || !it.cards.is_empty())
            else {
                if turn >= 4 { break } else { continue }
            };
            asked.check(&net, &next);
            seen[0] += next.left.len();
            next.cards.iter().for_each(|it| seen[1 + usize::from(it.replaces.is_some())] += 1);
            // A dismissal goes with the seat.
            let heirs = next
                .cards
                .iter()
                .filter(|it| it.replaces.is_some_and(|it| asked.leaving.contains(&it)));
            asked.leaving.extend(Vec::from_iter(heirs.map(|it| it.identity)));
            net = enact(&mut net, &next, &asked.seeds);
        }
        let roll = net.state.turn_info(&net.validator_set).roll;
        assert!(roll.admissions.is_empty());
    }
    assert!(seen.iter().all(|count| *count >= 50), "{seen:?}");
}
