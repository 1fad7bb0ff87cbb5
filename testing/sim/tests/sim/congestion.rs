//! A network that is merely slow must not be sent more than a quick one.

use lattice_net::Lane;
use lattice_protocol::decode;
use lattice_sim::{Setup, Weather, simulate};
use lattice_validator::wire::Message;
use parking_lot::Mutex;
use std::sync::Arc;

const VALIDATORS: u16 = 100;

/// How many chunks are sent for one block, when each message takes up to a second. An impatient
/// producer turns to `late` more backers after 1.5 s.
fn deliveries(late: usize) -> usize {
    let count = Arc::new(Mutex::new(0));
    let tapped = count.clone();
    simulate(&Setup::new(71, VALIDATORS), async |world| {
        world.run_heights(1).await;
        world.net().tap(move |_, lane, bytes| {
            let is_delivery = matches!(decode(bytes), Ok(Message::ChunkDelivery(_)));
            *tapped.lock() += usize::from(lane == Lane::Bulk && is_delivery);
        });
        world.net().set_weather(Weather { delay_ms: 1000, ..Weather::FAIR });
        // Its parent is missing, so it is saved and then waits, as on a slow relay chain.
        let producer = world.producers[0].clone();
        let truth = producer.make(producer.make(producer.tip(), None).header.body.tip(), None);
        let state = world.handle(0).unwrap().state();
        let group = state.backers(world.validator_set(), &truth.header.body.chain);
        producer.hand_in_to(&truth, group[..3].to_vec());
        world.run_for(1500).await;
        producer.hand_in_to(&truth, group[..3 + late].to_vec());
        world.expect("it is saved", 10_000, |world| !world.checker().saved().is_empty()).await;
        world.run_for(10_000).await;
    })
    .unwrap();
    *count.lock()
}

#[test]
fn on_a_slow_network_most_holders_are_still_sent_one_chunk() {
    let deliveries = deliveries(0);
    assert!((100..=110).contains(&deliveries), "{deliveries} deliveries");
}

/// Each sends a fifth of the holders their chunks, to learn the pace.
#[test]
fn backers_that_join_late_do_not_distribute_the_block_again() {
    let deliveries = deliveries(4);
    assert!((100..=190).contains(&deliveries), "{deliveries} deliveries");
}
