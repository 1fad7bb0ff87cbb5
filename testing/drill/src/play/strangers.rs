//! Sets floods of callers with no key on this host's validators, from the host itself.

use super::{Stage, network::rogue_program};
use crate::{
    machine::free_files,
    plan::ms,
    rogue::{Flood, HELD_OPEN},
    scenario::Strangers,
};
use anyhow::{Result, ensure};
use futures::future::join_all;
use std::{net::Ipv4Addr, time::Duration};
use tokio::process::Command;

/// What a flood's process has open besides its connections.
const OTHER_FILES: usize = 32;

/// Fails unless the floods fit this machine, where a process may open `file_limit` files.
pub fn check_room(strangers: Strangers, validators_here: usize, file_limit: usize) -> Result<()> {
    let each = HELD_OPEN + OTHER_FILES;
    ensure!(each <= file_limit, "a flood needs {each} open files, and the limit is {file_limit}");
    let ports = [strangers.calls_per_s, strangers.polls_per_s].iter().filter(|&&r| r > 0).count();
    // A connection is a file at both of its ends. Half of the machine's files are left for the rest.
    let all = strangers.victims.min(validators_here) * ports * 2 * each;
    let allowed = free_files().map_or(usize::MAX, |free| free / 2);
    ensure!(all <= allowed, "strangers need {all} open files, and the machine can spare {allowed}");
    Ok(())
}

/// Floods the first honest validators, until the scenario's duration is over.
pub async fn harass(stage: &Stage, strangers: Strangers) {
    let net = &stage.net;
    let chain = &net.plan.chains[0].name;
    let poll = format!("GET /v1/chains/{chain}/final/{}?wait_ms=60000 HTTP/1.1\r\n\r\n", u32::MAX);
    stage.clock.until(ms(strangers.from_s).min(net.plan.duration_ms)).await;
    let lasts = Duration::from_millis(net.plan.duration_ms.saturating_sub(stage.clock.now_ms()));
    let mut floods = Vec::new();
    for validator in net.honest().take(strangers.victims) {
        let [mesh, api] = net.layout.sockets(validator);
        floods.push(Flood { port: mesh, per_s: strangers.calls_per_s, words: "".into(), lasts });
        floods.push(Flood { port: api, per_s: strangers.polls_per_s, words: poll.clone(), lasts });
    }
    let mut opened = 0;
    for ending in join_all(floods.into_iter().filter(|flood| flood.per_s > 0).map(play)).await {
        match ending {
            Ok(count) => opened += count,
            Err(error) => net.unplayed(format!("a flood of strangers failed: {error:#}")),
        }
    }
    tracing::info!("strangers opened {opened} connections");
}

/// Returns how many connections it opened.
async fn play(mut flood: Flood) -> Result<u64> {
    if flood.port.ip().is_unspecified() {
        flood.port.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let mut command = Command::new(rogue_program()?);
    command.arg("--flood").arg(serde_json::to_string(&flood)?).kill_on_drop(true);
    let output = command.output().await?;
    let last_words = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}: {}", output.status, last_words.trim());
    Ok(String::from_utf8(output.stdout)?.trim().parse()?)
}
