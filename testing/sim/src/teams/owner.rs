//! The orders of the chain's owner: upgrades, cuts and changes of keys.

use super::Yard;
use lattice_executor::toy;
use lattice_protocol::{ChainUpdate, Limits, PublicKey, Rules};
use lattice_relay::Chain;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// No cut goes below this.
pub(super) const LEAST_LIMIT: u32 = 1000;

pub(super) async fn give_orders(yard: &Yard, mut rng: ChaCha8Rng) {
    let keys = yard.keys.each_ref().map(|key| key.public());
    let gap_ms = *[3000, 12_000, 100_000].choose(&mut rng).expect("gaps");
    // The second gateway may have a key of its own.
    let mut producers = keys.to_vec();
    producers.dedup();
    order(yard, |chain| set_producers(chain, producers.clone()));
    while yard.goes_on_after(rng.random_range(0..gap_ms)).await {
        if rng.random_ratio(1, 4) {
            let some = rng.random_range(1..=producers.len());
            order(yard, |chain| {
                set_producers(chain, producers.sample(&mut rng, some).copied().collect())
            });
        } else {
            order(yard, |chain| upgrade(yard, chain, &mut rng));
        }
    }
}

fn set_producers(chain: &Chain, producers: Vec<PublicKey>) -> ChainUpdate {
    ChainUpdate::SetProducers { chain: chain.name.clone(), sequence: chain.sequence, producers }
}

/// The module may stay, so that only the limits change.
fn upgrade(yard: &Yard, chain: &Chain, rng: &mut ChaCha8Rng) -> ChainUpdate {
    let (variant, first) = (rng.random_range(0..3), yard.producer.chain.rules.limits);
    let bundle_bytes = *[LEAST_LIMIT, first.bundle_bytes].choose(rng).expect("limits");
    let rules =
        Rules { module: toy::module(variant).into(), limits: Limits { bundle_bytes, ..first } };
    yard.bodies.add_variant(rules.module_hash(), variant);
    let from_number =
        rng.random_ratio(1, 3).then(|| chain.included.number + rng.random_range(1..4));
    ChainUpdate::upgrade(chain.name.clone(), chain.sequence, rules, from_number)
}

/// An order that is refused or lost is not given again.
fn order(yard: &Yard, make: impl FnOnce(&Chain) -> ChainUpdate) {
    let home = std::iter::successors(Some(yard.producer.clone()), |it| it.successor()).last();
    home.expect("it begins with one").chain_update(make);
}
