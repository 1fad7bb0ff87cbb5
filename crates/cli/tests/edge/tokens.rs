//! Whom a gateway serves.

use crate::{
    common::{Network, Running, free_address},
    gateway, gateway_command, http, wait_ready,
};

#[test]
fn by_default_a_gateway_signs_only_with_the_token_of_its_first_start() {
    let (network, address) = (Network::found(), free_address());
    let _validators = network.start_all();
    let (mut command, mut first) = (gateway_command(&network, address, &[]), None);
    for _ in 0..2 {
        let _gateway = Running(command.env_remove("LATTICE_NO_TOKEN").spawn().unwrap());
        wait_ready(address);
        let blocks = format!("http://{address}/v1/chains/toy/blocks?wait=final");
        let post = || http().post(&blocks).body(vec![0; 9]);
        assert_eq!(post().send().unwrap().status(), 401);
        assert_eq!(http().get(format!("http://{address}/v1/status")).send().unwrap().status(), 401);
        let file = network.dir.path().join("gateway/token");
        let token = first.get_or_insert_with(|| std::fs::read_to_string(file).unwrap());
        assert_eq!(post().bearer_auth(token.trim()).send().unwrap().status(), 200);
    }
}

#[test]
fn no_other_origin_reads_a_gateway_without_a_token() {
    let (network, address) = (Network::found(), free_address());
    let _running = (network.start_all(), gateway(&network, address, &[]));
    wait_ready(address);
    let read = || http().get(format!("http://{address}/v1/status"));
    assert_eq!(read().send().unwrap().status(), 200);
    assert_eq!(read().header("origin", "https://page.example").send().unwrap().status(), 401);
}

/// Bug 1174.
#[test]
fn a_refused_folder_gets_no_token() {
    let network = Network::found();
    let data = network.dir.path().join("gateway");
    std::fs::create_dir_all(&data).unwrap();
    std::fs::write(data.join("owner"), format!("1 {} toy\n", "0".repeat(64))).unwrap();
    assert!(!gateway_command(&network, free_address(), &[]).status().unwrap().success());
    assert_eq!(std::fs::read_dir(data).unwrap().count(), 1);
}

/// Bug 1628.
#[test]
fn a_token_file_that_anybody_can_read_is_refused() {
    for (name, options) in [("token", &["--token-file=token"][..]), ("gateway/token", &[])] {
        let network = Network::found();
        let path = network.dir.path().join(name);
        lattice_files::create(&path, b"secret", lattice_files::PUBLIC).unwrap();
        // The port is taken, so the gateway ends in any case.
        let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let output = gateway_command(&network, taken.local_addr().unwrap(), options)
            .env_remove("LATTICE_NO_TOKEN")
            .stderr(std::process::Stdio::piped())
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("others can use the token"), "{said}");
    }
}
