//! A chain's team, which keeps its gateway's queue full and knows nothing of epochs.

use super::FIRST;
use crate::{
    common::{Running, eventually, free_address},
    site::Site,
};
use serde_json::Value;
use std::{process::Command, sync::Mutex, thread::sleep, time::Duration};

/// Blocks that are posted and not final. The chain's rate is two a second at most.
const AHEAD: u64 = 8;

pub fn post(url: &str, body: String) -> Option<(u16, Value)> {
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let answer = http.post(url).body(body).send().ok()?;
    Some((answer.status().as_u16(), answer.json().ok()?))
}

pub struct Team<'a> {
    site: &'a Site,
    pub url: String,
    gateway: Option<Running>,
    /// As each post was answered. Block N has the bundle "bundle N".
    ids: Vec<String>,
    crashes: u64,
}

impl<'a> Team<'a> {
    pub fn new(site: &'a Site) -> Self {
        let url = format!("http://{}", free_address());
        let mut team = Self { site, url, gateway: None, ids: Vec::new(), crashes: 0 };
        team.start(FIRST, "gateway");
        team
    }

    fn start(&mut self, genesis: &str, data: &str) {
        if let Some(mut old) = self.gateway.take() {
            old.0.kill().unwrap();
        }
        let own = format!("--chain busy --key team.key --listen {}", &self.url["http://".len()..]);
        self.gateway =
            Some(self.site.start("gateway", &format!("new gateway {genesis} {own} --data {data}")));
    }

    pub fn blocks(&self) -> usize {
        self.ids.len()
    }

    pub fn first_id(&self) -> String {
        self.ids[0].clone()
    }

    fn post(&self, number: usize, wait: &str) -> Option<Value> {
        let parent = number.checked_sub(2).map_or("0".repeat(64), |at| self.ids[at].clone());
        let url = format!("{}/v1/chains/busy/blocks?parent={parent}&wait={wait}", self.url);
        let (status, body) = post(&url, format!("bundle {number}"))?;
        let success = if wait == "received" { 202 } else { 200 };
        assert!([success, 429, 500, 503].contains(&status), "block {number}: {body}");
        (status == success).then_some(body)
    }

    pub fn post_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        eventually("the team is done", || {
            let status = self.site.get(&format!("{}/v1/status", self.url));
            let status = status.and_then(|(_, json)| serde_json::from_str::<Value>(&json).ok());
            if status
                .and_then(|it| it["queue"]["blocks"].as_u64())
                .is_some_and(|blocks| blocks < AHEAD)
                && let Some(block) = self.post(self.ids.len() + 1, "received")
            {
                self.ids.push(block["id"].as_str().unwrap().into());
            }
            done(self).then_some(())
        });
    }

    fn is_in(&self, epoch: usize) -> bool {
        self.site.path(&format!("gateway/epoch-{epoch}")).exists()
    }

    /// Whether the gateway has come to `epoch`. It is killed ever later, from when the last one closes.
    pub fn crashes_in(&mut self, epoch: usize) -> bool {
        let chain = format!("{}/v1/chains/busy?hint=true", self.site.apis("genesis.json")[0]);
        while self.site.get(&chain).is_some_and(|(_, body)| body.contains("moved"))
            && !self.is_in(epoch)
        {
            self.start(FIRST, "gateway");
            self.crashes += 1;
            sleep(Duration::from_millis(20 * self.crashes));
        }
        self.is_in(epoch)
    }

    /// Nothing is killed, and a post waits for its block throughout. Gives a copy of the directory from before.
    pub fn post_until_crossed(&mut self, epoch: usize) -> &'static str {
        let pid = self.gateway.as_ref().unwrap().0.id();
        let script = format!("kill -STOP {pid} && cp -r gateway asleep; kill -CONT {pid}");
        Command::new("sh").args(["-c", &script]).current_dir(self.site.path("")).status().unwrap();
        while !self.is_in(epoch) {
            let mut posts = 0;
            self.post_until(|_| (posts += 1, posts > AHEAD).1);
            let waited = self.post(self.ids.len(), "final");
            assert!(waited.iter().all(|block| block["stage"] == "final"), "{waited:?}");
        }
        "asleep"
    }

    /// The blocks, by number and id, for which `check` is true. Reads wait for relay blocks, so several run at once.
    fn count(&self, check: impl Fn(usize, &str) -> bool + Sync) -> usize {
        const THREADS: usize = 6;
        let share = &|first| {
            let blocks = (1..).zip(&self.ids).skip(first).step_by(THREADS);
            blocks.filter(|(number, id)| check(*number, id)).count()
        };
        std::thread::scope(|scope| {
            let all = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || share(first))));
            all.into_iter().map(|it| it.join().unwrap()).sum()
        })
    }

    /// By the id that the team was given, and through `validator` of the last epoch.
    pub fn expect_each_bundle_final_once(&self, validator: &str) {
        let (site, epochs) = (self.site, Mutex::new([0; 3]));
        let twins = self.count(|number, id| {
            let file = format!("proof-{number}.json");
            let status = site.json(&format!("{}/v1/blocks/{id}?wait_ms=25000", self.url));
            assert_eq!((&status["stage"], &status["number"]), (&"final".into(), &number.into()));
            let now = status["id"].as_str().unwrap();
            assert_eq!(status["replaces"].as_str(), (now != id).then_some(id));
            assert_eq!(eventually("a repeat", || self.post(number, "stored"))["id"], now);
            for server in [&self.url, validator] {
                let bundle = site.answer(&format!("{server}/v1/blocks/{now}/bundle"));
                assert_eq!(bundle, (200, format!("bundle {number}")), "{server}");
                let proof = site.json(&format!("{server}/v1/chains/busy/final/{number}"));
                epochs.lock().unwrap()[proof["links"].as_array().map_or(0, Vec::len)] += 1;
                site.write(&file, proof);
                site.run(&format!("new verify {FIRST} --block {now} {file}"));
            }
            // Bug 1017.
            let stage = site.json(&format!("{validator}/v1/blocks/{now}/stage"));
            let stage: lattice_protocol::StageProof = serde_json::from_value(stage).unwrap();
            assert_eq!(stage.ending().unwrap().ruling.block.to_string(), *now);
            let short = site.json(&format!("{validator}/v1/blocks/{now}/proof?since=3"));
            assert!(short["links"].is_null(), "{short}");
            site.write(&file, short);
            site.run(&format!("new verify --genesis 0/3/genesis.json --block {now} {file}"));
            now != id
        });
        let epochs = epochs.into_inner().unwrap();
        let tip = site.json(&format!("{validator}/v1/chains/busy"))["included"]["number"].take();
        assert_eq!(tip, self.ids.len());
        assert!(
            twins > 0 && !epochs.contains(&0),
            "{twins} twins, and proofs by epoch: {epochs:?}"
        );
    }

    /// A gateway whose disk has missed a change finds the ends of its blocks, and signs none again.
    pub fn expect_the_same_from(&mut self, data: &str) {
        self.start("--genesis 0/3/genesis.json", data);
        let last = self.ids.len() as u64;
        eventually("its queue is empty", || {
            let status: Value =
                serde_json::from_str(&self.site.get(&format!("{}/v1/status", self.url))?.1).ok()?;
            (status["queue"]["blocks"] == 0).then_some(())
        });
        assert_eq!(
            self.site.json(&format!("{}/v1/chains/busy", self.url))["included"]["number"],
            last
        );
        self.count(|_, id| {
            let (code, status) = self.site.answer(&format!("{}/v1/blocks/{id}", self.url));
            assert!(
                code == 410 || status.contains(r#""stage":"final""#),
                "it has buried: {status}"
            );
            true
        });

        // Nor does one that has lost its disk take the old ids of stored blocks for losers.
        self.start(FIRST, "empty");
        eventually("it has crossed", || self.site.path("empty/epoch-3").exists().then_some(()));
        let found = self.count(|number, id| {
            let (code, status) = self.site.answer(&format!("{}/v1/blocks/{id}", self.url));
            assert!(code == 410 || status.contains(r#""stage":"final""#), "{status}");
            let is_found = status.contains("replaces") && number < self.ids.len();
            if is_found {
                assert_eq!(
                    eventually("a repeat", || self.post(number + 1, "received"))["stage"],
                    "final"
                );
            }
            is_found
        });
        assert!(found > 0, "no twin was found by its bundle");
        self.gateway = None;
    }
}
