//! Golden vectors of the erasure code, and of the keys and values that a validator stores.

use crate::{
    BlockRecord,
    disk::{
        archive::{Archive, ArchiveKeys},
        chunks::Chunks,
    },
    signer::Verdicts,
    validation::code,
    wire::Message,
};
use commonware_runtime::{Runner, Supervisor, deterministic};
use lattice_protocol::{Digest, Verdict};
use lattice_relay::{
    golden::Golden,
    testing::{Net, chain},
};
use lattice_store::{Config, Keys, SegmentStore};

/// The archive's record of a block that becomes final.
fn final_record(net: &mut Net) -> BlockRecord {
    let serial = net.include(&chain(0));
    let applied = net.approve(serial);
    let (ruled, proof) = (applied.ruled[0].clone(), Some(net.proof(&applied, 0)));
    BlockRecord { place: ruled.place(), header: ruled.header, proof }
}

#[test]
fn chunks_verdicts_and_rulings_are_as_pinned() {
    deterministic::Runner::default().start(async |context| {
        let (mut golden, mut net) = (Golden::default(), Net::new(7, 1));
        let record = final_record(&mut net);
        let block = record.header.body.id();
        let open = async |name: &'static str| {
            let config =
                Config { name: name.into(), version: 1, segment_bytes: 1 << 20, segment_ms: 1 };
            let keys = if name == "archive" { Keys::Pairs } else { Keys::Whole };
            (name, SegmentStore::open_for(context.child(name), config, keys).await.unwrap())
        };
        let stores = [open("chunks").await, open("verdicts").await, open("archive").await];
        let [chunks, verdicts, archive] = stores.clone().map(|(_, store)| store);

        let (code, bundle) =
            (code(&net.validator_set), Vec::from_iter((0..=250).cycle().take(500)));
        let encoding = code.encode(&bundle);
        golden.text("chunk root", Digest(encoding.root()));
        golden.value("chunk message", &Message::Chunk { block, chunk: encoding.chunk(6) });
        let chunk = code.prove(&encoding.root(), bundle.len(), encoding.chunk(6)).unwrap();
        let archive = Archive::new(archive, ArchiveKeys::new(&net.keys[0].seed), None);
        Chunks::new(chunks, archive.coverage.clone())
            .hold(record.header.clone(), chunk, 9, 5)
            .await
            .unwrap();
        Verdicts::new(verdicts).record(block, Verdict::Valid, 9).await.unwrap();
        archive.put(record).await.unwrap();

        for (name, store) in stores {
            let (mut keys, _) = store.list(None, 10).await.unwrap();
            assert!(!keys.is_empty());
            keys.sort_unstable();
            for key in keys {
                let value = store.get(key).await.unwrap().unwrap();
                golden.bytes(&format!("{name}: {}", Digest(key)), &value);
            }
        }
        golden.check("validator.txt");
    });
}
