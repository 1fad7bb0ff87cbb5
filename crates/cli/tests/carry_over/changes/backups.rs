//! A gateway's queue through changes of the validators that its folder has not seen.

use super::{change, network, newcomer, status_of, team::post};
use crate::{
    common::{Running, eventually, free_address},
    site::Site,
};
use std::{fs, net::SocketAddr, path::PathBuf, process::Command};

struct Shop<'a> {
    site: &'a Site,
    at: SocketAddr,
    /// The blocks that got 200.
    ids: Vec<String>,
}

impl<'a> Shop<'a> {
    fn new(site: &'a Site) -> Self {
        newcomer(site, "4");
        Self { site, at: free_address(), ids: Vec::new() }
    }

    fn start(&self, genesis: &str) -> Running {
        let rest = "--chain busy --key team.key --data gateway --archive archive";
        let line = format!("new gateway --genesis {genesis} --listen {} {rest}", self.at);
        self.site.start("gateway", &line)
    }

    /// Starts the gateway, and stops it as soon as it has taken so many more blocks.
    fn queue(&mut self, genesis: &str, count: usize) {
        let mut gateway = self.start(genesis);
        for _ in 0..count {
            let parent = self.ids.last().cloned().unwrap_or("0".repeat(64));
            let url =
                format!("http://{}/v1/chains/busy/blocks?parent={parent}&wait=received", self.at);
            let attempt = || post(&url, format!("payment {}", self.ids.len()));
            let decided = || attempt().filter(|it| ![429, 500, 503].contains(&it.0));
            let (code, status) = eventually("the post is decided", decided);
            assert_eq!(code, 202, "{status}");
            self.ids.push(status["id"].as_str().unwrap().into());
        }
        gateway.terminate();
    }

    fn copy(&self, from: &str, to: &str) {
        let paths = [self.site.path(from).join("."), self.site.path(to)];
        assert!(Command::new("cp").arg("-r").args(paths).status().unwrap().success());
    }

    /// A block may become final under another id, and the shop goes on with the one in the answer.
    fn expect_all_final(&mut self, genesis: &str) {
        let mut gateway = self.start(genesis);
        for (index, id) in self.ids.iter_mut().enumerate() {
            let url = format!("http://{}/v1/blocks/{id}", self.at);
            let status = eventually("the block is final", || {
                let status: serde_json::Value =
                    serde_json::from_str(&self.site.get(&url)?.1).ok()?;
                (status["stage"] == "final").then_some(status)
            });
            assert_eq!(status["number"], index + 1);
            assert_eq!(
                self.site.answer(&format!("{url}/bundle")),
                (200, format!("payment {index}"))
            );
            assert!(status["id"] == **id || status["replaces"] == **id, "{status}");
            *id = status["id"].as_str().unwrap().into();
        }
        gateway.terminate();
    }
}

/// Five validators take over as this epoch.
fn change_to(site: &Site, epoch: usize) -> Vec<Running> {
    change(site, epoch, &["0", "1", "2", "3", "4"])
}

const SECOND: &str = "0/2/genesis.json";

/// Bug 1001.
#[test]
#[ignore = "slow"]
fn no_backup_that_is_copied_over_a_gateways_folder_hides_a_queued_block() {
    let site = &Site::new();
    let (_first, mut shop) = (network(site, 86_400_000), Shop::new(site));
    let wipe = || fs::remove_dir_all(site.path("gateway")).unwrap();
    shop.queue("genesis.json", 22);
    shop.copy("gateway", "early");
    let _second = change_to(site, 2);

    // The only copies are in the backup, and the new disk has crossed without them.
    wipe();
    let mut empty = shop.start("genesis.json");
    eventually("it has crossed", || site.path("gateway/epoch-2").exists().then_some(()));
    empty.terminate();
    shop.copy("early", "gateway");
    shop.expect_all_final(SECOND);
    shop.copy("gateway", "late");

    // The only copies are on the new disk.
    for backup in ["late", "early"] {
        wipe();
        shop.queue(SECOND, 16);
        shop.copy(backup, "gateway");
        shop.expect_all_final(SECOND);
    }
}

/// A minute after they may, they retire by themselves, and nobody is left to ask (bug 2140).
fn switch_off_when_allowed(site: &Site, home: &str, mut validators: Vec<Running>) {
    let is_mark = |path: &PathBuf| path.to_string_lossy().contains("/retired.");
    let has_retired = |(name, validator): (usize, &mut Running)| {
        validator.0.try_wait().unwrap().is_some_and(|end| end.success())
            && site.tree(&format!("{name}/{}", home.replace('.', "data"))).keys().any(is_mark)
    };
    eventually("the old epoch may switch off", || {
        (validators.iter_mut().enumerate().all(has_retired)
            || status_of(site, home)?["may_switch_off"] == true)
            .then_some(())
    });
}

/// Bug 1006.
#[test]
#[ignore = "slow"]
fn a_gateway_that_slept_through_four_changes_finishes_its_queue() {
    let site = &Site::new();
    let (first, mut shop) = (network(site, 10_000), Shop::new(site));
    shop.queue("genesis.json", 20);
    let mut epochs = std::collections::VecDeque::from([(".".to_owned(), first)]);
    for epoch in 2..=5 {
        if epochs.len() == 3 {
            let (home, validators) = epochs.pop_front().unwrap();
            switch_off_when_allowed(site, &home, validators);
        }
        epochs.push_back((epoch.to_string(), change_to(site, epoch)));
    }
    shop.expect_all_final("0/5/genesis.json");
}
