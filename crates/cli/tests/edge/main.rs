//! Real validators and gateways among what the internet puts around them.

mod archives;
mod balancer;
#[path = "../common/mod.rs"]
mod common;
mod event_source;
mod https;
mod metrics;
mod public_reads;
mod repeats;
mod tokens;
mod unread_log;

use common::{Network, Running, lattice};
use lattice_node::keyfile;
use lattice_protocol::Seed;
use reqwest::blocking::Client;
use std::{fs::File, net::SocketAddr};

fn http() -> Client {
    Client::builder().no_proxy().timeout(std::time::Duration::from_secs(120)).build().unwrap()
}

/// Starts a gateway of the network's chain.
fn gateway(network: &Network, address: SocketAddr, options: &[&str]) -> Running {
    Running(gateway_command(network, address, options).spawn().unwrap())
}

fn gateway_command(
    network: &Network,
    address: SocketAddr,
    options: &[&str],
) -> std::process::Command {
    let folder = network.dir.path();
    keyfile::write(&folder.join("toy.key"), &Seed([1; 32]), None).unwrap();
    let mut command = lattice();
    command.args(["gateway", "--genesis=genesis.json", "--chain=toy", "--key=toy.key"]);
    command.args(["--data=gateway", &format!("--listen={address}")]).args(options);
    command.env("LATTICE_CA_FILE", "authority.pem");
    let log = File::create(folder.join("gateway.log")).unwrap();
    command.current_dir(folder).stderr(log);
    command
}

fn wait_ready(address: SocketAddr) {
    common::eventually("the gateway is ready", || {
        http().get(format!("http://{address}/readyz")).send().ok()?.error_for_status().ok()
    });
}
