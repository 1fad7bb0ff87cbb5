//! Golden vectors of what the log stores and sends.

use crate::{
    archive::{Archive, Tip},
    engine::record::{Record, RecordFile},
    wire::{About, EngineMessage, Kind, LogMessage, SealedBlock},
};
use bytes::Bytes;
use commonware_runtime::{
    Blob, BlobVersion, ReadOptions, Runner, Storage, Supervisor, deterministic,
};
use lattice_protocol::{
    Digest, Entry, Nonce, RelayBlock, RelayHeader, Seal, Signed, encode, finalize_as,
};
use lattice_relay::{golden::Golden, testing::Net};
use lattice_store::disk::{SimDisk, WithDisk};

/// Applies a relay block with one nonce in it.
fn sealed_block(golden: &mut Golden, net: &mut Net) -> SealedBlock {
    let nonce = Nonce { validator: 0, number: 1, nonce: Digest([7; 32]) };
    let entries = vec![Entry::Nonce(Signed::new(&net.roster, &net.identity(0), nonce))];
    golden.value("nonce", &entries[0]);
    let applied = net.step(&entries);
    let header = RelayHeader {
        height: applied.state.height(),
        view: 5,
        parent: net.roster.hash(),
        time_ms: applied.state.time_ms(),
        entries: RelayBlock::entries_hash(&entries),
        state: applied.state.root(),
        rulings: applied.rulings_root(),
    };
    let finalization = finalize_as(&net.roster, &net.keys, &header).unwrap();
    let seal = Seal { headers: vec![header.clone()], finalization };
    SealedBlock { seal, block: encode(&RelayBlock { header, entries }).into() }
}

/// The record does not look inside votes and certificates, so one encoding serves for all.
fn record(signed: &Bytes) -> Record {
    let about = |view, kind| About { view, kind, payload: None };
    let mut record = Record::first();
    record.add_certificate(about(5, Kind::Finalize), signed);
    record.add_vote(about(6, Kind::Nullify), signed);
    record.add_certificate(about(6, Kind::Notarize), signed);
    record.add_certified(6);
    record
}

#[test]
fn segments_records_and_messages_are_as_pinned() {
    deterministic::Runner::default().start(async |context| {
        let (mut golden, mut net, disk) = (Golden::default(), Net::new(4, 1), SimDisk::new(0));
        let on_disk = |name| WithDisk::new(context.child(name), disk.clone());
        let sealed = sealed_block(&mut golden, &mut net);
        let signed = sealed.seal.finalization.0.clone();
        golden.bytes("engine message", &EngineMessage::Certificate(signed.clone()).encode());
        let finals = LogMessage::Finals { from: 2, blocks: vec![sealed.clone()] };
        golden.bytes("log message", &finals.encode());

        RecordFile::open(on_disk("record")).await.unwrap().write(&record(&signed)).await.unwrap();
        let archive = Archive::open(on_disk("archive"), &net.roster).await.unwrap();
        archive.put_sealed(&sealed).await.unwrap();
        let digest = sealed.seal.headers[0].digest();
        let tip = Tip { state: net.state.clone().into(), digest, seal: Some(sealed.seal) };
        archive.put_snapshot(&tip.state, tip.to_snapshot().unwrap()).await.unwrap();

        disk.crash();
        for shelf in ["log-record", "log-blocks", "log-snapshots"] {
            let any = BlobVersion::new(0)..=BlobVersion::new(u16::MAX);
            let (file, len, _) = disk.open_versioned(shelf, &[0; 5], any).await.unwrap();
            let bytes = file.read_at(0, len as usize, ReadOptions::default()).await.unwrap();
            assert!(len > 0);
            golden.bytes(&format!("{shelf}: first segment"), bytes.coalesce().as_ref());
        }
        golden.check("log.txt");
    });
}
