//! One block's way to finality and another's to a lost dispute, with everything that is signed.

use super::Golden;
use crate::{
    Applied,
    testing::{Net, chain, rules, usual_hash},
};
use lattice_protocol::{
    AllowanceChanges, Attestation, AvailabilityVote, BeaconShare, ChainUpdate, Entry, Header,
    LimitChanges, Mean, Registration, RelayBlock, Rules, Signed, ValidatorIndex, Verdict, Waiver,
};

/// Enough validators for the draw to matter, and a multiple of three.
const VALIDATORS: ValidatorIndex = 30;

/// Applies a relay block, and pins its first entry and all that its header commits to.
fn step(golden: &mut Golden, net: &mut Net, name: &str, entries: &[Entry]) -> Applied {
    let applied = net.step(entries);
    golden.value(&format!("{name}: first entry"), &entries[0]);
    golden.text(&format!("{name}: entries hash"), RelayBlock::entries_hash(entries));
    golden.text(&format!("{name}: state root"), applied.state.root());
    golden.text(&format!("{name}: rulings root"), applied.rulings_root());
    applied
}

fn proof(golden: &mut Golden, net: &Net, name: &str, applied: &Applied) {
    let proof = net.proof(applied, 0);
    proof.verify_ruling(&net.validator_set).unwrap();
    golden.text(
        &format!("{name}: relay header digest"),
        proof.finality_certificate.headers[0].digest(),
    );
    golden.value(&format!("{name}: bytes"), &proof);
    golden.text(&format!("{name}: JSON"), serde_json::to_string(&proof).unwrap());
}

fn chain_updates(golden: &mut Golden, net: &mut Net) {
    let (key, name) = (net.producer.clone(), chain(1));
    let register =
        lattice_relay::testing::register(Registration::new(name.clone(), key.public(), rules(1)));
    let register = net.chain_update(&net.registrar, register);
    step(golden, net, "register", &[register]);
    let producers = vec![net.identity(0).public()];
    let change =
        net.chain_update(&key, ChainUpdate::SetProducers { chain: name, sequence: 0, producers });
    step(golden, net, "set producers", &[change]);
}

fn finality(golden: &mut Golden, net: &mut Net) {
    let header = net.header(&chain(0), 0);
    golden.text("rules hash", header.rules);
    golden.text("block id", header.id());
    golden.text("chunk of validator 0", net.validator_set.thresholds().chunk_of(&header.id(), 0));
    golden.value("backers", &net.state.backers(&net.validator_set, &chain(0)));
    golden.value(
        "receipt",
        &AvailabilityVote::new(
            &net.validator_set,
            &net.keys[0],
            net.sign(header.clone()).saving(),
            0,
        ),
    );
    let candidate = Entry::Candidate(Box::new(net.candidate(header)));
    step(golden, net, "candidate", &[candidate]);
    let (serial, height) = (net.state.next_serial() - 1, net.state.height());
    golden.value(
        "beacon share",
        &BeaconShare::new(&net.validator_set, &net.keys[0], height).unwrap(),
    );
    let beacon = net.beacon(height);
    golden.text("beacon seed", beacon.seed());
    step(golden, net, "beacon", &[Entry::Beacon(beacon)]);
    golden.value("tranches", &net.tranches(serial));
    golden.value("assignment", &net.assignment(0, &net.draw_of(serial)));
    golden.value("approval", &net.approval(0, &net.draw_of(serial)));
    let certificate = net.certificate(serial);
    let applied = step(golden, net, "approval certificate", &[certificate]);
    proof(golden, net, "finality proof", &applied);
}

fn seats(golden: &mut Golden, net: &mut Net) {
    let (header, height) = (net.header(&chain(0), 2), net.state.height() + 1);
    let entries = [net.seat(&header), net.seat(&net.child(&chain(0), header.tip(), 0))];
    step(golden, net, "seat", &entries);
    let entries =
        [Entry::Beacon(net.beacon(height)), Entry::Candidate(Box::new(net.candidate(header)))];
    step(golden, net, "seated block", &entries);
    golden.value("seated block: tranches", &net.tranches(net.state.next_serial() - 1));
    net.approve(net.state.next_serial() - 1);
}

fn dispute(golden: &mut Golden, net: &mut Net) {
    let serial = net.include(&chain(0));
    net.draw(serial);
    let against = |validator| net.votes(validator, &[(serial, Verdict::Invalid)]);
    let votes: Vec<_> =
        net.everyone().take(net.validator_set.thresholds().two_thirds()).map(against).collect();
    step(golden, net, "accusation", &votes[..1]);
    let applied = step(golden, net, "dispute", &votes[1..]);
    proof(golden, net, "proof of invalidity", &applied);
}

fn ticks(golden: &mut Golden, net: &mut Net) {
    let held = Attestation::Held { tick: 1, chain: chain(0), block: net.header(&chain(0), 1).id() };
    let clock = Attestation::Clock { from_ms: 0, to_ms: 480_000 };
    for (name, it) in [("tick", Attestation::Tick { number: 1 }), ("clock", clock), ("held", held)]
    {
        let entry = net.attested(it);
        step(golden, net, name, &[entry]);
    }
    golden.value("page of records", &**net.state.records());
    net.idle(lattice_protocol::BUSY_SLOT_MS);
    let busy = net.attested(Attestation::Busy { slot: net.state.busy_slot() });
    step(golden, net, "busy", &[busy]);
}

fn orders_and_a_change(golden: &mut Golden, net: &mut Net) {
    let (owner, registrar) = (net.producer.clone(), net.registrar.clone());
    let registration = Registration::new(chain(2), owner.public(), rules(0));
    let limits = LimitChanges { bundle_bytes: Some(1000), ..Default::default() };
    let changes =
        AllowanceChanges { limits, mean_cpu_ms: Some(Mean::Stated(500)), ..Default::default() };
    let smaller = Rules { limits: limits.applied_to(rules(2).limits), ..rules(2) };
    let mut order = |net: &mut Net, name, key, order| {
        let entry = net.chain_update(key, order);
        step(golden, net, name, &[entry]);
    };
    order(
        net,
        "register until",
        &registrar,
        ChainUpdate::RegisterUntil { registration, last_height: 99 },
    );
    let cut =
        ChainUpdate::SetAllowance { chain: chain(2), sequence: 0, changes, from_number: None };
    order(net, "cut", &registrar, cut);
    let spared = net.candidate(Header {
        bundle_bytes: 4_000_000,
        rules: usual_hash(&rules(0)),
        ..net.header(&chain(2), 0)
    });
    net.step(&[Entry::Candidate(Box::new(spared))]);
    order(net, "upgrade", &owner, ChainUpdate::upgrade(chain(2), 0, smaller, None));
    let serial = net.state.next_serial() - 1;
    net.lapse(serial);
    golden.text("lapse: state root", net.state.root());
    let votes =
        Vec::from_iter(net.everyone().map(|one| net.votes(one, &[(serial, Verdict::Valid)])));
    step(golden, net, "trial", &votes);
    change(golden, net, "change");
}

fn change(golden: &mut Golden, net: &mut Net, name: &str) {
    let charter = net.charter(net.everyone(), &[None], net.validator_set.params().clone());
    let new = net.hand_over(&charter);
    golden.text(&format!("{name}: closed state root"), net.state.root());
    golden.text(&format!("{name}: genesis hash"), new.validator_set.hash());
    golden.text(&format!("{name}: state root"), new.state.root());
    let waiver = Signed::new(&new.validator_set, &new.identity(1), Waiver { validator: 1 });
    golden.text(&format!("{name}: waiver"), serde_json::to_string(&waiver).unwrap());
}

#[test]
fn ids_statements_roots_and_proofs_are_as_pinned() {
    let mut golden = Golden::default();
    let mut net = Net::at_genesis(VALIDATORS, 1, Default::default());
    golden.text("genesis hash", net.validator_set.hash());
    golden.bytes("genesis JSON", net.validator_set.genesis().to_json().as_bytes());
    golden.value("member", &net.validator_set.genesis().validators[0]);
    golden.text("genesis state root", net.state.root());
    let commitments = net.commitments_due();
    step(&mut golden, &mut net, "commitments", &commitments);
    let first = Entry::Beacon(net.beacon(0));
    step(&mut golden, &mut net, "first beacon", &[first]);
    chain_updates(&mut golden, &mut net);
    finality(&mut golden, &mut net);
    seats(&mut golden, &mut net);
    dispute(&mut golden, &mut net);
    ticks(&mut golden, &mut net);
    orders_and_a_change(&mut golden, &mut net);
    golden.check("protocol.txt");
}
