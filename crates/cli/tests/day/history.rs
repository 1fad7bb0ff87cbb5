//! Two days of final blocks, written straight into the validators' stores.
//!
//! Keys, deadlines, records and the state are true. The chunks and proofs themselves are empty, since the
//! index does not depend on them, and true ones would take 70 GB for each validator.

use crate::common::Network;
use bytes::Bytes;
use commonware_runtime::{Runner as _, Supervisor, tokio as runtime};
use futures::{StreamExt, stream};
use lattice_protocol::{
    Attestation, BlockId, Digest, FinalityCertificate, Head, Limits, Params, Registration, Seed,
    SigningKey, Tip, ValidatorSet, encode,
    format::{self, Format},
};
use lattice_relay::{
    State,
    testing::{Net, chain, rules},
};
use lattice_store::{Config, Key, Keys, Register, SegmentStore};
use lattice_validator::{ArchiveKeys, wire::Series};
use std::{fs, path::Path, sync::Arc};

pub const FOLDERS: [&str; 4] = ["chunks", "archive", "verdicts", "records"];
/// The first is left for new blocks.
const CHAINS: usize = 301;
/// A validator checks one block in so many, when a quarter are down.
const CHECKED: usize = 6;

pub fn found(params: Params) -> (Network, Net) {
    let producer = SigningKey::new(&Seed([1; 32]));
    let register = |index| {
        let mut rules = rules(0);
        rules.limits = Limits { bundle_bytes: 1000, fuel: 1_000_000, ..rules.limits };
        let usual = Registration::new(chain(index), producer.public(), rules);
        Registration { interval_ms: if index == 0 { 100 } else { 12_000 }, ..usual }
    };
    let (network, founded) = Network::found_with(params, (0..CHAINS).map(register).collect());
    let validator_set = ValidatorSet::new(founded.genesis).unwrap();
    let (state, registrar) =
        (State::genesis(&validator_set).unwrap(), SigningKey::new(&founded.registrar));
    (
        network,
        Net {
            validator_set,
            keys: founded.validators.into(),
            tickets: Arc::new([]),
            registrar,
            producer,
            state,
        },
    )
}

struct Block {
    id: BlockId,
    tick: u32,
    height: u32,
}

/// The chain and the number of a block, by its place in the history.
fn place(nth: usize) -> (usize, u64) {
    (1 + nth % (CHAINS - 1), 1 + (nth / (CHAINS - 1)) as u64)
}

type Record = (Key, Bytes, u64);

/// Moves the state on until its oldest proofs are about to go. Gives its blocks, and its pages of records.
fn pass(net: &mut Net, daily: u64) -> (Vec<Block>, Vec<Record>) {
    let (params, names) =
        (net.validator_set.params().clone(), Vec::from_iter((0..CHAINS).map(chain)));
    let (mut blocks, mut pages) = (Vec::new(), Vec::new());
    while net.state.clock_ms() < params.proof_life_ms() + params.retention_ms / 40 {
        let (from_ms, tick) = (net.state.clock_ms(), net.state.tick());
        let to_ms = from_ms + params.clock_step_ms();
        for nth in blocks.len()..(daily * to_ms / params.retention_ms) as usize {
            let (id, (index, number)) = (BlockId(Digest::of("block", &nth).0), place(nth));
            let page = net.skip_to_final(&names[index], Tip::start(number, id, Head::ZERO));
            pages.extend(
                page.map(|it| (Digest::of("page", &it.number).0, encode(&*it).into(), tick)),
            );
            blocks.push(Block { id, tick: tick as u32, height: net.state.height() as u32 });
        }
        let ticks =
            (tick + 1..=to_ms / params.tick_ms()).map(|number| Attestation::Tick { number });
        let all = ticks.chain([Attestation::Clock { from_ms, to_ms }]);
        net.step(&Vec::from_iter(all.map(|it| net.attested(it))));
    }
    (blocks, pages)
}

fn fill(
    data: &Path,
    name: &str,
    Format { version, .. }: Format,
    records: impl Iterator<Item = Record>,
) {
    let settings = runtime::Config::new().with_storage_directory(data).with_worker_threads(1);
    runtime::Runner::new(settings).start(async |context| {
        let keys = if name == "archive" { Keys::Pairs } else { Keys::Whole };
        let segment_bytes = match name {
            "verdicts" => 256 << 10,
            // An hour's.
            "records" => 10 << 20,
            _ => 128 << 20,
        };
        let config = Config { name: name.into(), version, segment_bytes, segment_ms: u64::MAX };
        let store = SegmentStore::open_for(context.child("day"), config, keys).await.unwrap();
        let put = async |(key, value, until)| store.put_unsynced(key, value, until).await.unwrap();
        stream::iter(records).for_each_concurrent(1000, put).await;
        store.sync().await.unwrap();
    });
}

/// Writes the record of votes. A validator would else take its own signature on the state for a forgotten one.
fn remember_voting(data: &Path, seal: &FinalityCertificate) {
    let (view, settings) =
        (seal.headers[0].view, runtime::Config::new().with_storage_directory(data));
    // As the engine encodes it, after its tag.
    let certificate = [&[2], &seal.finalization.0[..]].concat();
    let record = encode(&(Some(view + 1), view, Some(certificate), 0_u32));
    runtime::Runner::new(settings).start(async |context| {
        let (name, version) = ("log-record".into(), format::VOTE_RECORD.version);
        let config = Config { name, version, segment_bytes: 512 << 10, segment_ms: u64::MAX };
        Register::open(context.child("day"), config)
            .await
            .unwrap()
            .write(record.into())
            .await
            .unwrap();
    });
}

/// The sealed segments are shared, to spare the disk.
fn share(from: &Path, to: &Path, name: &str) {
    for folder in [name.to_owned(), format!("{name}-bounds")] {
        _ = fs::remove_dir_all(to.join(&folder));
        fs::create_dir(to.join(&folder)).unwrap();
        let mut files = crate::files(from, &folder);
        files.sort_by_key(fs::DirEntry::file_name);
        let target = |file: &fs::DirEntry| to.join(&folder).join(file.file_name());
        files.pop().map(|open| fs::copy(open.path(), target(&open)).unwrap());
        files.iter().for_each(|sealed| fs::hard_link(sealed.path(), target(sealed)).unwrap());
    }
}

pub fn write(network: &Network, net: &mut Net, daily: u64) {
    let ((blocks, pages), net) = (pass(net, daily), &*net);
    let (floor, first) = (net.state.floor().tick, &network.configs[0].data);
    let owed = || {
        blocks
            .iter()
            .map(|it| (it.id.0, Bytes::new(), it.tick.into()))
            .filter(|it: &Record| it.2 >= floor)
    };
    println!("{} chunks, and {} proofs", owed().count(), blocks.len());
    let series = Vec::from_iter((0..CHAINS).map(|index| Series::Final(chain(index))));
    let own = |n: usize| {
        let (data, keys, height) =
            (&network.configs[n].data, ArchiveKeys::new(&net.keys[n].seed), net.state.height());
        let proof = |(nth, it): (usize, &Block)| {
            (
                keys.ruling(it.id, &series[place(nth).0], place(nth).1),
                Bytes::new(),
                it.height.into(),
            )
        };
        fill(data, "archive", format::RULINGS, blocks.iter().enumerate().map(proof));
        let seal = net.seal_state(net.state.root(), height);
        remember_voting(data, &seal);
        let snapshot = encode(&(seal, &net.state));
        fill(
            data,
            "log-snapshots",
            format::SNAPSHOT,
            [([0; 32], snapshot.into(), height)].into_iter(),
        );
        // The others do without their index files, which here are as long as the segments.
        let is_spare =
            |file: &fs::DirEntry| n > 0 && file.file_name().to_string_lossy().ends_with("01");
        crate::files(data, "archive")
            .into_iter()
            .filter(is_spare)
            .for_each(|it| fs::remove_file(it.path()).unwrap());
    };
    std::thread::scope(|threads| (0..4).for_each(|n| _ = threads.spawn(move || own(n))));
    fill(first, "chunks", format::CHUNKS, owed());
    fill(first, "verdicts", format::VERDICTS, owed().step_by(CHECKED));
    fill(first, "records", format::RECORDS, pages.into_iter().filter(|page| page.2 >= floor));
    for other in &network.configs[1..] {
        ["chunks", "records"].into_iter().for_each(|name| share(first, &other.data, name));
    }
}
