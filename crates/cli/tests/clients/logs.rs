//! An operator follows one block through the logs.

use crate::{
    devnet::{Devnet, text, until},
    liars::Producer,
    web::{attempt, http, post},
};
use lattice_http::wire::SIGNED_HEADER;
use lattice_protocol::{BlockId, Head, Tip, encode};
use std::{fs, path::Path};

/// Every log in `folder` and below.
fn logs(folder: &Path) -> Vec<String> {
    let mut found = Vec::new();
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            found.extend(logs(&path));
        } else if path.to_string_lossy().ends_with("log") {
            found.extend(fs::read_to_string(path));
        }
    }
    found
}

/// What each log says of a block, in order.
pub fn stories(net: &Devnet, id: &str) -> Vec<Vec<String>> {
    let field = format!(" block={id}");
    let message = |line: &str| {
        let (before, _) = line.split_once(&field)?;
        Some(before.split_once("lattice::block: ")?.1.to_string())
    };
    logs(&net.path("")).iter().map(|log| log.lines().filter_map(message).collect()).collect()
}

/// Waits until one log has these lines about the block, in this order.
pub fn one_log_tells(net: &Devnet, id: &str, lines: &[&str]) {
    let tells = |story: &Vec<String>| {
        let mut rest = story.iter();
        lines.iter().all(|line| rest.any(|told| told == line))
    };
    until(&format!("a log says {lines:?}"), || stories(net, id).into_iter().find(tells));
}

pub fn a_block_can_be_followed_by_its_id(net: &Devnet, chain: &str) {
    let block = post(net.gateway(chain), chain, "wait=final", b"followed").json();
    let id = text(&block["id"]);
    one_log_tells(net, id, &["accepted", "handed in", "final"]);
    one_log_tells(net, id, &["handed in", "checked", "backed", "saved"]);
    one_log_tells(net, id, &["chunk", "included", "drawn", "approved", "final"]);

    let start = Tip::start(0, BlockId::ZERO, Head::ZERO);
    let rival = Producer::new(net, chain).draft(start, "too late");
    let request = http().post(format!("{}/v1/hand-in?backers=0", net.validator(0)));
    attempt(request.header(SIGNED_HEADER, hex::encode(encode(&rival.header)))).unwrap();
    let refusal = format!("refused block={} why=", rival.id());
    until("a log has the refusal", || {
        logs(&net.path("")).into_iter().find(|log| log.contains(&refusal))
    });

    // Backers need no second check, and now and then they alone approve a block.
    until("a checker that was no backer is logged", || {
        let block = post(net.gateway(chain), chain, "wait=final", b"checked").json();
        let told = stories(net, text(&block["id"])).concat();
        told.iter().any(|line| line == "check begun").then_some(())
    });
}
