//! A network that is merely slow must not be sent more than a quick one.

use lattice_net::Lane;
use lattice_protocol::decode;
use lattice_sim::{Setup, Weather, World, simulate};
use lattice_validator::wire::Message;
use parking_lot::Mutex;
use std::sync::Arc;

const VALIDATORS: u16 = 100;

/// Counts the chunks that backers send from now on.
fn count_deliveries(world: &World) -> Arc<Mutex<usize>> {
    let count = Arc::new(Mutex::new(0));
    let tapped = count.clone();
    world.net().tap(move |_, lane, bytes| {
        let is_delivery = matches!(decode(bytes), Ok(Message::ChunkDelivery(_)));
        *tapped.lock() += usize::from(lane == Lane::Bulk && is_delivery);
    });
    count
}

#[test]
fn when_each_message_takes_up_to_a_second_most_holders_are_still_sent_one_chunk() {
    simulate(&Setup::new(71, VALIDATORS), async |world| {
        world.run_heights(1).await;
        let (producer, deliveries) = (world.producers[0].clone(), count_deliveries(world));
        world.net().set_weather(Weather { delay_ms: 1000, ..Weather::FAIR });
        // Its parent is missing, so it is saved and then waits, as on a slow relay chain.
        producer
            .hand_in(&producer.make(producer.make(producer.tip(), None).header.body.tip(), None));
        world.expect("it is saved", 10_000, |world| !world.checker().saved().is_empty()).await;
        world.run_for(5000).await;
        let deliveries = *deliveries.lock();
        assert!((100..=110).contains(&deliveries), "{deliveries} deliveries");
    })
    .unwrap();
}
