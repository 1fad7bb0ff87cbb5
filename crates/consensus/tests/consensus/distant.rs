//! A validator that is several views away from the others, while the relay chain is busy.

use crate::net::{LATENCY_MS, Net, run, share_signature_work};
use lattice_consensus::{Mode, wire::ConsensusMessage};
use lattice_net::Lane;
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

const DISTANT: ValidatorIndex = 0;

/// Wipes a validator whose messages then take `one_way_ms` more, and waits until its fence is lifted.
/// Another validator has an entry for every block, so views are as short as they can be.
async fn rejoin(net: &mut Net, one_way_ms: u64) {
    net.advance(2, 5000).await;
    net.crash(DISTANT);
    net.disks[usize::from(DISTANT)].wipe();
    let (sent, mut flying) = (Arc::new(Mutex::new(Vec::new())), VecDeque::new());
    let taken = sent.clone();
    net.meddle(move |from, to, lane, message| {
        if from != DISTANT && to != DISTANT {
            return Some(message);
        }
        taken.lock().push((from, to, lane, message));
        None
    });
    net.start(DISTANT);
    let began_ms = net.now_ms();
    for step in 0.. {
        let now_ms = net.now_ms();
        if net.modes(DISTANT).contains(&Mode::Fenced) && net.mode(DISTANT) != Mode::Fenced {
            return println!("{one_way_ms} ms away, it took {} ms", now_ms - began_ms);
        }
        assert!(now_ms < began_ms + 20_000, "{one_way_ms} ms away, it is {:?}", net.mode(DISTANT));
        if step % 10 == 0 {
            net.consensus(1).submit(net.nonce(1, step).1);
        }
        flying.extend(sent.lock().drain(..).map(|flight| (now_ms + one_way_ms, flight)));
        while let Some((_, (from, to, lane, message))) = flying.pop_front_if(|it| it.0 <= now_ms) {
            // While it catches up it sends to the leaders of old views, who may lead soon by luck.
            let is_entries = lane == Lane::Log && ConsensusMessage::is_for_leaders(&message);
            if !is_entries || now_ms > began_ms + 6000 {
                net.inject(from, to, lane, message);
            }
        }
        net.sleep(LATENCY_MS).await;
    }
}

#[test]
fn an_entry_lands_although_a_round_trip_takes_four_views() {
    share_signature_work();
    run(19, 179, async |net| rejoin(net, 200).await);
}

/// That is more than the nine turns in which a coming leader reads entries.
#[test]
fn an_entry_lands_although_a_round_trip_takes_ten_views() {
    share_signature_work();
    run(25, 179, async |net| rejoin(net, 500).await);
}
