//! Golden vectors of what the relay chain stores and sends.

use crate::{
    archive::{Archive, Tip},
    engine::record::{RecordFile, VoteRecord},
    wire::{About, CertifiedBlock, ConsensusMessage, EngineMessage, Kind},
};
use bytes::Bytes;
use commonware_runtime::{
    Blob, BlobVersion, ReadOptions, Runner, Storage, Supervisor, deterministic,
};
use lattice_protocol::{
    Digest, Entry, FinalityCertificate, Nonce, RelayBlock, RelayHeader, Signed, encode, finalize_as,
};
use lattice_relay::{golden::Golden, testing::Net};
use lattice_store::disk::{SimDisk, WithDisk};

/// Applies a relay block with one nonce in it.
fn certified_block(golden: &mut Golden, net: &mut Net) -> CertifiedBlock {
    let nonce = Nonce { validator: 0, number: 1, nonce: Digest([7; 32]) };
    let entries = vec![Entry::Nonce(Signed::new(&net.validator_set, &net.identity(0), nonce))];
    golden.value("nonce", &entries[0]);
    let applied = net.step(&entries);
    let header = RelayHeader {
        height: applied.state.height(),
        view: 5,
        parent: net.validator_set.hash(),
        time_ms: applied.state.time_ms(),
        entries: RelayBlock::entries_hash(&entries),
        state: applied.state.root(),
        rulings: applied.rulings_root(),
    };
    let finalization = finalize_as(&net.validator_set, &net.keys, &header).unwrap();
    let finality_certificate = FinalityCertificate { headers: vec![header.clone()], finalization };
    CertifiedBlock { finality_certificate, block: encode(&RelayBlock { header, entries }).into() }
}

/// The record does not look inside votes and certificates, so one encoding serves for all.
fn record(signed: &Bytes) -> VoteRecord {
    let about = |view, kind| About { view, kind, payload: None };
    let mut record = VoteRecord::first();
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
        let certified = certified_block(&mut golden, &mut net);
        let signed = certified.finality_certificate.finalization.0.clone();
        golden.bytes("engine message", &EngineMessage::Certificate(signed.clone()).encode());
        let finals = ConsensusMessage::Finals { from: 2, blocks: vec![certified.clone()] };
        golden.bytes("log message", &finals.encode());

        RecordFile::open(on_disk("record"), false)
            .await
            .unwrap()
            .write(&record(&signed))
            .await
            .unwrap();
        let archive = Archive::open(on_disk("archive"), &net.validator_set).await.unwrap();
        archive.put_certified(&certified).await.unwrap();
        let digest = certified.finality_certificate.headers[0].digest();
        let tip = Tip {
            state: net.state.clone().into(),
            digest,
            finality_certificate: Some(certified.finality_certificate),
        };
        archive.put_snapshot(&tip.state, tip.to_snapshot().unwrap()).await.unwrap();

        disk.crash();
        for store in ["log-record", "log-record-copy", "log-blocks", "log-snapshots"] {
            let any = BlobVersion::new(0)..=BlobVersion::new(u16::MAX);
            let name = disk.scan(store).await.unwrap().remove(0);
            let (file, len, _) = disk.open_versioned(store, &name, any).await.unwrap();
            let bytes = file.read_at(0, len as usize, ReadOptions::default()).await.unwrap();
            assert!(len > 0);
            golden.bytes(&format!("{store}: first segment"), bytes.coalesce().as_ref());
        }
        golden.check("log.txt");
    });
}
