//! When the validators are a multiple of three, as 600 is, the liars alone hold enough chunks to
//! rebuild a block. What they invent must not take an honest validator's memory or disk.

use super::*;
use lattice_erasure::Code;
use lattice_protocol::{
    Attestation, Digest, Header, KeySigned, MAX_BUNDLE_BYTES, Seed, SigningKey,
};
use lattice_sim::{Setup, simulate};
use lattice_validator::{BlockRecord, wire::Query};
use rand::SeedableRng;
use std::collections::BTreeMap;

const VICTIM: u16 = 3;
/// The chain may make a bundle of this size.
const ALLOWED_BYTES: u32 = 1000;

#[derive(Clone, Copy)]
enum Signer {
    Stranger,
    Producer,
}

/// Liars 0 and 1 of six say that they hold blocks which no backer saw, if there is a `signer`. They
/// serve their own chunks of them, and give validator 2 its own. The only chain may make 2,000 bytes every 2 s. Returns by how many bytes the
/// victim's disk grew in the 45 s after that began.
fn growth(bundle_bytes: u32, signer: Option<Signer>) -> u64 {
    let mut grown = 0;
    let setup = Setup { liars: vec![(0, vec![]), (1, vec![])], ..Setup::new(50, 6) };
    simulate(&setup, async |world| {
        world.run_heights(2).await;
        let validator_set = world.validator_set().clone();
        let thresholds = validator_set.thresholds();
        let (code, bundle) =
            (Code::new(6, thresholds.data_chunks()), vec![7; bundle_bytes as usize]);
        let encoding = code.encode(&bundle);
        let stranger =
            SigningKey::new(&Seed::random(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1)));
        let (model, chunk_root) = (orphan(world).header.body.clone(), Digest(encoding.root()));
        let invent = |nth: u64| {
            let parent = lattice_protocol::BlockId(Digest::of("parent", &nth).0);
            let header = Header { parent, bundle_bytes, chunk_root, ..model.clone() };
            match signer {
                Some(Signer::Producer) => (header.id(), world.producers[0].sign(header)),
                _ => (header.id(), KeySigned::new(&validator_set, &stranger, header)),
            }
        };
        let headers: BTreeMap<_, _> = (1000..1100).map(invent).collect();
        // The checker rejects an honest vote for any other block.
        let is_allowed = matches!((bundle_bytes, signer), (ALLOWED_BYTES, Some(Signer::Producer)));
        let may_be_held = if is_allowed { 3 } else { 0 };
        let allowed = Vec::from_iter(headers.values().take(may_be_held).cloned().map(|header| {
            let (chunks, bundle) = (code.encode(&bundle), bundle.clone().into());
            Arc::new(Truth { header, bundle, chunks, flaw: None, cost: Default::default() })
        }));
        allowed.iter().for_each(|truth| world.checker().made(truth.clone()));
        let mut packets = Vec::new();
        let tick = world.handle(2).unwrap().state().tick();
        let mut send_to = |from, to, message: Message| {
            packets.push(Packet { from, to, lane: message.lane(), bytes: encode(&message).into() })
        };
        for (nth, (&block, header)) in headers.iter().filter(|_| signer.is_some()).enumerate() {
            for (liar, later) in
                [0, 1].into_iter().flat_map(|liar| (0..4).map(move |it| (liar, it)))
            {
                let held =
                    Attestation::Held { tick: tick + later, chain: model.chain.clone(), block };
                let vote = held.vote(&validator_set, &world.machines[usize::from(liar)].keys);
                (0..6).for_each(|to| send_to(liar, to, Message::Attest(vec![vote.clone()])));
            }
            // Each chunk must fit a message.
            if nth < 3 && bundle_bytes <= MAX_BUNDLE_BYTES {
                let chunk = encoding.chunk(thresholds.chunk_of(&block, 2));
                let delivery =
                    ChunkDelivery { header: header.clone(), tick, backers: vec![], chunk };
                send_to(0, 2, Message::ChunkDelivery(Box::new(delivery)));
            }
        }
        let send = forge(world, move |from, to, message| match (from, to, message) {
            (VICTIM, 0 | 1, Message::Lookup { nonce, query: Query::Block(block), .. }) => {
                let record = headers
                    .get(&block)
                    .cloned()
                    .map(|header| Box::new(BlockRecord::unruled(header)));
                Forgery::Reply(Message::Found(Found { nonce, record, released: false }))
            }
            (VICTIM, 0 | 1, Message::Want { block, .. }) => {
                let chunk = encoding.chunk(thresholds.chunk_of(&block, to));
                Forgery::Reply(Message::Chunk { block, chunk })
            }
            _ => Forgery::None,
        });
        let before = world.machine(VICTIM).disk.used_bytes();
        packets.into_iter().for_each(|packet| _ = world.net().inject(packet));
        forge_for(world, &send, 45_000, |_| false).await;
        let records = world.handle(VICTIM).unwrap().state().records().end();
        assert_eq!(records, allowed.len() as u64, "only what an honest holder takes gets a record");
        assert!(allowed.iter().all(|truth| world.holds(VICTIM, truth)));
        grown = world.machine(VICTIM).disk.used_bytes().saturating_sub(before);
    })
    .unwrap();
    grown
}

#[test]
#[ignore = "slow"]
fn control_a_disk_hardly_grows_while_liars_invent_nothing() {
    assert!(growth(1_000_000, None) < 500_000);
}

#[test]
#[ignore = "slow"]
fn control_inventions_within_the_chains_limits_reach_the_victims_disk() {
    assert!(growth(ALLOWED_BYTES, Some(Signer::Producer)) < 500_000);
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
    for bundle_bytes in [1_000_000, ALLOWED_BYTES] {
        let grown = growth(bundle_bytes, Some(Signer::Stranger));
        assert!(grown < 500_000, "the disk grew by {grown} bytes");
    }
}

#[test]
#[ignore = "slow"]
fn a_producer_cannot_take_more_room_through_repair_than_its_chain_may() {
    let grown = growth(1_000_000, Some(Signer::Producer));
    assert!(grown < 500_000, "the disk grew by {grown} bytes");
}
