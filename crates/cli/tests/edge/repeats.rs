//! Posts that are repeated when the network is gone.

use crate::{
    common::{Network, Running, eventually, free_address},
    gateway_command, http, wait_ready,
};
use lattice_protocol::BlockId;
use serde_json::Value;

/// Bug 1013.
#[test]
fn in_an_outage_the_repeat_of_a_final_block_is_not_called_untaken() {
    let (network, address) = (Network::found(), free_address());
    let mut command = gateway_command(&network, address, &[]);
    let (validators, first_run) = (network.start_all(), Running(command.spawn().unwrap()));
    wait_ready(address);
    let url = format!(
        "http://{address}/v1/chains/toy/blocks?wait=final&current=true&parent={}",
        BlockId::ZERO
    );
    let post = || http().post(&url).body(vec![0; 9]).send().ok()?.json::<Value>().ok();
    let block = post().unwrap();
    assert_eq!(block["stage"], "final");
    for mut validator in validators {
        validator.0.kill().unwrap();
    }
    let repeat = post().unwrap();
    assert_eq!((&repeat["id"], &repeat["stage"]), (&block["id"], &block["stage"]), "{repeat}");

    drop(first_run);
    let second_run = Running(command.spawn().unwrap());
    let repeat = eventually("the gateway answers", post);
    assert!(repeat["id"] == block["id"] || repeat["status"] == 500, "{repeat}");

    // Without its log, it knows only that the parent has a final child.
    drop(second_run);
    for folder in ["gateway/log", "gateway/queue"] {
        std::fs::remove_dir_all(network.dir.path().join(folder)).unwrap();
    }
    let _third_run = Running(command.spawn().unwrap());
    assert_eq!(eventually("the gateway answers", post)["status"], 500);
}
