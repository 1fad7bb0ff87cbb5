//! Chains' owners who attack with chain updates alone.

use lattice_protocol::ChainUpdate;
use lattice_sim::{Conduct, Setup, simulate};

#[test]
fn owners_who_flood_and_hoard_hold_up_neither_blocks_nor_orders_of_another_chain() {
    let chains = [vec![Conduct::Honest], vec![Conduct::OrderFlood; 40], vec![Conduct::Hoard; 3]];
    simulate(&Setup { chains: chains.concat(), ..Setup::new(31, 4) }, async |world| {
        world.run_heights(1).await;
        let producer = world.producers[0].clone();
        producer.retire();
        world.produce();
        world.run_for(3000).await;
        for sequence in 0..10 {
            let truth = producer.make(producer.tip(), None);
            producer.hand_in(&truth);
            let (name, producers) = (&producer.chain.name, producer.chain.producers.clone());
            let chain_update =
                ChainUpdate::SetProducers { chain: name.clone(), sequence, producers };
            let handle = world.handle(0).unwrap();
            handle.submit_chain_update(producer.sign(chain_update)).unwrap();
            let is_obeyed = || handle.state().chain(name).unwrap().sequence > sequence;
            world
                .expect("both are final", 3000, |w| w.checker().is_final(truth.id()) && is_obeyed())
                .await;
            world.run_for(4000).await;
        }
        let (handle, owners) = (world.handle(0).unwrap(), world.producers.clone());
        let of = |index: usize| handle.state().chain(&owners[index].chain.name).unwrap().clone();
        world.require((1..=40).all(|index| of(index).sequence > 1), "every flooder had its turns");
        // A hoarder needs four turns, and a relay block has one for one of 43 owners.
        let is_full = |index| of(index).module_bytes() == u64::from(of(index).module_quota);
        world.expect("each hoarder holds its quota", 60_000, |_| (41..=43).all(is_full)).await;
        let flooded = of(1).sequence;
        world.expect("all had two more turns", 90_000, |_| of(1).sequence > flooded + 1).await;
        world.require((41..=43).all(is_full), "no hoarder got more");
        world.producers.iter().for_each(|producer| producer.retire());
    })
    .unwrap();
}
