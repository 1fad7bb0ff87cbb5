//! The hash of a genesis of version 1 names one genesis, although it leaves out the unstated number of checkers.

use lattice_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use serde_json::{Value, json};

const MEMBER_BYTES: usize = 272;

fn take<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    bytes.split_off(..N).unwrap().try_into().unwrap()
}

/// A registration of that version.
type Chain = (ChainName, PublicKey, Vec<PublicKey>, Rules, u32, u32, u32, Head);

/// The genesis file whose encoding ends with these bytes, from its registrar on.
fn read(least_checkers: u32, mut bytes: &[u8]) -> Value {
    let mut file: Value =
        serde_json::from_str(include_str!("../../../golden/release-1/genesis.json")).unwrap();
    let bytes = &mut bytes;
    file["params"]["least_checkers"] = json!(least_checkers);
    file["registrar"] = json!(PublicKey(take(bytes)));
    let validators = (0..u32::from_le_bytes(take(bytes))).map(|_| {
        json!({"identity": PublicKey(take(bytes)), "voting": BlsKey(take(bytes)),
            "possession": BlsSignature(take(bytes)), "beacon": BlsKey(take(bytes)),
            "address": "", "api": ""})
    });
    file["validators"] = validators.collect();
    file["beacon_key"] = json!(BlsKey(take(bytes)));
    let chains = decode::<Vec<Chain>>(bytes).unwrap().into_iter().map(|it| {
        json!({"name": it.0, "owner": it.1, "producers": it.2, "rules": it.3, "interval_ms": it.4,
            "burst": it.5, "module_quota": it.6, "first_head": it.7})
    });
    file["chains"] = chains.collect();
    file
}

/// The same bytes, read as five validators and no chain, and four bytes later as four and one chain.
/// The first has its beacon's key where the second has the end of its chain.
fn twins(sample: &Genesis, members: &[u8], beacon: BlsKey) -> [Value; 2] {
    let rules = Rules { module: vec![0; 159].into(), limits: Limits::default() };
    let name = "a".parse().unwrap();
    let chain: Chain = (name, sample.registrar, Vec::new(), rules, 6000, 16, 1 << 18, Head::ZERO);
    let mut bytes = [&[7; 32][..], &5u32.to_le_bytes(), members, &beacon.0].concat();
    bytes.extend(encode(&vec![chain]));
    let end = bytes.len() - 100;
    bytes[end..].copy_from_slice(&[&sample.beacon_key.0[..], &[0; 4]].concat());
    [read(48, &bytes), read(0x0707_0707, &bytes[4..])]
}

fn hash(file: &Value) -> Option<Digest> {
    ValidatorSet::from_json(file.to_string().as_bytes()).ok().map(|set| set.hash())
}

/// Whether there are these keys of a member at the start of `bytes`.
fn are_keys(sample: &Genesis, mut bytes: &[u8]) -> bool {
    let mut genesis = sample.clone();
    let (identity, voting) = (PublicKey(take(&mut bytes)), BlsKey(take(&mut bytes)));
    (genesis.validators[0].identity, genesis.validators[0].voting) = (identity, voting);
    genesis.validators.sort_by_key(|member| member.identity);
    ValidatorSet::new(genesis).is_ok()
}

/// Bytes that hold a member's keys both at their start and four bytes later, in the order of `place`.
fn overlapping_member(rng: &mut ChaCha20Rng, sample: &Genesis, place: u8) -> [u8; MEMBER_BYTES] {
    loop {
        let mut bytes = [0; MEMBER_BYTES];
        rng.fill_bytes(&mut bytes);
        bytes[..5].copy_from_slice(&[4 + place, 0, 0, 0, place]);
        // A compressed point's flag, and two coordinates below the modulus.
        (bytes[32], bytes[36], bytes[80], bytes[84]) = (0x80, 0x80, 0, 0);
        if are_keys(sample, &bytes) && are_keys(sample, &bytes[4..]) {
            return bytes;
        }
    }
}

#[test]
fn two_genesis_files_with_one_hash_are_not_both_accepted() {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let sample = deal(rng, 4, Params::default(), Vec::new(), |_| Default::default()).genesis;
    let mut members: Vec<_> = (0..4).flat_map(|at| overlapping_member(rng, &sample, at)).collect();
    members.extend([0xff; 4]);
    // The fifth member of the first overlaps the beacon's key of the second.
    let [first, second] = std::iter::repeat_with(|| {
        let key = ValidatorKeys { seed: Seed([0; 32]), share: Seed::random(rng) }.beacon_key();
        key.filter(|key| key.0[28] & 0xc0 == 0x80 && key.0[76] < 0x1a)
    })
    .flatten()
    .map(|beacon| twins(&sample, &members, beacon))
    .find(|[first, _]| hash(first).is_some())
    .unwrap();
    assert_ne!(first["validators"], second["validators"]);
    assert_ne!(hash(&first), hash(&second), "two networks have one hash");
}
