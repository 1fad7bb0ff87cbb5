//! Bug 1320: backers who take every block must not be given one for which the others have no room.

use crate::network::{Network, Request};
use axum::{body::to_bytes, response::IntoResponse};
use lattice_client::{Code, wire::HandInStep};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// The parent is saved at once, and never final. All but three backers are busy until 20 s.
#[tokio::test(start_paused = true)]
async fn lax_backers_get_no_block_behind_a_slow_one_until_the_others_have_room() {
    let mut network = Network::new(31, "validators");
    network.info.interval_ms = 6000;
    let parent = network.draft(network.info.included, 1);
    let child = network.draft(parent.tip(), 2);
    let saved = HandInStep::Saved(Box::new(network.net.candidate(parent.header.body.clone())));
    let (start, taken_s) = (Instant::now(), Arc::new(Mutex::new(None)));
    let shared = (taken_s.clone(), serde_json::to_string(&saved).unwrap() + "\n");
    let client = network.client(move |request: Request| {
        let (taken_s, saved) = shared.clone();
        async move {
            if request.path() != ["hand-in"] || request.to >= 3 && start.elapsed().as_secs() < 20 {
                return Code::Busy.because("later").into_response();
            }
            if !request.is_ask && to_bytes(request.body, 99).await.unwrap().len() == 2 {
                taken_s.lock().get_or_insert(start.elapsed().as_secs());
            }
            saved.into_response()
        }
    });
    let later = async {
        sleep(Duration::from_secs(6)).await;
        client.deliver(&child, |_| ()).await
    };
    let both = futures::future::join(client.deliver(&parent, |_| ()), later);
    timeout(Duration::from_secs(25), both).await.unwrap_err();
    assert_eq!(*taken_s.lock(), Some(20));
}
