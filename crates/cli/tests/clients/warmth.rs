//! The library's warm uploads, against real backers.

use crate::{
    devnet::Devnet,
    liars::{Producer, block_on},
};
use futures::FutureExt;
use lattice_client::{Carrier, Client};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::sleep;

/// Nothing is kept warm for a near validator.
const DISTANCE: Duration = Duration::from_millis(30);
const BUNDLE_BYTES: usize = 200_000;

/// It notes the path of each hand-in that a backer agrees to.
fn distant(accepted: Arc<Mutex<Vec<String>>>) -> Carrier {
    let pool = reqwest::Client::builder().no_proxy().build().unwrap();
    Arc::new(move |request| {
        let (pool, accepted) = (pool.clone(), accepted.clone());
        let answer = async move {
            sleep(DISTANCE).await;
            let response = pool.execute(request).await?;
            let path = response.url().path();
            if path.starts_with("/v1/hand-in") && response.status().is_success() {
                accepted.lock().unwrap().push(path.into());
            }
            Ok(response)
        };
        answer.boxed()
    })
}

pub fn blocks_are_saved_over_requests_that_were_begun_ahead(net: &Devnet, chain: &str) {
    let (producer, accepted) = (Producer::new(net, chain), Arc::<Mutex<Vec<_>>>::default());
    let validators = producer.client().validator_set().clone();
    let client = Client::over(validators, || distant(accepted.clone()));
    // Zeros at both ends, which must not be taken for padding.
    let bundle = format!("\0{}\0", "a".repeat(BUNDLE_BYTES));
    let draft = producer.draft(producer.origin, &bundle);
    let (header, name) = (&draft.header, &draft.header.body.chain);
    block_on(async {
        // A validator that is not ready yet would refuse, and then be asked the usual way.
        for index in 0..4 {
            while !producer.client().status(index).await.is_ok_and(|status| status.synced) {}
        }
        while client.prepare(name, BUNDLE_BYTES).await.is_err() {}
        let team = client.certain_chain(name).await.unwrap().backers[..2].to_vec();
        let hand_in = |to| client.hand_in(to, header, &team, draft.bundle.clone());
        let (first, second) = tokio::join!(hand_in(team[0]), hand_in(team[1]));
        for candidate in [first.unwrap(), second.unwrap()] {
            assert!(lattice_client::is_saved(client.validator_set(), draft.id(), &candidate));
        }
    });
    assert_eq!(*accepted.lock().unwrap(), ["/v1/hand-in/ahead"; 2]);
}
