//! R14 to R18: changes of validators, and the attacks on them that the state machine decides.

use crate::{convict, entry, rejection};
use lattice_protocol::{
    Arrival, BadSignature, ChainUpdate, Change, Closing, Digest, Entry, Genesis, Params, Part,
    PhaseInfo, Proof, ProofError, READY_HEIGHT, RECEIPT_HEIGHT, Registration, Signal, Signers,
    ValidatorIndex, ValidatorKeys, ValidatorSet, decode, encode,
};
use lattice_relay::{
    Event, Pool, Refusal, Rejection, Standing, State,
    testing::{Net, chain, rules},
};

type Chartered = (Genesis, Vec<ValidatorKeys>);

const ADOPTION_MS: u64 = 60_000;
const PAUSED: Rejection = Rejection::Awaits("the end of the change of validators");
const FORGED_ARRIVAL: Rejection = Rejection::Signature(BadSignature("arrival"));

/// With so short a retention, an adoption lasts a minute, and absences count after 5 s.
fn network(validators: ValidatorIndex, chains: usize) -> Net {
    let params = Params { retention_ms: 60_000, ..Params::with_block_time(250) };
    let mut net = Net::at_genesis(validators, chains, params);
    net.step(&net.commitments_due());
    net
}

fn plus(net: &Net, newcomers: usize) -> Chartered {
    net.charter(net.everyone(), &vec![None; newcomers], net.validator_set.params().clone())
}

fn phase(net: &Net) -> PhaseInfo {
    net.state.change_info(&net.validator_set).phase
}

fn arrival(arrival: Arrival) -> Entry {
    Change::Arrival(arrival).into()
}

fn signal_of(entry: &Entry) -> Signal {
    let Entry::Change(change) = entry else { panic!() };
    let Change::Signal(signal) = &**change else { panic!() };
    signal.clone()
}

fn next_block(net: &Net, index: usize) -> Entry {
    entry(net.candidate(net.header(&chain(index), 0)))
}

fn final_block(net: &mut Net, index: usize) -> Proof {
    let serial = net.include(&chain(index));
    let applied = net.approve(serial);
    net.validator_set.linked(net.proof(&applied, 0))
}

fn upgrade(net: &Net, variant: u64, from_number: u64) -> Entry {
    let sequence = net.state.chain(&chain(0)).map_or(0, |chain| chain.sequence);
    let update = ChainUpdate::upgrade(chain(0), sequence, rules(variant), Some(from_number));
    net.chain_update(&net.producer, update)
}

#[track_caller]
fn survives_a_snapshot(net: &mut Net) {
    let copy: State = decode(&encode(&net.state)).unwrap();
    assert_eq!(copy.root(), net.state.root());
    net.state = copy;
}

fn disabled(net: &Net) -> Vec<ValidatorIndex> {
    net.everyone().filter(|&one| net.state.is_disabled(one)).collect()
}

fn new_index(old: &Net, new: &Net, validator: ValidatorIndex) -> ValidatorIndex {
    new.validator_set.index_of(&old.identity(validator).public()).unwrap()
}

#[test]
fn a_chain_crosses_whole_and_only_one_epoch_at_a_time_includes_its_blocks() {
    let mut old = network(4, 2);
    final_block(&mut old, 0);
    old.step(&[upgrade(&old, 1, 3)]);
    old.step(&[upgrade(&old, 2, 9)]);
    let part = Part::split(&rules(3)).next().unwrap();
    let upload = ChainUpdate::Upload { chain: chain(0), sequence: 2, part };
    old.step(&[old.chain_update(&old.producer, upload)]);
    let chartered = plus(&old, 1);
    old.adopt(&chartered.0, 0);
    survives_a_snapshot(&mut old);
    let mut new = old.successor(&chartered);
    assert_eq!(phase(&old).successor().unwrap().1, new.validator_set.hash());
    new.step(&new.commitments_due());

    // The old epoch goes on past the opening, and past the start of an upgrade.
    (0..3).for_each(|_| drop(final_block(&mut old, 0)));
    let pending = old.include(&chain(0));
    let (early, late) = (entry(new.candidate(old.header(&chain(0), 0))), next_block(&old, 1));
    assert_eq!(rejection(&new, early), Refusal::Away.into());
    old.step(&[new.signal()]);
    assert_eq!(rejection(&old, late), Refusal::Closed.into());
    assert_eq!(old.state.admit(&old.sign(old.header(&chain(1), 0))), Err(Refusal::Closed));
    assert_eq!(rejection(&old, upgrade(&old, 1, 20)), Refusal::Closed.into());
    survives_a_snapshot(&mut old);

    new.step(&[arrival(old.arrival())]);
    assert!(new.state.is_away(&chain(0)) && !new.state.is_settled());
    assert_eq!(rejection(&new, upgrade(&new, 1, 20)), Refusal::Away.into());
    final_block(&mut new, 1);
    survives_a_snapshot(&mut new);
    old.approve(pending);
    assert!(new.step(&[arrival(old.arrival())]).events.contains(&Event::Settled));
    let [before, after] = [&old, &new].map(|net| net.state.chain(&chain(0)).unwrap());
    assert_eq!((before.info(), before.finalized.number), (after.info(), 5));
    assert!(before.all_rules().eq(after.all_rules()), "the modules have not come");
    assert_eq!(new.state.chain(&chain(1)).unwrap().finalized.number, 1, "it has arrived twice");
    assert_eq!(final_block(&mut new, 0).header.number, 6);

    old.step(&[new.signal()]);
    for net in [&mut old, &mut new] {
        // Relay time counts for nothing, and nor does the step of the clock that holds the event.
        net.idle(5000);
        for (from_ms, to_ms) in [(0, 900_000), (900_000, 1_000_000)] {
            net.step(&[net.attested(lattice_protocol::Attestation::Clock { from_ms, to_ms })]);
        }
    }
    assert!(matches!(phase(&old), PhaseInfo::Closed { receipt_age_ms: Some(100_000), .. }));
    assert_eq!(new.state.settled_age_ms(), Some(100_000));
    assert_eq!(rejection(&old, new.signal()), Rejection::Duplicate);
}

#[test]
fn a_closed_epoch_proves_no_tip() {
    let mut old = network(4, 1);
    old.close(&plus(&old, 1));
    let (info, witness) =
        (old.state.chain(&chain(0)).unwrap().info(), old.state.witness(&chain(0)));
    assert_ne!(witness.unwrap().root(&info), Some(old.state.root()));
}

#[test]
fn only_a_quorums_newest_genuine_endorsements_of_one_charter_adopt_it() {
    let mut net = network(7, 1);
    let ((charter, _), (rival, _)) = (plus(&net, 1), plus(&net, 2));
    let first = net.endorsement(0, Some(&charter), 0);
    let endorse = |net: &Net, one| net.endorsement(one, Some(&charter), 0);
    net.step(&Vec::from_iter((0..4).map(|one| endorse(&net, one))));
    net.step(&[net.endorsement(4, Some(&rival), 0), net.endorsement(0, None, 0)]);
    assert_eq!(rejection(&net, first.clone()), Rejection::Duplicate, "a withdrawal was undone");
    net.step(&[endorse(&net, 5)]);

    let changed = |change: fn(&mut lattice_protocol::Endorsement)| {
        let Entry::Change(mut entry) = endorse(&net, 6) else { panic!() };
        let Change::Endorsement(signed) = &mut *entry else { panic!() };
        change(&mut signed.body);
        rejection(&net, Entry::Change(entry))
    };
    let forged = Rejection::Signature(BadSignature("endorsement"));
    assert_eq!(changed(|it| it.validator = 0), forged);
    assert_eq!(changed(|it| it.absences = 1), forged);
    assert_eq!(changed(|it| it.validator = 7), Rejection::UnknownValidator(7));
    // The same keys in the next epoch.
    let next = net.clone().hand_over(&plus(&net, 0));
    assert_eq!(rejection(&next, first), forged);
    let mut later = net.clone();
    later.step(&[]);
    let twice = net.try_step(&[endorse(&net, 6), endorse(&later, 6)]);
    assert_eq!(twice.err(), Some(Rejection::Awaits("the next relay block")));

    assert_eq!(phase(&net).successor(), None);
    net.step(&[endorse(&net, 6)]);
    assert_eq!(phase(&net).successor().unwrap().0, charter.proposal().unwrap().charter);
}

#[test]
fn liars_cannot_allow_more_absences_than_an_honest_endorser() {
    let mut net = network(7, 1);
    let (charter, _) = plus(&net, 1);
    let absences = [9, 9, 1, 2, 2, 2];
    let all = (0..).zip(absences).map(|(one, most)| net.endorsement(one, Some(&charter), most));
    net.step(&Vec::from_iter(all));
    assert!(matches!(phase(&net), PhaseInfo::Adopted { absences: 2, .. }));
}

#[test]
fn an_adoption_pauses_updates_until_it_lapses_and_liars_cannot_shorten_or_repeat_it() {
    let mut old = network(4, 1);
    let chartered = plus(&old, 1);
    old.adopt(&chartered.0, 0);
    let mut lapsed = old.successor(&chartered);
    assert_eq!(rejection(&old, upgrade(&old, 1, 9)), PAUSED);
    let producers = vec![old.producer.public(), old.registrar.public()];
    let update = ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers };
    old.step(&[old.chain_update(&old.producer, update)]);
    // Neither a withdrawal nor a stall of the relay chain ends it.
    old.step(&[old.endorsement(0, None, 0), old.endorsement(1, None, 0)]);
    let later_ms = old.state.time_ms() + 100 * ADOPTION_MS;
    old.state = old.state.apply(&old.validator_set, later_ms, &[]).unwrap().state;
    old.idle(ADOPTION_MS - 5000);
    assert_eq!(phase(&old).successor().unwrap().1, lapsed.validator_set.hash());
    old.idle(5000);
    assert_eq!(phase(&old).successor(), None);

    old.adopt(&chartered.0, 0);
    old.step(&[upgrade(&old, 1, 9)]);
    old.idle(ADOPTION_MS - 5000);
    assert_eq!(phase(&old).successor(), None, "chain updates have had no turn");
    old.idle(5000);
    let mut new = old.successor(&chartered);
    assert_ne!(new.validator_set.hash(), lapsed.validator_set.hash());

    // The lapsed successor has the same keys, and works after all.
    lapsed.step(&lapsed.commitments_due());
    let stale = lapsed.signal();
    assert_eq!(rejection(&old, stale.clone()), Rejection::NotAdopted);
    let renamed = Signal { successor: new.validator_set.hash(), ..signal_of(&stale) };
    assert!(matches!(rejection(&old, Change::Signal(renamed).into()), Rejection::Signature(_)));
    new.step(&new.commitments_due());
    old.step(&[new.signal()]);
    assert_eq!(rejection(&lapsed, arrival(old.arrival())), FORGED_ARRIVAL);
    new.step(&[arrival(old.arrival())]);
    assert_eq!(new.state.chain(&chain(0)).unwrap().producers.len(), 2);
}

#[test]
fn ready_at_any_height_around_the_lapse_either_closes_for_good_or_changes_nothing() {
    let mut old = network(4, 1);
    let chartered = plus(&old, 1);
    old.adopt(&chartered.0, 0);
    let mut new = old.successor(&chartered);
    new.step(&new.commitments_due());
    let ready = new.signal();
    old.idle(ADOPTION_MS - 1000);
    let mut outcomes = Vec::new();
    for _ in 0..8 {
        let mut fork = old.clone();
        outcomes.push(fork.try_step(std::slice::from_ref(&ready)).is_ok());
        if outcomes.last() == Some(&true) {
            fork.step(std::slice::from_ref(&ready));
            fork.idle(3 * ADOPTION_MS);
            assert_eq!(fork.state.moved_to(), Some(new.validator_set.hash()));
            assert_eq!(rejection(&fork, fork.endorsement(0, None, 0)), Rejection::Obsolete);
        } else {
            final_block(&mut fork, 0);
        }
        old.step(&[]);
    }
    assert_eq!(outcomes, [true, true, true, true, false, false, false, false]);
}

#[test]
fn no_other_signal_than_the_successors_own_closes_an_epoch() {
    let mut old = network(4, 1);
    let chartered = plus(&old, 1);
    old.adopt(&chartered.0, 0);
    let mut new = old.successor(&chartered);
    new.step(&new.commitments_due());
    let ready = signal_of(&new.signal());
    let with = |signal| rejection(&old, Change::Signal(signal).into());
    for beacon in [new.beacon(RECEIPT_HEIGHT), new.beacon(2)] {
        assert_eq!(with(Signal { beacon, ..ready.clone() }), Rejection::NotAdopted);
        let beacon = lattice_protocol::Beacon { height: READY_HEIGHT, ..beacon };
        assert!(matches!(with(Signal { beacon, ..ready.clone() }), Rejection::Signature(_)));
    }
    let beacon = old.beacon(READY_HEIGHT);
    assert!(matches!(with(Signal { beacon, ..ready.clone() }), Rejection::Signature(_)));
    let apis = vec!["elsewhere".into(); 5];
    assert!(matches!(with(Signal { apis, ..ready }), Rejection::OutOfRange(_)));
}

#[test]
fn a_successor_is_ready_only_with_all_but_the_allowed_absences() {
    let old = network(7, 1);
    for (allowed, present, waits, ever) in [
        (0, 10, false, true),
        (0, 9, true, false),
        (1, 9, true, true),
        (1, 8, true, false),
        (9, 6, true, false),
    ] {
        let (mut old, chartered) = (old.clone(), plus(&old, 3));
        old.adopt(&chartered.0, allowed);
        let mut new = old.successor(&chartered);
        new.step(&Vec::from_iter((0..present).map(|one| new.commitment(one, 0))));
        new.idle(4000);
        assert_eq!(
            new.state.awaited_beacons(&new.validator_set).is_empty(),
            waits,
            "{allowed} {present}"
        );
        new.idle(ADOPTION_MS);
        assert_eq!(
            new.state.awaited_beacons(&new.validator_set) == [READY_HEIGHT],
            ever,
            "{allowed} {present}"
        );
        assert_eq!(rejection(&new, Entry::Beacon(new.beacon(RECEIPT_HEIGHT))), Rejection::Obsolete);
    }
}

#[test]
fn forged_early_replayed_and_late_arrivals_change_nothing() {
    let mut old = network(4, 3);
    let chartered = plus(&old, 1);
    let mut unready = {
        let mut old = old.clone();
        old.adopt(&chartered.0, 0);
        old.successor(&chartered)
    };
    old.include(&chain(2));
    let mut new = old.close(&chartered);
    let good = old.arrival();
    assert_eq!(
        unready.state.standing(&unready.validator_set, &arrival(good.clone())),
        Standing::Early
    );
    unready.step(&unready.commitments_due());
    assert_eq!(rejection(&unready, arrival(good.clone())), FORGED_ARRIVAL);

    let forgeries: [fn(&mut Arrival); 8] = [
        |it| it.leaves[0].record = it.leaves[1].record.clone(),
        |it| it.leaves[1].chain = chain(2),
        |it| it.leaves[0].index = 1,
        |it| it.handover.disabled = Signers::from_iter([0]),
        |it| it.handover.state = Digest::ZERO,
        |it| it.seal.headers[0].height += 1,
        |it| it.seal.headers.clear(),
        |it| it.seal.finalization.0.clear(),
    ];
    for forge in forgeries {
        let mut forged = good.clone();
        forge(&mut forged);
        assert_eq!(rejection(&new, arrival(forged)), FORGED_ARRIVAL);
    }
    let doubled = Arrival { leaves: vec![good.leaves[0].clone(); 2], ..good.clone() };
    assert!(matches!(rejection(&new, arrival(doubled)), Rejection::OutOfRange(_)));
    // The successor's own quorum cannot stand in for its predecessor's.
    let mut usurped = good.clone();
    let header = &good.seal.headers[0];
    usurped.seal.finalization =
        lattice_protocol::finalize_as(&new.validator_set, &new.keys, header).unwrap();
    assert_eq!(rejection(&new, arrival(usurped)), FORGED_ARRIVAL);

    let key = new.producer.public();
    let register = |name| lattice_relay::testing::register(Registration::new(name, key, rules(0)));
    assert_eq!(rejection(&new, new.chain_update(&new.registrar, register(chain(3)))), PAUSED);
    new.step(&[arrival(good.clone())]);
    assert_eq!(rejection(&new, arrival(good)), Rejection::Duplicate);
    let usurper = new.chain_update(&new.registrar, register(chain(2)));
    assert_eq!(rejection(&new, usurper), Refusal::Away.into());
    new.adopt(&plus(&new, 1).0, 0);
    assert_eq!(phase(&new).successor(), None, "it has adopted before it has settled");

    // A quorum that has retired hands over again, with everybody disabled.
    old.approve(0);
    new.step(&[arrival(old.arrival())]);
    let mut late = old.arrival();
    late.handover.disabled = old.everyone().collect();
    late.seal.headers[0].state = Closing::root(new.validator_set.hash(), late.handover.digest());
    late.seal.finalization =
        lattice_protocol::finalize_as(&old.validator_set, &old.keys, &late.seal.headers[0])
            .unwrap();
    assert!(late.is_for(&new.validator_set));
    assert_eq!(rejection(&new, arrival(late)), Rejection::Obsolete);
    assert!(phase(&new).successor().is_some());
}

#[test]
fn an_invalid_block_at_the_closing_is_judged_where_it_began_and_its_punishment_follows() {
    let mut old = network(13, 2);
    let serial = old.include(&chain(0));
    let ([kept, renamed], header) =
        (old.block(serial).backers, old.block(serial).header.body.clone());
    let params = old.validator_set.params().clone();
    let chartered =
        old.charter(old.everyone().filter(|&one| one != renamed), &[Some(renamed)], params);
    let mut new = old.hand_over(&chartered);
    assert!(new.state.is_away(&chain(0)) && disabled(&new).is_empty());
    convict(&mut old, serial);
    new.step(&[arrival(old.arrival())]);
    let was = &new.validator_set.seats().unwrap().was;
    let heir = was.iter().position(|was| *was == Some(renamed)).unwrap() as ValidatorIndex;
    let mut punished = [new_index(&old, &new, kept), heir];
    punished.sort();
    assert_eq!(disabled(&new), punished);
    assert_eq!(new.state.admit(&new.sign(header)), Err(Refusal::KnownInvalid));

    // The disabled endorse too, and stay disabled unless they are pardoned.
    let mut chartered = plus(&new, 0);
    chartered.0.follows.as_mut().unwrap().seats.as_mut().unwrap().was[usize::from(heir)] = None;
    assert_eq!(disabled(&new.clone().hand_over(&chartered)), [new_index(&old, &new, kept)]);
}

#[test]
fn a_chain_on_trial_moves_afterwards_and_its_lapsed_block_stays_barred() {
    let mut old = network(4, 1);
    let serial = old.include(&chain(0));
    let header = old.block(serial).header.body.clone();
    old.draw(serial);
    let mut new = old.close(&plus(&old, 0));
    old.idle(lattice_relay::GRACE_MS);
    old.step(&Vec::from_iter((0..3).map(|one| old.late(one, &[serial]))));
    new.step(&[arrival(old.arrival())]);
    assert!(old.state.is_on_trial(serial) && new.state.is_away(&chain(0)));
    old.step(&crate::votes(&old, 0..3, serial, lattice_protocol::Verdict::Valid));
    new.step(&[arrival(old.arrival())]);
    assert!(new.state.is_settled() && new.state.admit(&new.sign(header)).is_err());
    new.include(&chain(0));
}

#[test]
fn an_opening_that_does_not_fit_or_is_not_whole_starts_nothing() {
    let mut old = network(4, 2);
    let mut params = old.validator_set.params().clone();
    params.caps.bundle_bytes = 1000;
    let ((narrow, _), (charter, _)) = (old.charter(0..4, &[], params), plus(&old, 1));
    old.adopt(&charter, 0);
    let opened =
        |charter: &Genesis| charter.clone().opened(old.state.frozen_opening().unwrap()).unwrap();
    let start = |genesis| State::genesis(&ValidatorSet::new(genesis).unwrap()).err();
    assert_eq!(start(opened(&charter)), None);
    assert!(matches!(start(opened(&narrow)), Some(Rejection::Limit { .. })));
    let light = opened(&charter).without_records();
    assert_eq!(light.hash(), opened(&charter).hash());
    assert_eq!(
        [start(light), start(charter)],
        [Some(Rejection::NoRecords), Some(Rejection::NoRecords)]
    );
}

#[test]
fn a_network_without_chains_settles_too() {
    let mut old = network(4, 0);
    let mut new = old.close(&plus(&old, 1));
    new.idle(1000);
    assert!(!new.state.is_settled(), "it has settled before the closing");
    new.step(&[arrival(old.arrival())]);
    assert!(new.state.is_settled());
}

#[test]
fn a_leader_takes_arrivals_from_its_pool_whatever_liars_send() {
    let mut old = network(4, 2);
    let new = old.close(&plus(&old, 1));
    let (mut pool, mut forged) = (Pool::new(new.validator_set.clone()), old.arrival());
    forged.handover.state = Digest::ZERO;
    pool.add(&new.state, 0, arrival(forged));
    pool.add(&new.state, 1, arrival(old.arrival()));
    assert!(pool.has_work(&new.state));
    assert!(pool.build(&new.state, 0).1.state.is_settled());
}

#[test]
fn proofs_verify_with_any_genesis_from_4_to_100_to_4_and_to_a_wholly_new_set() {
    let mut net = network(4, 1);
    let (mut proofs, mut files) = (Vec::new(), Vec::new());
    for change in [Some((4, 96)), Some((4, 0)), Some((0, 5)), None] {
        proofs.push(final_block(&mut net, 0));
        files.push(net.validator_set.genesis().without_records().to_json());
        if let Some((staying, coming)) = change {
            let params = net.validator_set.params().clone();
            net = net.hand_over(&net.charter(0..staying, &vec![None; coming], params));
        }
    }
    let verify = |proof: &Proof, epoch: usize| {
        let proof: Proof = serde_json::from_str(&serde_json::to_string(proof).unwrap()).unwrap();
        proof.verify_from(&ValidatorSet::from_json(files[epoch].as_bytes()).unwrap(), 1)
    };
    for (earlier, proof) in proofs.iter().enumerate() {
        assert_eq!(proof.links.len(), earlier);
        (0..4).for_each(|epoch| assert_eq!(verify(proof, epoch), Ok(proof.header.id())));
        let bare = Proof { links: Vec::new(), ..proof.clone() };
        assert_eq!(net.validator_set.linked(bare), *proof);
    }
    let newest = &proofs[3];
    let trimmed = Proof { links: newest.links[2..].to_vec(), ..newest.clone() };
    assert_eq!([1, 2].map(|epoch| verify(&trimmed, epoch).is_ok()), [false, true]);

    let forgeries: [fn(&mut Proof); 8] = [
        |it| drop(it.links.remove(1)),
        |it| drop(it.links.pop()),
        |it| it.links[1].closing = None,
        |it| it.links[2].closing = it.links[1].closing.clone(),
        |it| it.links[2].came[0].voting = it.links[0].came[0].voting,
        |it| it.links[2].left.truncate(3),
        |it| it.links[0].opening = Digest::ZERO,
        |it| it.links[0].epoch = 0,
    ];
    for (nth, forge) in forgeries.into_iter().enumerate() {
        let mut forged = newest.clone();
        forge(&mut forged);
        assert!(verify(&forged, 0).is_err() && verify(&forged, 3).is_err(), "forgery {nth}");
    }
}

#[test]
fn a_rival_link_of_retired_keys_misleads_no_verifier_that_has_the_true_one() {
    let old = network(4, 1);
    let (new, mut rival) = [1, 2].map(|coming| old.clone().hand_over(&plus(&old, coming))).into();
    let forged = final_block(&mut rival, 0);
    assert_eq!(forged.verify(&new.validator_set), Err(ProofError::RivalLink));
}

#[test]
fn a_network_that_was_carried_over_can_be_followed() {
    let (mut carried, first) = Net::carried(1, 1000);
    let mut third = carried.hand_over(&plus(&carried, 1));
    let proof = final_block(&mut third, 0);
    assert_eq!((proof.links.len(), proof.verify(&first)), (2, Ok(proof.header.id())));
}

#[test]
fn only_a_validators_own_newer_and_plain_place_counts_also_in_a_closed_epoch() {
    use lattice_protocol::{Location, MAX_MOVES, Signed};
    let mut net = network(4, 1);
    let place = |number, address: &str, api: &str| Location {
        validator: 1,
        number,
        address: address.into(),
        api: api.into(),
        consent: None,
    };
    let signed = |net: &Net, signer, place| {
        Entry::from(Change::Move(Signed::new(&net.validator_set, &net.identity(signer), place)))
    };
    let first = signed(&net, 1, place(1, "[::1]:7400", "https://a.example/relay"));
    net.step(std::slice::from_ref(&first));
    let next = net.close(&plus(&net, 0));
    let second = place(2, "b.example:1", "http://b.example:2");
    let forged = Rejection::Signature(BadSignature("location"));
    assert_eq!(rejection(&net, signed(&net, 2, second.clone())), forged);
    assert_eq!(rejection(&next, first.clone()), forged);
    net.step(&[signed(&net, 1, second.clone())]);
    assert_eq!(rejection(&net, first), Rejection::Duplicate);
    let long = format!("http://{}", "a".repeat(256));
    let urls =
        ["http://a/v1/chains/c/blocks?", "http://a#", "http://u@a", "ftp://a", "http://", &long];
    let flawed = ["a", ":1", "a:70000", "a\n:1"].map(|address| place(3, address, "http://a"));
    let flawed = flawed.into_iter().chain(urls.map(|url| place(3, "a:1", url)));
    for place in flawed.chain([place(MAX_MOVES + 1, "a:1", "http://a")]) {
        assert!(matches!(rejection(&net, signed(&net, 1, place)), Rejection::OutOfRange(_)));
    }
    survives_a_snapshot(&mut net);
    assert_eq!(Vec::from_iter(net.state.locations().values().map(|it| &it.body)), [&second]);
}

/// Bug 1800.
#[test]
fn no_chain_arrives_in_an_earlier_time_and_its_last_epochs_letters_end_when_they_would_have() {
    let mut old = network(4, 1);
    let retention_ms = old.validator_set.params().retention_ms;
    old.idle(3 * retention_ms);
    let mut new = old.hand_over(&plus(&old, 1));
    assert_eq!(new.state.time_ms(), old.state.time_ms());
    assert_eq!(new.validator_set.letter_epochs(new.state.time_ms()).count(), 2);
    new.idle(retention_ms);
    assert_eq!(new.validator_set.letter_epochs(new.state.time_ms()).count(), 1);
}
