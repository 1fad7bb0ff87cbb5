//! When the validators are a multiple of three, as 600 is, the liars alone hold enough chunks to
//! rebuild a block. What they invent must not take an honest validator's memory or disk.

use super::*;
use lattice_erasure::Code;
use lattice_protocol::{Digest, Header, KeySigned, MAX_BUNDLE_BYTES, Seed, SigningKey};
use lattice_sim::{Setup, simulate};
use lattice_validator::{
    BlockRecord,
    wire::{Found, Query},
};
use rand::SeedableRng;
use std::collections::BTreeMap;

const VICTIM: u16 = 3;

#[derive(Clone, Copy)]
enum Signer {
    Stranger,
    Producer,
}

/// Liars 0 and 1 of six list blocks that no backer saw, if there is a `signer`, and serve their own
/// chunks of them. The only chain may make 2,000 bytes every 2 s. Returns by how many bytes the
/// victim's disk grew in the 15 s after it asked a liar for its inventory.
fn growth(bundle_bytes: u32, signer: Option<Signer>) -> u64 {
    let mut grown = 0;
    let setup = Setup { liars: vec![(0, vec![]), (1, vec![])], ..Setup::new(50, 6) };
    simulate(&setup, async |world| {
        world.run_heights(2).await;
        let validator_set = world.validator_set().clone();
        let thresholds = validator_set.thresholds();
        let encoding =
            Code::new(6, thresholds.data_chunks()).encode(&vec![7; bundle_bytes as usize]);
        let stranger =
            SigningKey::new(&Seed::random(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1)));
        let (model, chunk_root) = (orphan(world).header.body.clone(), Digest(encoding.root()));
        let invent = |number| {
            let header = Header { number, bundle_bytes, chunk_root, ..model.clone() };
            match signer {
                Some(Signer::Producer) => (header.id(), world.producers[0].sign(header)),
                _ => (header.id(), KeySigned::new(&validator_set, &stranger, header)),
            }
        };
        let headers: BTreeMap<_, _> = (1000..1100).map(invent).collect();
        let asked = Arc::new(Mutex::new(false));
        let was_asked = asked.clone();
        let send = forge(world, move |from, to, message| match (from, to, message) {
            (VICTIM, 0 | 1, Message::AskInventory { before }) => {
                *was_asked.lock() = true;
                let blocks = headers.keys().copied().filter(|_| signer.is_some()).collect();
                Forgery::Reply(Message::Inventory {
                    before,
                    blocks,
                    next: None,
                    length: 0,
                    savings: Vec::new(),
                })
            }
            (VICTIM, 0 | 1, Message::Lookup { nonce, query: Query::Block(block), .. }) => {
                let record = headers
                    .get(&block)
                    .cloned()
                    .map(|header| Box::new(BlockRecord { header, proof: None, timeline: None }));
                Forgery::Reply(Message::Found(Found { nonce, record, released: false }))
            }
            (VICTIM, 0 | 1, Message::Want { block, .. }) => {
                let chunk = encoding.chunk(thresholds.chunk_of(&block, to));
                Forgery::Reply(Message::Chunk { block, chunk })
            }
            // Otherwise the other honest validators would copy them from the victim, and this test
            // would need their memory too.
            (_, VICTIM, Message::AskInventory { .. }) => Forgery::Loss,
            _ => Forgery::None,
        });
        // Nothing happens to the victim. Its ordinary spot checks come to a liar sooner or later.
        forge_for(world, &send, 900_000, |_| *asked.lock()).await;
        world.require(*asked.lock(), "a spot check asks a liar");
        let before = world.machine(VICTIM).disk.used_bytes();
        forge_for(world, &send, 15_000, |_| false).await;
        grown = world.machine(VICTIM).disk.used_bytes().saturating_sub(before);
    })
    .unwrap();
    grown
}

#[test]
#[ignore = "slow"]
fn control_a_disk_hardly_grows_while_liars_list_nothing() {
    assert!(growth(1_000_000, None) < 500_000);
}

#[test]
#[ignore = "slow"]
fn a_bundle_beyond_the_networks_limit_is_never_rebuilt() {
    // Each chunk fills a message. At 600 validators that makes a bundle of 1.2 GB.
    let bundle_bytes = 12_000_000;
    assert!(bundle_bytes > MAX_BUNDLE_BYTES);
    let grown = growth(bundle_bytes, Some(Signer::Producer));
    assert!(grown < 500_000, "the disk grew by {grown} bytes");
}

#[test]
#[ignore = "slow"]
fn blocks_that_no_producer_signed_take_no_room_on_disk() {
    let grown = growth(1_000_000, Some(Signer::Stranger));
    assert!(grown < 500_000, "the disk grew by {grown} bytes");
}

#[test]
#[ignore = "slow"]
fn a_producer_cannot_take_more_room_through_repair_than_its_chain_may() {
    let grown = growth(1_000_000, Some(Signer::Producer));
    assert!(grown < 500_000, "the disk grew by {grown} bytes");
}
