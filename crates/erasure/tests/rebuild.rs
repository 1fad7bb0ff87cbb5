//! Any `data_chunks` chunks give the same answer, whatever the producer committed to.

use bytes::Bytes;
use lattice_erasure::{Chunk, ChunkRun, Code, Encoding, Error, ProvenChunk, RebuildError};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SIZES: [usize; 4] = [4, 7, 151, 600];

fn code_for(validators: usize) -> Code {
    Code::new(validators, validators - 2 * (validators / 3))
}

fn bundle(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
    bytes
}

/// The chunks that can be proven, in order.
fn proven(code: Code, encoding: &Encoding, len: usize) -> Vec<ProvenChunk> {
    let prove = |i| code.prove(&encoding.root(), len, encoding.chunk(i)).ok();
    (0..code.chunks()).filter_map(prove).collect()
}

/// Every subset of a small code. Of a large one: the first, the last, one that lacks a single data
/// chunk, and some at random.
fn subsets(all: &[ProvenChunk], size: usize) -> Vec<Vec<ProvenChunk>> {
    if all.len() <= 7 {
        let pick = |mask: u32| (0..all.len()).filter(move |i| mask >> i & 1 == 1);
        return (0..1u32 << all.len())
            .filter(|mask| mask.count_ones() as usize == size)
            .map(|mask| pick(mask).map(|i| all[i].clone()).collect())
            .collect();
    }
    let mut subsets = [0, 1, all.len() - size].map(|from| all[from..][..size].to_vec()).to_vec();
    let (mut shuffled, mut rng) = (all.to_vec(), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..5 {
        shuffled.shuffle(&mut rng);
        subsets.push(shuffled[..size].to_vec());
    }
    subsets
}

fn assert_rebuilds(code: Code, len: usize) {
    let bundle = bundle(len);
    let encoding = code.encode(&bundle);
    let root = encoding.root();
    assert_eq!(code.root(&bundle), root);
    assert_eq!(Encoding::from_shards(encoding.shards().to_vec()).root(), root);
    assert!(encoding.shards().concat().starts_with(&bundle), "the code is systematic");
    let all = proven(code, &encoding, len);
    assert_eq!(all.len(), code.chunks());
    for subset in subsets(&all, code.data_chunks()).iter().chain([&all]) {
        let rebuilt = code.rebuild(&root, len, subset);
        assert!(rebuilt.is_ok_and(|bytes| bytes == bundle), "{code:?}, {len} bytes");
    }
}

fn assert_bad(code: Code, shards: Vec<Bytes>, len: usize) {
    let encoding = Encoding::from_shards(shards);
    let all = proven(code, &encoding, len);
    for subset in subsets(&all, code.data_chunks()).iter().chain([&all]) {
        let rebuilt = code.rebuild(&encoding.root(), len, subset);
        assert_eq!(rebuilt.err(), Some(RebuildError::BadEncoding), "{code:?}, {len} bytes");
    }
}

#[test]
fn any_data_chunks_rebuild_the_bundle() {
    for code in SIZES.map(code_for) {
        let stripe = code.data_chunks() * 1024;
        for len in [0, 1, 63, 4_000, stripe - 1, stripe, stripe + 1, 3 * stripe + 777] {
            assert_rebuilds(code, len);
        }
    }
}

#[test]
fn the_largest_bundle_is_rebuilt() {
    for code in [4, 600].map(code_for) {
        assert_rebuilds(code, 5 << 20);
    }
}

#[test]
fn every_small_network_and_other_shapes_work() {
    let shapes = [Code::new(4, 1), Code::new(10, 9), Code::new(768, 256), Code::new(1024, 342)];
    for code in (1..=40).map(code_for).chain(shapes) {
        assert_rebuilds(code, 20_001);
    }
}

#[test]
fn one_changed_byte_in_any_chunk_is_a_bad_encoding_from_every_subset() {
    for code in SIZES.map(code_for) {
        let len = code.data_chunks() * 1500;
        let honest = code.encode(&bundle(len));
        for spoilt in [0, code.data_chunks() - 1, code.data_chunks(), code.chunks() - 1] {
            let mut shards = honest.shards().to_vec();
            let mut bytes = shards[spoilt].to_vec();
            bytes[1100] ^= 1;
            shards[spoilt] = bytes.into();
            assert_bad(code, shards, len);
        }
    }
}

#[test]
fn a_true_codeword_with_bytes_hidden_in_its_padding_is_a_bad_encoding() {
    for code in SIZES.map(code_for) {
        let mut padded = bundle(code.data_chunks() * 128);
        *padded.last_mut().unwrap() = 1;
        assert_bad(code, code.encode(&padded).shards().to_vec(), padded.len() - 1);
    }
}

#[test]
fn a_leaf_of_the_wrong_length_is_never_proven_and_spoils_the_rest() {
    for code in SIZES.map(code_for) {
        for spoilt in [0, code.chunks() - 1] {
            let mut shards = code.encode(&bundle(9_000)).shards().to_vec();
            shards[spoilt] = [&shards[spoilt][..], &[0, 0]].concat().into();
            let encoding = Encoding::from_shards(shards.clone());
            let refused = code.prove(&encoding.root(), 9_000, encoding.chunk(spoilt));
            assert_eq!(refused, Err(Error::Length));
            assert_bad(code, shards, 9_000);
        }
    }
}

#[test]
fn a_further_leaf_beyond_the_code_is_a_bad_encoding() {
    let code = code_for(7);
    let mut shards = code.encode(&bundle(500)).shards().to_vec();
    shards.push(shards[0].clone());
    assert_bad(code, shards, 500);
}

#[test]
fn repeats_and_chunks_of_another_block_do_not_count() {
    let code = code_for(7);
    let (ours, other) = (code.encode(&bundle(500)), code.encode(&bundle(501)));
    let mut chunks = proven(code, &ours, 500)[4..6].to_vec();
    chunks.push(chunks[0].clone());
    chunks.extend(proven(code, &other, 501));
    assert_eq!(code.rebuild(&ours.root(), 500, &chunks), Err(RebuildError::TooFew));
    assert_eq!(code.rebuild(&ours.root(), 500, &[]), Err(RebuildError::TooFew));
}

#[test]
fn an_altered_chunk_is_not_proven() {
    let code = code_for(151);
    let encoding = code.encode(&bundle(20_000));
    let prove = |alter: fn(&mut Chunk)| {
        let wire = borsh::to_vec(&encoding.chunk(150)).unwrap();
        let mut chunk = borsh::from_slice(&wire).unwrap();
        alter(&mut chunk);
        code.prove(&encoding.root(), 20_000, chunk).map(ProvenChunk::into_inner)
    };
    assert_eq!(prove(|_| {}), Ok(encoding.chunk(150)));
    assert_eq!(prove(|c| c.index = 149), Err(Error::Proof));
    assert_eq!(prove(|c| c.index = 151), Err(Error::Index));
    assert_eq!(prove(|c| c.index += 256), Err(Error::Index));
    assert_eq!(prove(|c| c.data = vec![0; c.data.len()].into()), Err(Error::Proof));
    assert_eq!(prove(|c| c.data.truncate(64)), Err(Error::Length));
    assert_eq!(prove(|c| c.proof[3][0] ^= 1), Err(Error::Proof));
    assert_eq!(prove(|c| c.proof.truncate(7)), Err(Error::Proof));
    assert_eq!(prove(|c| c.proof.resize(1_000, [0; 32])), Err(Error::Proof));
}

#[test]
fn a_run_proves_just_what_its_chunks_prove_one_by_one_and_nothing_that_is_altered() {
    for (size, len) in [(1, 10), (4, 100), (7, 9000), (151, 70_000), (600, 300_000)] {
        let (code, rng) = (code_for(size), &mut ChaCha8Rng::seed_from_u64(1));
        let encoding = code.encode(&bundle(len));
        let (root, all) = (encoding.root(), proven(code, &encoding, len));
        for _ in 0..60 {
            let start = rng.next_u32() as usize % size;
            let indices = start..start + 1 + rng.next_u32() as usize % (size - start);
            let prove = |run: &ChunkRun| code.prove_run(&root, len, indices.clone(), run);
            let run = encoding.run(indices.clone());
            assert_eq!(prove(&run).unwrap(), all[indices.clone()]);

            let mut data = run.data.to_vec();
            data[rng.next_u32() as usize % run.data.len()] ^= 1;
            assert_eq!(prove(&ChunkRun { data: data.into(), ..run.clone() }), Err(Error::Proof));
            let short = ChunkRun { data: run.data.slice(code.chunk_len(len)..), ..run.clone() };
            assert_eq!(prove(&short), Err(Error::Length));
            assert_eq!(prove(&ChunkRun { first: run.first + 1, ..run.clone() }), Err(Error::Index));
            let mut longer = run.clone();
            longer.proof.push([0; 32]);
            assert_eq!(prove(&longer), Err(Error::Proof));
            for nth in 0..run.proof.len() {
                let [mut altered, mut shorter] = [run.clone(), run.clone()];
                altered.proof[nth][0] ^= 1;
                shorter.proof.remove(nth);
                assert!(prove(&altered).is_err() && prove(&shorter).is_err());
            }
        }
        assert_eq!(code.prove_run(&root, len, 0..0, &ChunkRun::default()), Err(Error::Index));
    }
}
