//! What Prometheus gets from a validator and from a gateway.

use crate::{
    common::{Network, eventually, free_address, get},
    gateway,
};
use lattice_node::doctor::Metrics;
use std::{
    io::{Seek, Write},
    process::{Command, Stdio},
};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn scrape() -> [String; 2] {
    let (network, address) = (Network::found(), free_address());
    let _running = (network.start_all(), gateway(&network, address, &["--archive=archive"]));
    [network.configs[0].api, address].map(|at| eventually("it answers", || get(at, "/metrics")))
}

#[test]
fn both_servers_give_their_release_their_room_and_what_the_alerts_name() {
    let texts = scrape();
    for text in &texts {
        let version = env!("CARGO_PKG_VERSION");
        assert!(text.contains(&format!("lattice_build_info{{version=\"{version}\"}} 1")));
        let bytes = |of| Metrics::parse(text).get(&format!("lattice_disk_{of}_bytes")).unwrap();
        assert!(0.0 < bytes("free") && bytes("free") < bytes("size"));
    }
    assert!(Metrics::parse(&texts[0]).get("lattice_longest_pending_seconds").is_some());
    for file in ["alerts.yml", "grafana.json"] {
        let text = std::fs::read_to_string(format!("{DEPLOY}/{file}")).unwrap();
        let words = text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
        let names = Vec::from_iter(words.filter(|word| word.starts_with("gateway_")));
        let gateway = Metrics::parse(&texts[1]);
        assert!(!names.is_empty() && names.iter().all(|it| gateway.get(it).is_some()), "{names:?}");
    }
}

#[test]
#[ignore = "long"]
fn promtool_passes_the_metrics_and_the_alerts() {
    let promtool = |words: &[&str], input: Stdio| {
        let mut command = Command::new("promtool");
        let status = command.args(words).current_dir(DEPLOY).stdin(input).status();
        assert!(status.expect("promtool is installed").success(), "{words:?}");
    };
    for text in scrape() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(text.as_bytes()).and_then(|()| file.rewind()).unwrap();
        promtool(&["check", "metrics"], file.into());
    }
    promtool(&["check", "rules", "alerts.yml"], Stdio::null());
}
