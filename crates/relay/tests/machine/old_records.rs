//! Chains arrive from the records that the programs of versions 2 and 3 have made.

use bytes::Bytes;
use lattice_protocol::{merkle::Tree, *};
use lattice_relay::{
    Refusal, State,
    testing::{Net, chain},
};

fn golden(version: u8, name: &str) -> Vec<u8> {
    let root = env!("CARGO_MANIFEST_DIR");
    std::fs::read(format!("{root}/../../golden/release-{version}/{name}")).unwrap()
}

pub fn records(version: u8) -> Bytes {
    let next = ValidatorSet::from_json(&golden(version, "next.genesis.json")).unwrap();
    next.genesis().awaited().unwrap().1.clone()
}

pub fn leaves(version: u8) -> Vec<frozen::Chain> {
    let arrival = decode::<Option<Arrival>>(&golden(version, "handover")).unwrap().unwrap();
    arrival.leaves.iter().map(|leaf| decode(&leaf.record).unwrap()).collect()
}

/// A successor to which a network of version 3 has handed these over. Every key in them is the test's.
pub fn arrived(records: Bytes, mut chains: Vec<frozen::Chain>) -> Net {
    let mut old = Net::new(4, 0).refounded(|it| it.version = 3).started();
    let chartered = old.charter(0..4, &[], old.validator_set.params().clone());
    old.adopt(&chartered.0, 0);
    let mut genesis = chartered.0.clone().opened(old.state.frozen_opening().unwrap()).unwrap();
    let follows = genesis.follows.as_mut().unwrap();
    follows.opening.awaited.as_mut().unwrap().records = Awaited::hash_of(&records);
    follows.records = records;
    let mut new = Net { keys: chartered.1.into(), ..old.clone() }.refounded(|it| *it = genesis);
    new.step(&new.commitments_due());
    new.signal();

    chains.iter_mut().for_each(|it| it.producers = vec![old.producer.public()]);
    let records = Vec::from_iter(chains.iter().map(|it| (it.name.clone(), encode(it).into())));
    let tree = Tree::new(records.iter().map(|(name, it)| Leaf::hash_of(name, it)).collect());
    let leaf =
        |(index, (chain, record))| Leaf { chain, record, index, path: tree.path(index as _) };
    let (zero, disabled) = (Digest::ZERO, Signers::default());
    let handover = Handover { disabled, leaves: tree.root(), state: zero };
    let state = Closing::root(new.validator_set.hash(), handover.digest());
    let header = RelayHeader {
        height: 9,
        view: 9,
        parent: zero,
        time_ms: 0,
        entries: zero,
        state,
        rulings: zero,
    };
    let finalization = finalize_as(&old.validator_set, &old.keys, &header).unwrap();
    let seal = FinalityCertificate { headers: vec![header], finalization };
    let leaves = (0..).zip(records).map(leaf).collect();
    new.step(&[Change::Arrival(Arrival { seal, handover, leaves }).into()]);
    assert!(new.state.is_settled());
    new
}

/// The old hashes of the rules that block `number` may name.
fn choices(net: &Net, name: &ChainName, number: u64) -> Vec<Digest> {
    let info = net.state.chain(name).unwrap().info();
    info.choices(number).map(|it| it.terms().old_hash()).collect()
}

#[test]
fn the_frozen_types_give_back_the_bytes_that_they_read() {
    for version in [2, 3] {
        let bytes = records(version);
        assert_eq!(encode(&decode::<frozen::Records>(&bytes).unwrap()), bytes);
    }
}

#[test]
fn every_chain_arrives_as_its_old_validators_have_shown_it() {
    for version in [2, 3] {
        let mut net = arrived(records(version), leaves(version));
        let shown: Vec<ChainInfo> =
            serde_json::from_slice(&golden(version, "chains.json")).unwrap();
        assert_eq!((shown.len(), net.state.chains().count()), (6, 6));
        for old in shown {
            let (new, next) =
                (net.state.chain(&old.name).unwrap().info(), old.finalized.number + 1);
            let kept = |it: &ChainInfo| {
                (
                    it.finalized,
                    it.owner,
                    it.allowance,
                    it.sequence,
                    it.registrar_sequence,
                    it.suspended,
                )
            };
            assert_eq!(kept(&new), kept(&old), "{}", old.name);
            for number in next..next + 100 {
                let mut allowed = old.schedule.iter().filter(|it| it.covers(number));
                let choices = choices(&net, &old.name, number);
                let at = format!("version {version}, block {number} of {}", old.name);
                assert!(allowed.all(|it| choices.contains(&it.hash)), "{at} has lost a choice");
                let is_allowed = |hash: &Digest| old.schedule.iter().any(|it| it.hash == *hash);
                assert!(choices.iter().all(is_allowed), "{at} has a new choice");
            }
            // These headers have no mail.
            if !old.suspended && net.state.chain(&old.name).unwrap().mailbox.is_none() {
                let serial = net.include(&old.name);
                net.approve(serial);
                assert_eq!(net.state.chain(&old.name).unwrap().finalized.number, next);
            }
        }
        assert_eq!(decode::<State>(&encode(&net.state)).unwrap().root(), net.state.root());
    }
}

#[test]
fn a_line_begins_at_the_last_old_block_and_no_old_header_follows_it() {
    let net = arrived(records(3), leaves(3));
    let last = serde_json::from_slice::<Proof>(&golden(3, "proof.json")).unwrap().header;
    let bank = net.state.chain(&last.chain).unwrap();
    assert_eq!((bank.finalized, bank.mailbox), (last.tip(), last.mailbox()));
    let child = net.header(&"cut".parse().unwrap(), 0);
    let old = Header { parent_line: Line::ZERO, line: Line::ZERO, ..child.clone() };
    assert_eq!(net.state.admit(&net.sign(child)), Ok(()));
    assert_eq!(net.state.admit(&net.sign(old)), Err(Refusal::WrongParent));
}

/// The opening's chain has replaced two sets of rules, and the leaf has only the second.
#[test]
fn a_chain_arrives_although_its_queue_has_reached_other_rules_since_the_adoption() {
    let mut opening: frozen::Records = decode(&records(3)).unwrap();
    let named = |name: &str| leaves(3).into_iter().find(|it| it.name.as_str() == name).unwrap();
    let (mut awaited, middle) = (named("upgraded"), named("scheduled").upgrades[0].1);
    awaited.name = chain(0);
    awaited.outgoing.push(frozen::Outgoing { rules: middle, ..awaited.outgoing[0].clone() });
    opening.chains = vec![(chain(0), awaited.clone())];
    let mut leaf = awaited;
    leaf.outgoing.remove(0);
    let expected = [leaf.rules.hash(), middle.hash()];
    let net = arrived(encode(&opening).into(), vec![leaf]);
    assert_eq!(choices(&net, &chain(0), 1), expected);
    assert!(net.state.chain(&chain(0)).unwrap().all_rules().all(|it| !it.rules.module.is_empty()));
}

#[test]
fn rules_that_were_spared_for_later_blocks_do_not_come_forward() {
    let mut scheduled = leaves(3);
    let it = scheduled.iter_mut().find(|it| it.name.as_str() == "scheduled").unwrap();
    let (name, first, rules) = (it.name.clone(), it.rules.hash(), it.upgrades[0].1);
    it.outgoing.push(frozen::Outgoing { rules, first_number: 17, last_number: 64, stamp: 0 });
    assert_eq!(choices(&arrived(records(3), scheduled), &name, 1), [first]);
}
