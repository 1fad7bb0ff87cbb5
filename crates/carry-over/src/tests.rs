//! On what a sealed network of the first release wrote. Those files are never written again.

use crate::{
    Contents, Plan, read_json,
    release_1::{GatewayDirectory, Snapshot, snapshots_in},
    signed_again,
};
use lattice_protocol::{Genesis, Seed, SigningKey, ValidatorSet};
use lattice_relay::{ProvenOffence, State};
use serde_json::Value;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

fn golden(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/release-1/sealed").join(name)
}

fn sealed() -> (Arc<ValidatorSet>, Contents) {
    let old = ValidatorSet::from_json(&std::fs::read(golden("genesis.json")).unwrap()).unwrap();
    let contents = Contents {
        version: lattice_protocol::format::GENESIS.version,
        plan: Plan::proposed(old.genesis()),
        terms: read_json(&golden("terms.json")).unwrap(),
        proofs: read_json(&golden("proofs.json")).unwrap(),
        offences: read_json(&golden("offences.json")).unwrap(),
        snapshot: snapshots_in(&golden("data")).unwrap().remove(0),
    };
    (old, contents)
}

fn registrar() -> SigningKey {
    let mut file: Value = read_json(&golden("registrar.key")).unwrap();
    SigningKey::new(&serde_json::from_value(file["secret"].take()).unwrap())
}

#[test]
fn the_successor_starts_with_all_that_the_old_network_had() {
    let (old, contents) = sealed();
    let made = contents.sign(&old, &registrar()).unwrap().successor(&old).unwrap();
    let new = ValidatorSet::from_json(made.genesis().to_json().as_bytes()).unwrap();
    assert_eq!(new.hash(), made.hash());
    let state = State::genesis(&new).unwrap();
    let [barred, busy, idle] = Vec::from_iter(state.chains())[..] else { panic!() };
    assert_eq!([barred, busy, idle].map(|it| it.included.number), [0, 6, 1]);
    assert_eq!(
        [barred, busy, idle].map(|it| it.may_include(it.included.number + 1)),
        [false, true, true]
    );
    assert_eq!((idle.sequence, idle.registrar_sequence), (2, 6));
    assert_eq!(barred.upload().unwrap().received(), 64 << 10);
    let fuel = idle.info().schedule.into_iter().map(|it| (it.from_number, it.limits.fuel));
    assert!(fuel.eq([(2, 1_000_000_000), (3, 5_000_000)]));
    assert!(idle.is_suspect(&idle.producers[0]) && !busy.is_suspect(&busy.producers[0]));

    let opening = new.opening().unwrap();
    let proof = opening.chains[1].proof.as_ref().unwrap();
    assert_eq!(proof.verify(&new), Ok(busy.finalized.id));
    assert_eq!(proof.header.rules, busy.rules_at(7).hash);
    assert!((0..10).filter(|&it| state.is_disabled(it)).eq(7..10));
    for offender in &opening.disabled {
        let ProvenOffence { offence, proof } = serde_json::from_str(&offender.evidence).unwrap();
        assert_eq!(offence.verify(&new, &proof), Ok(()));
        assert_eq!(idle.drop_of(&proof.header), Some(0));
    }
}

fn reserve(contents: &mut Contents, chain: &str, cpu_ms: u32) {
    let reservation = lattice_protocol::Reservation::full(cpu_ms);
    contents.plan.reservations.insert(chain.parse().unwrap(), reservation);
}

#[test]
fn a_file_that_was_changed_is_refused() {
    let (old, contents) = sealed();
    let stranger = contents.clone().sign(&old, &SigningKey::new(&Seed([1; 32]))).unwrap();
    assert!(stranger.successor(&old).is_err());
    let package = contents.sign(&old, &registrar()).unwrap();
    type Change = fn(&mut Contents);
    let changes: [(&str, Change); 15] = [
        ("has not signed", |it| it.plan.validators[0].api = "http://localhost:1".into()),
        ("has not signed", |it| it.plan.params.period_heights += 1),
        ("has not signed", |it| it.terms.values_mut().for_each(|terms| terms.suspended = true)),
        ("has not signed", |it| it.proofs.clear()),
        ("has not signed", |it| reserve(it, "busy", 100)),
        ("most time for a block", |it| reserve(it, "busy", 5000)),
        ("is no chain", |it| reserve(it, "bsuy", 100)),
        ("link in Mbit/s", |it| it.plan.params.machines.link_mbit = 10),
        ("is taken", |it| it.plan.validators[0] = it.plan.validators[1].clone()),
        ("the plan has 1 validators", |it| it.plan.validators.truncate(1)),
        ("retention_ms", |it| it.plan.params.retention_ms -= 1),
        ("do not fit", |it| it.plan.params.caps.fuel = 1),
        ("were not noted", |it| it.terms.clear()),
        ("tip does not hold", |it| it.proofs.values_mut().for_each(|it| it.ruling.serial += 1)),
        ("no evidence", |it| it.offences[0]["offence"]["serial"] = 99.into()),
    ];
    for (why, change) in changes {
        let mut changed = package.clone();
        change(&mut changed.contents);
        let said = format!("{:#}", changed.successor(&old).unwrap_err());
        assert!(said.contains(why), "{why}: {said}");
    }
}

#[test]
fn no_changed_snapshot_gives_another_successor() {
    let (old, contents) = sealed();
    let (hash, length) = (contents.successor(&old).unwrap().hash(), contents.snapshot.len());
    // The padding of the uploaded module is most of it.
    let telling = (0..length).filter(|&at| contents.snapshot[at] != b'x' || at % 500 == 0);
    for at in telling.step_by(23) {
        let mut changed = contents.clone();
        changed.snapshot[at] ^= 1;
        assert!(changed.successor(&old).ok().is_none_or(|new| new.hash() == hash), "byte {at}");
        assert!(Snapshot::read(&old, &contents.snapshot[..at]).is_err());
    }
}

#[test]
fn an_allowance_with_any_fuel_is_not_sealed() {
    let (old, contents) = sealed();
    let mut snapshot = Snapshot::read(&old, &contents.snapshot).unwrap();
    snapshot.chains[1].limits.fuel = 1;
    assert!(snapshot.check_sealed().unwrap_err().to_string().contains("busy is not sealed"));
}

#[test]
fn a_malformed_opening_is_refused_and_a_refused_module_stops_only_its_chain() {
    let (old, contents) = sealed();
    let new = contents.successor(&old).unwrap();
    let with = |change: fn(&mut lattice_protocol::Opening)| {
        let mut genesis: Genesis = new.genesis().clone();
        change(&mut genesis.follows.as_mut().unwrap().opening);
        assert_ne!(genesis.hash(), new.hash());
        State::genesis(&ValidatorSet::new(genesis).unwrap())
    };
    assert!(with(|it| it.disabled[0].validator = 10).is_err());
    assert!(with(|it| it.chains[1].rules.clear()).is_err());
    assert!(with(|it| it.chains[2].rules.reverse()).is_err());
    assert!(with(|it| it.chains[1].tip.number = u64::MAX).is_err());
    assert!(with(|it| it.chains[1] = it.chains[2].clone()).is_err());
    assert!(with(|it| it.chains[0].upload[0].offset = u32::MAX).is_err());
    let state = with(|it| it.chains[1].rules[0].1.module = "no module".into()).unwrap();
    assert!(state.chains().map(|it| it.is_suspended()).eq([true, true, false]));
    assert!(state.chains().all(|it| it.has_rules()));
}

#[test]
fn queued_blocks_are_signed_again_and_extend_the_inherited_tip() {
    let (old, contents) = sealed();
    let new = contents.successor(&old).unwrap();
    let directory = GatewayDirectory::read(&golden("gateway")).unwrap();
    assert_eq!(directory.genesis, old.hash());
    let state = State::genesis(&new).unwrap();
    let chain = state.chain(&directory.chain).unwrap();
    let drafts = signed_again(&new, &registrar(), directory.queue);
    let [sixth, seventh, eighth] = &drafts[..] else { panic!() };
    assert_eq!(sixth.id(), chain.finalized.id);
    assert!(eighth.header.body.extends(&seventh.tip()));
    let header = &seventh.header.body;
    assert!(header.extends(&chain.finalized) && header.rules == chain.rules_at(7).hash);
    assert!(seventh.header.check(&new).is_ok() && seventh.header.check(&old).is_err());
    assert!(
        seventh.bundle == "bundle 7" && lattice_client::describes(&new, header, &seventh.bundle)
    );
}

#[test]
fn a_file_that_was_signed_for_version_2_still_founds_that_genesis() {
    let (old, contents) = sealed();
    assert_eq!(contents.successor(&old).unwrap().genesis().version, 4);
    let package = Contents { version: 2, ..contents }.sign(&old, &registrar()).unwrap();
    let mut file = serde_json::to_value(package).unwrap();
    file["contents"].as_object_mut().unwrap().remove("version");
    let package: crate::Package = serde_json::from_value(file).unwrap();
    assert_eq!(package.successor(&old).unwrap().genesis().version, 2);
}
