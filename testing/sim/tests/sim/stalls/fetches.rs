//! Liars who are neighbours hold most of the data chunks of their producers' largest blocks, and
//! serve them as late as they can. Those fetches must not keep a checker from other chains' blocks.

use crate::{
    hoard::Hoard,
    play::{LIMIT_MS, Times, add_chains, add_hostile_chains, load, play, with_liars},
};
use lattice_adversary::Behaviour::{self, Linger, NoShow};
use lattice_erasure::Code;
use lattice_executor::toy;
use lattice_protocol::{Digest, Head, Header, Tip, USUAL_BUNDLE_BYTES};
use lattice_sim::{Producer, Truth, World};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{sync::Arc, time::Duration};

/// A valid block whose id gives data chunks to three quarters of the liars.
fn grind(world: &World, producer: &Producer, parent: Tip) -> Arc<Truth> {
    let thresholds = world.validator_set().thresholds();
    let code = Code::new(thresholds.size(), thresholds.data_chunks());
    let mut bundle = vec![0; USUAL_BUNDLE_BYTES as usize];
    ChaCha8Rng::from_seed(parent.id.0).fill_bytes(&mut bundle);
    toy::set_cost(&mut bundle, 10);
    let attempt = |salt: u64| {
        bundle[8..16].copy_from_slice(&salt.to_le_bytes());
        let chunks = code.encode(&bundle);
        let header = Header {
            chain: producer.chain.name.clone(),
            number: parent.number + 1,
            parent: parent.id,
            parent_head: parent.head,
            head: Head(toy::head(0, parent.head.0, &bundle)),
            rules: producer.chain.terms().hash(),
            bundle_bytes: USUAL_BUNDLE_BYTES,
            chunk_root: Digest(chunks.root()),
            cpu_ms: None,
            parts: Default::default(),
            parent_line: parent.line,
            line: parent.line.then(&bundle),
            mail: None,
        };
        let has_data =
            |&liar: &u16| thresholds.chunk_of(&header.id(), liar) < thresholds.data_chunks();
        let held = thresholds.indices().take(thresholds.faulty()).filter(has_data).count();
        (4 * held >= 3 * thresholds.faulty()).then_some((header, chunks))
    };
    let (header, chunks) = (0..).find_map(attempt).expect("about one id in five will do");
    let (header, cost) = (producer.sign(header), Duration::from_millis(1));
    let truth = Arc::new(Truth { header, bundle: bundle.into(), chunks, flaw: None, cost });
    world.checker().made(truth.clone());
    truth
}

fn assert_large_blocks_hold_up_no_other_chain(behaviours: &[Behaviour]) {
    let mut setup = with_liars(40, behaviours);
    add_chains(&mut setup, 2, load(6000, 1_000_000, 10.0));
    let large = add_hostile_chains(&mut setup, 6, load(6000, USUAL_BUNDLE_BYTES, 1.0));
    let mut hoards: Vec<_> = large.map(|chain| Hoard::new(chain, 16_000)).collect();
    let times = Times { lies_from_s: 0, duration_s: 170 };
    let waits = play(&setup, times, async |world, at_ms| {
        for hoard in &mut hoards {
            if at_ms == 0 {
                hoard.refill(world, |producer, tip| grind(world, producer, tip));
            }
            hoard.hand_in_what_is_due(world);
        }
    });
    waits.assert_under(LIMIT_MS);
}

#[test]
#[ignore = "long"]
fn chunks_that_come_ever_later_hold_up_no_other_chain() {
    assert_large_blocks_hold_up_no_other_chain(&[Linger, NoShow]);
}
