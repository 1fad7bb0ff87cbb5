//! Work that others pace may take its own threads for ever, and the validator still votes.
//!
//! A flood would only make the same thing likely. Here a seam stops the thread outright.

mod common;

use bytes::Bytes;
use common::{Network, Running, eventually};
use lattice_net::{Lane, Links, To, sockets::Transport};
use lattice_node::{Config, Parts, Seams};
use lattice_protocol::{BlockId, ValidatorIndex, encode};
use lattice_validator::wire::{Message, Query};
use std::{
    env, fs,
    net::{SocketAddr, TcpStream},
    process::{Command, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

const STUCK: &str = "this thread is taken";

fn take_this_thread() -> ! {
    eprintln!("{STUCK}");
    loop {
        thread::park();
    }
}

/// The test runs itself a second time as validator 0, without whose votes there is no quorum.
fn it_votes_on<S: Seams + 'static>(test: &str, seams: impl FnOnce(&Config) -> S) {
    if let Some(config) = env::var_os("STUCK_VALIDATOR") {
        let config = Config::load(config.as_ref()).unwrap();
        let seams = Box::new(seams(&config));
        return lattice_node::run(config, seams).unwrap();
    }
    let network = Network::found();
    let config = network.dir.path().join("stuck.toml");
    network.configs[0].save(&config).unwrap();
    let mut command = Command::new(env::current_exe().unwrap());
    command
        .args([test, "--exact", "--nocapture"])
        .env("STUCK_VALIDATOR", config)
        .stdout(Stdio::null());
    let log = fs::File::create(network.log(0)).unwrap();
    let _stuck = Running(command.stderr(log).spawn().unwrap());
    let _others = [1, 2].map(|n| network.start(n));
    eventually("the thread is taken", || {
        let _ = TcpStream::connect(network.configs[0].api);
        fs::read_to_string(network.log(0)).unwrap().contains(STUCK).then_some(())
    });
    let height = || network.status(1)?["height"].as_u64();
    let before = eventually("another answers", height);
    eventually("the relay chain grows", || height().filter(|&height| height > before + 5));
}

struct StuckApi(SocketAddr);

impl Seams for StuckApi {
    fn transport(&mut self) -> Transport {
        let api = self.0;
        Arc::new(move |stream| {
            if stream.local_addr().is_ok_and(|address| address == api) {
                take_this_thread();
            }
            Box::new(stream)
        })
    }
}

#[test]
fn the_api_shares_no_thread_with_the_votes() {
    it_votes_on("the_api_shares_no_thread_with_the_votes", |config| StuckApi(config.api));
}

/// Only the event loop sends on [`Lane::Duty`].
struct StuckDuties(Arc<dyn Links>);

impl Links for StuckDuties {
    fn send(&self, to: To, lane: Lane, message: Bytes) {
        if lane == Lane::Duty {
            take_this_thread();
        }
        self.0.send(to, lane, message);
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        self.0.connected(peer)
    }
}

struct StuckLoop;

impl Seams for StuckLoop {
    fn network(&mut self, _: &Parts, mut network: lattice_net::Network) -> lattice_net::Network {
        let lookup = Message::Lookup { nonce: 0, query: Query::Block(BlockId([0; 32])) };
        let (peer, inbox) = tokio::sync::mpsc::channel(1);
        thread::spawn(move || {
            while peer.blocking_send((1, encode(&lookup).into())).is_ok() {
                thread::sleep(Duration::from_millis(100));
            }
        });
        network.inboxes[Lane::Duty as usize] = inbox;
        network.links = Arc::new(StuckDuties(network.links));
        network
    }
}

#[test]
fn the_event_loop_shares_no_thread_with_the_votes() {
    it_votes_on("the_event_loop_shares_no_thread_with_the_votes", |_| StuckLoop);
}
