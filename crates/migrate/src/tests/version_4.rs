//! What dbfcd1be's programs have stored and handed over is read as they meant it.

use super::{Stopped, arrived, folders::busy};
use crate::{move_gateway, replay};
use lattice_protocol::{Arrival, ValidatorSet, decode, queue};
use lattice_relay::State;
use serde_json::{Value, json};

fn golden(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/../../golden/release-4/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn a_snapshot_with_pending_blocks_has_its_root_and_is_no_snapshot_of_today() {
    let stopped = Stopped::of_version(4);
    let (header, bytes) = stopped.evidence().snapshot.unwrap();
    let (_, bytes) = replay::split(&bytes).unwrap();
    let state = State::read_in(&stopped.old, bytes).unwrap();
    assert!(state.pending_count() > 0 && decode::<State>(bytes).is_err());
    assert!(state.root_in(&stopped.old) == header.state && state.root() != header.state);
}

#[test]
fn the_successor_has_version_5_and_takes_one_queue_of_old_envelopes() {
    let stopped = Stopped::of_version(4);
    let (new, _) = stopped.closed(&stopped.successor());
    let state = arrived(&new);
    let chain = state.chain(&busy()).unwrap();
    let last = chain.finalized.number + queue(chain.interval_ms);
    assert_eq!(new.genesis().version, 5);
    assert!(chain.may_be_old(last) && !chain.may_be_old(last + 1));

    let refusal = move_gateway((&stopped.root.join("gateway"), &stopped.root.join("moved")), &new);
    assert!(refusal.err().unwrap().to_string().contains("needs no migration"));
}

#[test]
fn chains_arrive_from_its_handover_with_the_terms_that_it_showed() {
    let next = ValidatorSet::from_json(&golden("next.genesis.json")).unwrap();
    let arrival = decode::<Option<Arrival>>(&golden("handover")).unwrap().unwrap();
    let mut state = State::genesis(&next).unwrap();
    state.settle_by(&next, &arrival);
    assert!(state.is_settled());
    let shown: Vec<Value> = serde_json::from_slice(&golden("chains.json")).unwrap();
    assert_eq!(shown.len(), 6);
    for then in shown {
        let now =
            json!(state.chain(&then["name"].as_str().unwrap().parse().unwrap()).unwrap().info());
        for kept in
            ["final", "schedule", "allowance", "suspended", "sequence", "registrar_sequence"]
        {
            assert_eq!(now[kept], then[kept], "{kept} of {}", then["name"]);
        }
    }
}
