use super::*;
use crate::{BlockRecord, disk::archive::Archive, validation::code};
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use lattice_protocol::USUAL_BUNDLE_BYTES;
use lattice_relay::testing::{Net, chain};
use lattice_store::{
    Config, Keys, SegmentStore,
    disk::{SimDisk, WithDisk},
};
use std::time::Duration;

/// What befalls a chunk's block, and its holder.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Saved,
    /// Like `Saved`, at a number above all of the final blocks.
    SavedAhead,
    /// More blocks than are read or kept, of the chain with this index.
    Final(usize),
    NeverRuled(usize),
    /// More blocks than fit on a page, which all fail. They share so many numbers, from `above` the saved one.
    Failed {
        above: u64,
        numbers: u64,
    },
    /// From here on bundles are so small that all of their chunks are read.
    Small,
    Asked,
    /// The disk gives nothing until after the answer.
    AskedInAnOutage,
    Restart,
    /// The life of every chunk ends.
    Pruned,
}

/// Whether the saved block, which is of chain 0, is listed after these steps.
fn is_listed_after(steps: &[Step]) -> bool {
    let (list, saved) = list_after(steps);
    list.contains(&saved)
}

/// All pages of the list of chain 0.
async fn listed(chunks: &Chunks) -> Vec<SignedHeader> {
    let mut all = Vec::<SignedHeader>::new();
    loop {
        let start = all.last().map_or((0, LAST_ID), |last| (last.body.number, last.body.id()));
        let page = chunks.held(&chain(0), start, 1).await;
        assert!(page.len() <= PAGE);
        if page.is_empty() {
            return all;
        }
        all.extend(page);
    }
}

/// The list, and the saved block's header.
fn list_after(steps: &[Step]) -> (Vec<SignedHeader>, SignedHeader) {
    deterministic::Runner::default().start(async |context| {
        let mut net = Net::new(4, 2);
        let serials = [0, 1].map(|index| net.include(&chain(index)));
        let mut headers = serials.map(|serial| net.block(serial).header.clone());
        let applied = net.approve(serials[1]);
        let disk = SimDisk::new(0);
        let open = async |name: &'static str, keys| {
            let config =
                Config { name: name.into(), version: 1, segment_bytes: 1 << 20, segment_ms: 1 };
            SegmentStore::open_for(WithDisk::new(context.child(name), disk.clone()), config, keys)
                .await
                .unwrap()
        };
        let (store, archive) =
            (open("chunks", Keys::Whole).await, open("archive", Keys::Pairs).await);
        let rulings = Archive::new(archive, crate::ArchiveKeys::new(&net.keys[0].seed), None);
        let start = || Chunks::new(store.clone(), rulings.coverage.clone());
        let (code, mut chunks) = (code(&net.validator_set), start());
        let encoding = code.encode(b"any");
        let chunk = code.prove(&encoding.root(), 3, encoding.chunk(0)).unwrap();
        let mut bundle_bytes = USUAL_BUNDLE_BYTES;
        for &step in steps {
            match step {
                Step::Small => bundle_bytes = 1,
                Step::Saved => {
                    _ = chunks.hold(headers[0].clone(), chunk.clone(), 0, 0).await.unwrap()
                }
                Step::SavedAhead => {
                    headers[0].body.number = 2 * PAGE as u64;
                    chunks.hold(headers[0].clone(), chunk.clone(), 0, 0).await.unwrap();
                }
                Step::Final(index) | Step::NeverRuled(index) => {
                    for number in 1..2 * PAGE as u64 {
                        let (mut header, mut proof) =
                            (headers[index].clone(), net.proof(&applied, 0));
                        (header.body.number, header.body.bundle_bytes) = (number, bundle_bytes);
                        (proof.ruling.block, proof.header) =
                            (header.body.id(), header.body.clone());
                        let proof = (step == Step::Final(index)).then_some(proof);
                        let record = BlockRecord {
                            header: header.clone(),
                            proof,
                            place: Default::default(),
                        };
                        rulings.put(record).await.unwrap();
                        chunks.hold(header, chunk.clone(), 0, 0).await.unwrap();
                    }
                }
                Step::Failed { above, numbers } => {
                    for attempt in 0..2 * PAGE as u64 {
                        let mut header = headers[0].clone();
                        header.body.number += above + attempt % numbers;
                        header.body.bundle_bytes += 1 + attempt as u32;
                        chunks.hold(header, chunk.clone(), 0, 0).await.unwrap();
                    }
                }
                Step::Asked => _ = listed(&chunks).await,
                Step::AskedInAnOutage => {
                    disk.fail_reads(u64::MAX);
                    listed(&chunks).await;
                    disk.fail_reads(0);
                    context.sleep(Duration::from_secs(70)).await;
                }
                Step::Pruned => (chunks.release_all(), chunks.prune().await.unwrap()).0,
                Step::Restart => chunks = start(),
            }
        }
        (listed(&chunks).await, headers[0].clone())
    })
}

#[test]
fn a_saved_block_is_listed_after_a_restart_however_many_have_become_final_since() {
    assert!(is_listed_after(&[Step::Saved, Step::Final(1), Step::Restart]));
}

#[test]
fn a_saved_block_that_repair_restores_is_listed_and_the_final_ones_do_not_displace_it() {
    assert!(is_listed_after(&[Step::Asked, Step::Saved, Step::Final(0)]));
}

#[test]
fn blocks_that_never_become_final_hide_no_saved_block_from_a_restarted_validator() {
    let steps = [Step::Saved, Step::NeverRuled(1), Step::Restart];
    assert!(is_listed_after(&steps), "the saved block is hidden");
}

/// Repair restores the newest blocks first, so the oldest are the last on the disk.
#[test]
fn its_own_chains_restored_blocks_hide_no_saved_block_from_a_restarted_validator() {
    assert!(is_listed_after(&[Step::SavedAhead, Step::Small, Step::Final(0), Step::Restart]));
}

#[test]
fn later_blocks_that_fail_do_not_displace_a_saved_one() {
    for numbers in [1, WINDOW - 1] {
        let failed = Step::Failed { above: 1, numbers };
        assert!(is_listed_after(&[Step::Asked, Step::Saved, failed]));
    }
}

#[test]
fn later_blocks_that_failed_hide_no_saved_block_from_a_restarted_validator() {
    for numbers in [1, WINDOW - 1] {
        assert!(is_listed_after(&[Step::Saved, Step::Failed { above: 1, numbers }, Step::Restart]));
    }
}

/// They were made before it, but repair writes them after it.
#[test]
fn failed_siblings_do_not_displace_a_saved_block_in_either_order() {
    let failed = Step::Failed { above: 0, numbers: 1 };
    for [first, second] in [[failed, Step::Saved], [Step::Saved, failed]] {
        assert!(is_listed_after(&[Step::Asked, first, second]));
        assert!(is_listed_after(&[first, second, Step::Restart]));
    }
}

/// Delayed or replayed chunks put it in the middle of its failed siblings.
#[test]
fn failed_siblings_on_both_sides_do_not_displace_a_saved_block() {
    let failed = Step::Failed { above: 0, numbers: 1 };
    assert!(is_listed_after(&[Step::Asked, failed, Step::Saved, failed]), "it is displaced");
}

/// Whatever rule chose among them, the one that it left out could be the saved one.
#[test]
fn every_sibling_is_listed_once_until_its_chunk_is_pruned() {
    let failed = Step::Failed { above: 0, numbers: 1 };
    for last in [Step::Asked, Step::Restart] {
        assert_eq!(list_after(&[failed, Step::Saved, failed, last]).0.len(), 2 * PAGE + 1);
    }
    assert_eq!(list_after(&[Step::Asked, failed, Step::Pruned]).0, []);
    assert!(is_listed_after(&[Step::Asked, Step::Saved, Step::Pruned, Step::Saved]));
}

#[test]
fn failed_blocks_are_forgotten_once_their_numbers_are_final() {
    let failed = Step::Failed { above: 0, numbers: 4 };
    let (list, saved) = list_after(&[Step::Asked, failed, Step::Final(0), Step::SavedAhead]);
    assert!(list.len() == PAGE && list.contains(&saved));
}

/// Bug 130.
#[test]
fn a_saved_block_whose_chunk_could_not_be_read_for_a_while_is_listed() {
    assert!(is_listed_after(&[Step::Saved, Step::Restart, Step::AskedInAnOutage]));
}

/// Bug 187. A producer may sign any number, and a lying backer spreads it.
#[test]
fn headers_with_far_numbers_cost_one_lookup_each_and_all_stay() {
    let mut net = Net::new(4, 1);
    let serial = net.include(&chain(0));
    let (mut list, lookups) = (List::new(), std::cell::Cell::new(0));
    for number in 1..=1000 {
        let mut header = net.block(serial).header.clone();
        header.body.number = number;
        list.insert((number, header.body.id()), vec![header]);
        forget_final(&mut list, |header| {
            lookups.set(lookups.get() + 1);
            header.number <= 10
        });
    }
    assert!(list.keys().map(|place| place.0).eq(11..=1000));
    assert!(lookups.get() <= 1000, "{} lookups", lookups.get());
}

#[test]
fn headers_with_far_numbers_do_not_displace_a_saved_block() {
    let far = Step::Failed { above: 1000, numbers: 2 * PAGE as u64 };
    for last in [Step::Asked, Step::Restart] {
        assert!(is_listed_after(&[Step::Asked, Step::Saved, far, last]));
    }
}

/// Bug 1400. Liars have a certificate's votes only from holders who can show that key's signature.
#[test]
fn a_vote_needs_its_producers_signature_on_disk_and_no_other_key_displaces_that() {
    deterministic::Runner::default().start(async |context| {
        let (net, disk) = (Net::new(4, 1), SimDisk::new(0));
        let open = async |name: &'static str, keys| {
            let config =
                Config { name: name.into(), version: 1, segment_bytes: 1 << 20, segment_ms: 1 };
            let context = WithDisk::new(context.child(name), disk.clone());
            SegmentStore::open_for(context, config, keys).await.unwrap()
        };
        let (store, archive) =
            (open("chunks", Keys::Whole).await, open("archive", Keys::Pairs).await);
        let rulings = Archive::new(archive, crate::ArchiveKeys::new(&net.keys[0].seed), None);
        let start = || Chunks::new(store.clone(), rulings.coverage.clone());
        let (code, chunks) = (code(&net.validator_set), start());
        let encoding = code.encode(b"any");
        let chunk = code.prove(&encoding.root(), 3, encoding.chunk(0)).unwrap();
        let old = net.sign(net.header(&chain(0), 0));
        let new = SignedHeader::new(&net.validator_set, &net.registrar, old.body.clone());
        chunks.hold(old.clone(), chunk.clone(), 0, 0).await.unwrap();
        assert!(chunks.confirm(new.saving(), 0).await.unwrap().is_none());
        for header in [&new, &old] {
            chunks.hold(header.clone(), chunk.clone(), 0, 0).await.unwrap();
        }
        for chunks in [chunks, start()] {
            assert_eq!(listed(&chunks).await, [new.clone(), old.clone()]);
            for header in [&new, &old] {
                assert!(chunks.confirm(header.saving(), 0).await.unwrap().is_some());
            }
        }
    });
}
