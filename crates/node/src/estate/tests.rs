use super::*;
use lattice_erasure::{Code, Encoding};
use lattice_protocol::{
    FinalityCertificate, RelayHeader, Ruling, ValidatorIndex, encode, finalize_as, merkle::Tree,
};
use lattice_relay::testing::{Net, chain};
use std::{fs, path::Path};
use tempfile::TempDir;

pub struct Block {
    pub header: Header,
    pub bundle: Vec<u8>,
    encoding: Encoding,
}

impl Block {
    pub fn new(net: &Net, number: u64) -> Self {
        let (bundle, all) = (number.to_le_bytes().repeat(50), net.validator_set.thresholds());
        let encoding = Code::new(all.size(), all.data_chunks()).encode(&bundle);
        let (chunk_root, bundle_bytes) = (Digest(encoding.root()), bundle.len() as u32);
        let header = Header { number, chunk_root, bundle_bytes, ..net.header(&chain(0), number) };
        Self { header, bundle, encoding }
    }

    pub fn id(&self) -> BlockId {
        self.header.id()
    }

    pub fn chunk(&self, net: &Net, holder: ValidatorIndex) -> Record {
        let index = net.validator_set.thresholds().chunk_of(&self.id(), holder);
        Record::Chunk(self.header.clone().into(), self.encoding.chunk(index))
    }

    pub fn ruling(&self, net: &Net, kind: RulingKind, time_ms: u64) -> Record {
        let (ruling, zero) =
            (Ruling { block: self.id(), serial: 1, kind, dropped: 0 }, Digest::ZERO);
        let tree = Tree::new(vec![ruling.leaf()]);
        let (parent, entries, state, rulings) = (zero, zero, zero, tree.root());
        let relay = RelayHeader { height: 1, view: 1, parent, time_ms, entries, state, rulings };
        let finalization = finalize_as(&net.validator_set, &net.keys, &relay).unwrap();
        Record::Ruling(Box::new(Proof {
            version: Proof::version_for(&self.header),
            genesis: net.validator_set.hash(),
            header: self.header.clone(),
            ruling,
            index: 0,
            path: tree.path(0),
            finality_certificate: FinalityCertificate { headers: vec![relay], finalization },
            links: Vec::new(),
            anchor: None,
        }))
    }
}

pub fn write(data: &Path, records: &[Record]) {
    let writer = Writer::open(data).unwrap();
    records.iter().for_each(|record| writer.add(record).unwrap());
    writer.finish().unwrap();
}

pub fn change(data: &Path, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
    let path = data.join(FOLDER).join(name);
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    std::os::unix::fs::FileExt::write_all_at(
        &fs::File::options().write(true).open(path).unwrap(),
        &bytes,
        0,
    )
    .unwrap();
}

fn written() -> (TempDir, Vec<Record>) {
    let (net, data) = (Net::new(4, 1), TempDir::new().unwrap());
    let both = |it: Block| [it.ruling(&net, RulingKind::Final, 0), it.chunk(&net, 0)];
    let records = Vec::from_iter((1..=3).flat_map(|number| both(Block::new(&net, number))));
    write(data.path(), &records);
    (data, records)
}

/// Which of them each of their keys finds.
fn found(data: &Path, records: &[Record]) -> Vec<bool> {
    let reader = Reader::open(data).unwrap().unwrap();
    let finds = |key, record| reader.get(key).is_ok_and(|it| encode(&it) == encode(&Some(record)));
    records.iter().map(|it| it.keys().into_iter().all(|key| finds(key, it))).collect()
}

/// Bug 4027.
#[test]
fn damage_to_the_index_costs_no_record() {
    let (data, records) = written();
    let path = data.path().join("estate/index");
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        for damaged in [&flipped[..], &whole[..at]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(found(data.path(), &records), [true; 6]);
        }
    }
    fs::remove_file(path).unwrap();
    assert_eq!(found(data.path(), &records), [true; 6]);
}

#[test]
fn an_estate_of_version_4_opens_whole_and_damage_costs_it_only_the_record_that_it_strikes() {
    let (data, records) = written();
    let (mut file, mut index) = (Vec::new(), Vec::new());
    for (record, bytes) in records.iter().map(|it| (it, encode(it))) {
        index.extend(encode(&[Digest::of("any key", record).number(), file.len() as u64]));
        file.extend(
            encode(&[bytes.len() as u32, crc32fast::hash(&bytes)]).into_iter().chain(bytes),
        );
    }
    fs::write(data.path().join("estate/records"), file).unwrap();
    fs::write(data.path().join("estate/index"), index).unwrap();
    assert_eq!(found(data.path(), &records), [true; 6]);
    assert_eq!(
        encode(&Vec::from_iter(Reader::open(data.path()).unwrap().unwrap().all().unwrap())),
        encode(&records)
    );
    change(data.path(), "records", |bytes| bytes[..16].fill(0xff));
    assert_eq!(found(data.path(), &records), [false, true, true, true, true, true]);
}

#[test]
fn what_is_added_after_a_torn_record_outlasts_the_next_crash() {
    let ((_whole, records), data) = (written(), TempDir::new().unwrap());
    let add = |some: &[Record]| {
        let writer = Writer::open(data.path()).unwrap();
        some.iter().for_each(|record| writer.add(record).unwrap());
        writer.sync().unwrap();
    };
    add(&records[..3]);
    let file = fs::File::options().write(true).open(data.path().join("estate/records")).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    add(&records[3..]);
    assert_eq!(found(data.path(), &records), [true, true, false, true, true, true]);
}
