//! A small network of real validator processes, and ways to wait for it.

// Each test binary uses its own part of this.
#![allow(dead_code)]

pub mod browser;

use lattice_executor::toy;
use lattice_node::{Config, keyfile};
use lattice_protocol::{Founded, Limits, Params, Registration, Rules, Seed, SigningKey, deal};
use serde_json::Value;
use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream, UdpSocket},
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

/// Only a broken test waits this long, even on a loaded machine.
const TIMEOUT: Duration = Duration::from_secs(180);

pub fn lattice() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
    command.stdin(Stdio::null()).env("LATTICE_NO_TOKEN", "true");
    command
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(began.elapsed() < TIMEOUT, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// The body of the answer, unless there is none.
pub fn get(address: SocketAddr, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).ok()?;
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer).ok()?;
    Some(answer.split_once("\r\n\r\n")?.1.into())
}

/// Below the ports that the system hands out by itself, and those that drills and devnets take.
/// A port stays unused until its validator starts, so its UDP twin is held to keep other tests off
/// it.
pub fn free_address() -> SocketAddr {
    eventually("a port is free", || {
        let address = SocketAddr::from(([127, 0, 0, 1], rand::random_range(2000..7000)));
        std::mem::forget(UdpSocket::bind(address).ok()?);
        TcpListener::bind(address).ok()?.local_addr().ok()
    })
}

/// A process that is asked to stop when the test ends.
pub struct Running(pub Child);

impl Running {
    pub fn terminate(&mut self) -> ExitStatus {
        if self.0.try_wait().unwrap().is_none() {
            Command::new("sh").args(["-c", &format!("kill {}", self.0.id())]).status().unwrap();
        }
        self.0.wait().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.terminate();
    }
}

/// Four founded validators and one registered chain.
pub struct Network {
    pub dir: TempDir,
    pub configs: Vec<Config>,
}

impl Network {
    pub fn found() -> Self {
        let rules = Rules { module: toy::module(0).into(), limits: Limits::default() };
        let producer = SigningKey::new(&Seed([1; 32])).public();
        let chains = vec![Registration::new("toy".parse().unwrap(), producer, rules)];
        Self::found_with(Params::default(), chains).0
    }

    pub fn found_with(params: Params, chains: Vec<Registration>) -> (Self, Founded) {
        let dir = TempDir::new().unwrap();
        let places = [(); 4].map(|()| (free_address(), free_address()));
        let founded = deal(&mut rand::rng(), 4, params, chains, |index| {
            let (listen, api) = places[usize::from(index)];
            (listen.to_string(), format!("http://{api}"))
        });
        let genesis = dir.path().join("genesis.json");
        fs::write(&genesis, founded.genesis.to_json()).unwrap();
        let configure = |(n, (listen, api))| {
            let [keys, data] = ["key", "data"].map(|name| dir.path().join(format!("{n}.{name}")));
            keyfile::write(&keys, &founded.validators[n], None).unwrap();
            lattice_node::found(&data).unwrap();
            let (checkers, threads, peers) = (Some(1), Some(1), Default::default());
            Config {
                genesis: genesis.clone(),
                keys,
                data,
                listen,
                api,
                checkers,
                threads,
                peers,
                tls: None,
                reads_per_second: None,
                untaken_mib: None,
                tape: None,
                compiled: None,
            }
        };
        (Self { configs: places.into_iter().enumerate().map(configure).collect(), dir }, founded)
    }

    /// `lattice SUBCOMMAND --config` for validator `n`.
    pub fn command(&self, subcommand: &str, n: usize) -> Command {
        let path = self.dir.path().join(format!("{n}.toml"));
        self.configs[n].save(&path).unwrap();
        let mut command = lattice();
        command.args([subcommand, "--config"]).arg(path);
        command
    }

    pub fn log(&self, n: usize) -> PathBuf {
        self.dir.path().join(format!("{n}.log"))
    }

    pub fn start(&self, n: usize) -> Running {
        let log = File::create(self.log(n)).unwrap();
        Running(self.command("validator", n).stderr(log).spawn().unwrap())
    }

    /// Starts them all, and waits until they vote.
    pub fn start_all(&self) -> Vec<Running> {
        let running = (0..4).map(|n| self.start(n)).collect();
        (0..4).for_each(|n| self.wait_until_synced(n));
        running
    }

    pub fn status(&self, n: usize) -> Option<Value> {
        serde_json::from_str(&get(self.configs[n].api, "/v1/status")?).ok()
    }

    pub fn wait_until_synced(&self, n: usize) {
        let synced = |status: &Value| status["synced"] == true && status["height"] != 0;
        eventually("it is synced", || self.status(n).filter(synced));
    }
}
