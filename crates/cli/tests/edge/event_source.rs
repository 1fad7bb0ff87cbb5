//! Bug 317. An EventSource calls again only after 200 and its own content type.

use crate::{
    common::{Network, eventually, free_address, get},
    gateway, http,
};

#[test]
fn a_server_without_a_quorum_tells_an_event_source_to_call_again() {
    let (network, address) = (Network::found(), free_address());
    let _alone = (network.start(0), gateway(&network, address, &[]));
    for server in [network.configs[0].api, address] {
        eventually("it listens", || get(server, "/healthz"));
        let events = || http().get(format!("http://{server}/v1/chains/toy/events"));
        assert_eq!(events().send().unwrap().status(), 503);

        let answer = events().header("accept", "text/event-stream").send().unwrap();
        assert_eq!(answer.status(), 200);
        assert_eq!(answer.headers()["content-type"], "text/event-stream");
        let text = answer.text().unwrap();
        assert!(text.starts_with("retry: ") && text.contains("\"status\":503"), "{text}");
        assert_eq!(events().header("last-event-id", "1").send().unwrap().status(), 200);

        let wrong = events().header("accept", "text/event-stream").header("last-event-id", "x");
        assert_eq!(wrong.send().unwrap().status(), 400);
    }
}

#[test]
fn an_event_source_has_a_place_to_resume_from_before_its_first_block() {
    use std::io::{BufRead, BufReader};
    let network = Network::found();
    let _running = network.start_all();
    let url = format!("http://{}/v1/chains/toy/events?hint=true", network.configs[0].api);
    let answer = http().get(url).header("accept", "text/event-stream").send().unwrap();
    assert_eq!(BufReader::new(answer).lines().next().unwrap().unwrap(), "id: 0");
}
