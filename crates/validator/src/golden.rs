//! Golden vectors of the erasure code, and of the keys and values that a validator stores.

use crate::{
    BlockRecord,
    disk::{
        ages::{Ages, SavedAges, proof_life_ms},
        archive::Archive,
        chunks::Chunks,
    },
    signer::Verdicts,
    validation::code,
    wire::Message,
};
use commonware_runtime::{
    Blob, BlobVersion, ReadOptions, Runner, Storage, Supervisor, deterministic,
};
use lattice_protocol::{Digest, Verdict};
use lattice_relay::{
    golden::Golden,
    testing::{Net, chain},
};
use lattice_store::{
    Config, Opening, Run, SegmentStore,
    disk::{SimDisk, WithDisk},
};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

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
        let (block, params) = (record.header.body.id(), net.validator_set.params());
        let open = async |name: &'static str| {
            let config =
                Config { name: name.into(), version: 1, segment_bytes: 1 << 20, segment_ms: 1 };
            (name, SegmentStore::open(context.child(name), config).await.unwrap())
        };
        let stores = [open("chunks").await, open("verdicts").await, open("archive").await];
        let [chunks, verdicts, archive] = stores.clone().map(|(_, store)| store);

        let (code, bundle) =
            (code(&net.validator_set), Vec::from_iter((0..=250).cycle().take(500)));
        let encoding = code.encode(&bundle);
        golden.text("chunk root", Digest(encoding.root()));
        golden.value("chunk message", &Message::Chunk { block, chunk: encoding.chunk(6) });
        let chunk = code.prove(&encoding.root(), bundle.len(), encoding.chunk(6)).unwrap();
        let ages = Ages::frozen(params);
        Chunks::new(chunks, archive.clone())
            .hold(record.header.clone(), chunk, 9, 5)
            .await
            .unwrap();
        Verdicts::new(verdicts).record(block, Verdict::Valid, 9).await.unwrap();
        Archive::open(archive, ages).await.put(record).await.unwrap();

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

/// The running time's record, and a segment that names its run.
#[test]
fn ages_and_runs_are_as_pinned() {
    deterministic::Runner::default().start(async |context| {
        let (mut golden, mut net, disk) = (Golden::default(), Net::new(4, 1), SimDisk::new(0));
        net.include(&chain(0));
        let (params, now_ms) = (net.validator_set.params(), Arc::new(AtomicU64::new(0)));
        let resume = |saved, run, earlier: &[Run]| {
            let (now_ms, earlier) = (now_ms.clone(), earlier.iter().copied().collect());
            Ages::resume(params, saved, run, earlier, move || now_ms.load(Relaxed))
        };
        let first = resume(SavedAges::default(), 1, &[]);
        now_ms.store(1000, Relaxed);
        assert!(first.note(&net.state));
        now_ms.store(2000, Relaxed);
        // Run 1 led up to this one, and run 2 is adopted.
        let ages = resume(first.to_save(), 0x0807_0605_0403_0201, &[1, 2]);
        now_ms.store(3000, Relaxed);

        let (name, on_disk) = ("archive", WithDisk::new(context.child("archive"), disk.clone()));
        let config =
            Config { name: name.into(), version: 1, segment_bytes: 1 << 20, segment_ms: 1 << 40 };
        let opening = Opening::new(on_disk, config).await.unwrap();
        let store = opening.finish(Some(ages.timebase(proof_life_ms(params)))).await.unwrap();
        golden.value("saved ages", &ages.to_save());
        Archive::open(store, ages).await.save_milestones().await.unwrap();
        disk.crash();
        let any = BlobVersion::new(0)..=BlobVersion::new(u16::MAX);
        let segment = disk.scan(name).await.unwrap().remove(0);
        let (file, len, _) = disk.open_versioned(name, &segment, any).await.unwrap();
        let bytes = file.read_at(0, len as usize, ReadOptions::default()).await.unwrap();
        golden.bytes("archive: first segment", bytes.coalesce().as_ref());
        golden.check("ages.txt");
    });
}
