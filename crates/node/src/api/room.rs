//! Room for the polls of every chain that the registrar has granted.
//!
//! A poll that must make room for another is repeated at once, and its gateway takes that for an outage.
//! So a limit that honest chains can fill turns one burst into a storm. Few validators with many chains
//! need more than the usual limits.

use lattice_http::server::{Connection, Limits};

/// With a block under way, a gateway holds two polls for news, three for the quick proof and three for the
/// ruling. The rest is for everybody else.
const WAITS_OF_A_CHAIN: usize = 12;
/// The same, with its hand-ins and the connections that it keeps idle.
const CONNECTIONS_OF_A_CHAIN: usize = 2 * WAITS_OF_A_CHAIN;

pub fn fit((chains, validators): (usize, usize), limits: &Limits, connection: Option<&Connection>) {
    let own_chains = chains / validators;
    limits.waits.widen_to(own_chains * WAITS_OF_A_CHAIN);
    connection.inspect(|it| it.make_room_for(own_chains * CONNECTIONS_OF_A_CHAIN));
}

/// Bug 4045.
#[cfg(test)]
#[tokio::test]
async fn four_validators_hold_the_polls_of_the_most_chains_and_evict_none() {
    use futures::FutureExt;
    let (limits, chains) = (Limits::default(), lattice_relay::MAX_CHAINS);
    let usual = limits.waits.capacity();
    fit((60, 4), &limits, None);
    assert_eq!(limits.waits.capacity(), usual);
    fit((chains, 4), &limits, None);
    let polls = Vec::from_iter((0..8 * chains / 4).map(|_| limits.waits.take(1).unwrap()));
    assert!(polls.iter().all(|it| it.hold(async {}).now_or_never() == Some(Ok(()))));
}
