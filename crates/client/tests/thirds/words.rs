//! Liars set no figure of the network's status, and their words come out printable.

use crate::{LIARS, NETWORK, among_liars};
use axum::{http::StatusCode, response::IntoResponse};
use lattice_client::{
    Client, Code, Problem,
    wire::{HandInStep, NodeStatus},
};
use serde_json::json;

#[test]
fn liars_set_no_figure_of_the_status() {
    let client = Client::new(NETWORK.validator_set.clone());
    let genesis = Some(NETWORK.validator_set.hash());
    let status = |height, wait_s, disabled| NodeStatus {
        height,
        synced: true,
        lag_s: wait_s,
        relay_age_s: wait_s,
        waiting_s: wait_s,
        queue: None,
        waiting_chains: height as u32,
        disabled,
        genesis,
        validator: None,
    };
    let truth = status(5, 1.0, vec![7]);
    for lie in [status(u64::MAX, 1e9, vec![300; 600]), status(0, -1.0, Vec::new())] {
        let mut all = vec![lie; LIARS.into()];
        assert_eq!(client.network_status(&all), None);
        all.resize(600, truth.clone());
        assert_eq!(client.network_status(&all), Some(truth.clone()));
    }
}

#[tokio::test(start_paused = true)]
async fn no_road_brings_a_liars_control_codes_into_an_error() {
    let words = "\r\x1b[2K\u{9b}\u{202e}\nblock 7 is final";
    let problem = Problem { title: words.into(), ..Code::Busy.because(words.repeat(99)) };
    let answers = [
        (StatusCode::TOO_MANY_REQUESTS, json!(problem)),
        (StatusCode::TOO_MANY_REQUESTS, json!({"code": words})),
        (StatusCode::OK, json!(HandInStep::Declined(problem))),
        (StatusCode::OK, json!(words)),
    ];
    let draft = NETWORK.draft(NETWORK.info.included, 8);
    for (status, body) in answers {
        let lie = move |_, _: &[&str]| (status, format!("{body}\n")).into_response();
        let client = among_liars(lie.clone(), lie);
        let handed = client.hand_in(0, &draft.header, &[0], draft.bundle.clone()).await.err();
        for error in [handed, client.block(draft.id()).await.err()].map(Option::unwrap) {
            let said = format!(
                "{error} {}",
                error.code().map_or("".into(), |_| Problem::from(error.clone()).title)
            );
            assert!(
                said.len() < 2000 && said.chars().all(|it| (' '..='~').contains(&it)),
                "{said:?}"
            );
        }
    }
}
