//! A command's exit code says no more than is true.

use crate::{
    devnet::{Devnet, Running, free_port, text, until},
    outrun::outrun,
    web,
};
use lattice_executor::toy;
use lattice_protocol::{ChainInfo, queue};
use serde_json::Value;
use std::{fs::File, thread::sleep, time::Duration};

/// Whoever has seen it can have it obeyed once a block is final, so it must not be called rejected.
pub fn an_upgrade_that_waits_for_a_place_is_not_rejected(net: &Devnet, chain: &str) {
    let upgrade = |from: u64, variant| {
        let module = net.file(&format!("waits-{from}"), &toy::padded(variant, 2000));
        let from = format!("--from={from}");
        net.command(&["chain", "upgrade", chain, &module, "--key", net.key(chain), &from])
    };
    assert!(upgrade(2, 2).status().unwrap().success());
    assert!(upgrade(3, 3).status().unwrap().success());
    assert!(upgrade(4, 4).status().unwrap().success());
    let mut fourth = upgrade(5, 5).spawn().unwrap();
    sleep(Duration::from_secs(2));
    net.json(&["submit", chain, &net.file("waits.bundle", &[0; 8]), "--key", net.key(chain)]);
    assert!(fourth.wait().unwrap().success());
    let module = net.file("waits-1", &toy::padded(1, 2000));
    let past = ["chain", "upgrade", chain, &module, "--key", net.key(chain), "--from=1"];
    net.refuses(&past, "rejected");
}

pub fn a_registration_is_resumed_only_with_the_same_terms(net: &Devnet, _: &str) {
    let (registrar, key) = (text(&net.notice["registrar"]), net.prints(&["keygen", "cut.key"]));
    let module = net.file("cut", &toy::padded(1, 600_000));
    let register = ["chain", "register", "cut", &module, "--producer", &key, "--key", registrar];
    let mut first = net.command(&register).spawn().unwrap();
    until("the chain exists", || {
        net.command(&["chain", "show", "cut"]).output().unwrap().status.success().then_some(())
    });
    first.kill().unwrap();
    first.wait().unwrap();
    for other in [["--first-head", &"22".repeat(32)], ["--burst", "3"]] {
        net.refuses(&[&register[..], &other].concat(), "already");
    }
}

pub fn a_bundle_that_was_not_written_was_not_fetched(net: &Devnet, chain: &str) {
    let Ok(full) = File::options().write(true).open("/dev/full") else { return };
    let bundle = net.file("unwritten.bundle", &[0; 8]);
    let block = net.json(&["submit", chain, &bundle, "--key", net.key(chain)]);
    let fetched = net.command(&["fetch", text(&block["id"])]).stdout(full).output().unwrap();
    assert!(String::from_utf8_lossy(&fetched.stderr).contains("No space"), "{fetched:?}");
    assert_eq!(fetched.status.code(), Some(1));
}

/// Bugs 1280 and 1560. Whatever has come before, every block from the start on gets the limit.
pub fn limits_are_said_to_start_only_where_they_do(net: &Devnet, chain: &str) {
    let limits = ["chain", "limits", chain, "--key", text(&net.notice["registrar"])];
    net.prints(&[&limits[..], &["--interval-ms=1000"]].concat());
    net.prints(&[&limits[..], &["--interval-ms=6000"]].concat());
    let orders = [
        (1000, Some(1)),
        (5000, None),
        (5000, Some(1)),
        (1000, Some(2)),
        (5000, None),
        (6000, Some(1000)),
        (7000, None),
        (5000, Some(1)),
        (4000, Some(1000)),
        (4000, None),
        (3000, None),
        (3000, None),
    ];
    let mut last = None;
    for (bytes, from) in orders {
        let flags =
            [Some(format!("--bundle-bytes={bytes}")), from.map(|it| format!("--from={it}"))];
        let order =
            Vec::from_iter(limits.into_iter().chain(flags.iter().flatten().map(String::as_str)));
        let terms: ChainInfo = serde_json::from_value(net.json(&order)).unwrap();
        for number in from.unwrap_or(1)..1002 {
            // Only an order that names a block shuts the old limit out.
            let mut choices = terms.choices(number).take(if from.is_some() { 2 } else { 1 });
            assert!(choices.all(|it| it.limits.bundle_bytes == bytes), "{order:?}: {terms:?}");
        }
        last = terms.schedule[0].last_number;
    }
    assert_eq!(last, Some(queue(1000)), "it keeps the window of its shortest interval");
}

/// A backer's refusal or silence proves nothing about the block.
pub fn backers_cannot_show_that_a_block_is_not_saved(net: &Devnet, chain: &str) {
    let (bundle, head) = (net.file("unsure.bundle", &[0; 8]), "11".repeat(32));
    let submit = ["submit", chain, &bundle, "--key", net.key(chain), "--head", &head];
    net.refuses(&[&submit[..], &["--backers=0,1"]].concat(), "may be saved");
}

/// A network was founded again at the same addresses, and the client has the old genesis.
pub fn another_networks_validators_are_not_believed(net: &Devnet, chain: &str) {
    let own = std::fs::read(text(&net.notice["genesis"])).unwrap();
    let mut other: serde_json::Value = serde_json::from_slice(&own).unwrap();
    other["params"]["retention_ms"] =
        (other["params"]["retention_ms"].as_u64().unwrap() + 1000).into();
    let other = format!("--genesis={}", net.file("other.json", other.to_string().as_bytes()));
    for command in [&["status", &other][..], &["chain", "show", chain, &other]] {
        until("the command names the cause", || {
            let output = net.command(command).output().unwrap();
            assert_eq!(output.status.code(), Some(1), "{command:?} believed them");
            String::from_utf8_lossy(&output.stderr).contains("another genesis").then_some(())
        });
    }
    let port = free_port();
    let _gateway = net.start_gateway(chain, "foreign-data", port, &[&other]);
    until("the gateway names the cause", || {
        let answer = web::attempt(web::http().get(format!("http://127.0.0.1:{port}/readyz")))?;
        assert_eq!(answer.status, 503);
        String::from_utf8_lossy(&answer.body).contains("another genesis").then_some(())
    });
}

/// On an idle chain no block ever frees a place, and the registrar must learn what holds it up.
pub fn an_order_that_waits_for_blocks_says_why(net: &Devnet, chain: &str) {
    let limits = |bytes: u32, from: u64| {
        let (bytes, from) = (format!("--bundle-bytes={bytes}"), format!("--from={from}"));
        net.command(&["chain", "limits", chain, "--key", net.key(chain), &bytes, &from])
    };
    assert!(limits(900, 2).output().unwrap().status.success());
    assert!(limits(800, 3).output().unwrap().status.success());
    assert!(limits(750, 4).output().unwrap().status.success());
    let log = net.path("held-up.log");
    let _waiting = Running::start(&mut limits(700, 5), &log);
    until("it says why while it waits", || {
        let said = std::fs::read_to_string(&log).unwrap();
        assert!(!said.contains("error"), "{said}");
        said.contains("which final blocks may change").then_some(())
    });
}

/// Bug 243.
pub fn a_block_that_waits_for_its_chains_rate_says_so(net: &Devnet, chain: &str) {
    let slow = ["--interval-ms", "600000", "--burst", "1"];
    net.prints(&[&["chain", "limits", chain, "--key", net.key(chain)], &slow[..]].concat());
    let post = |query| web::post(net.gateway(chain), chain, query, b"a bundle").json();
    assert_eq!(post("wait=final")["stage"], "final");
    let id = text(&post("")["id"]).to_owned();
    for server in [net.gateway(chain), net.validator(0)] {
        until("the status names the rate", || {
            let status = crate::web::http().get(format!("{server}/v1/blocks/{id}")).send().ok()?;
            status.text().ok().filter(|status| status.contains("rate of a block in 600000 ms"))
        });
    }
}

/// Bug 1015. The same rules are scheduled already, but on other terms than the order's.
pub fn an_upgrade_that_lost_its_place_does_not_pass_for_one_like_it(net: &Devnet, chain: &str) {
    let terms = || net.json(&["chain", "show", chain]);
    let producer = text(&terms()["producers"][0]).to_owned();
    let rival = ["chain", "producers", chain, &producer, "--key", net.key(chain)];
    for (variant, earlier, order) in [(1, &[][..], &["--from=1"][..]), (2, &["--from=900"], &[])] {
        let module = net.file("outrun", &toy::padded(variant, 2000));
        let upgrade = ["chain", "upgrade", chain, &module, "--key", net.key(chain)];
        let before = net.json(&[&upgrade, earlier].concat());
        let lost = outrun(net, &[&upgrade, order].concat(), &rival);
        assert_eq!(terms()["schedule"], before["schedule"], "{order:?}");
        assert_eq!(lost.status.code(), Some(1), "{order:?}: {lost:?}");
        assert_ne!(net.json(&[&upgrade, order].concat())["schedule"], before["schedule"]);
        net.prints(&[&upgrade[..], &["--from=1"]].concat());
    }
}

/// Bug 1172. The allowance is cut already, but queued blocks were spared.
pub fn a_cut_that_lost_its_place_does_not_pass_for_one_like_it(net: &Devnet, chain: &str) {
    let terms = || net.json(&["chain", "show", chain]);
    let (producer, key) = (text(&terms()["producers"][0]).to_owned(), net.key(chain));
    let spares_some = || {
        let is_spared = |it: &Value| it["limits"]["bundle_bytes"].as_u64().unwrap() > 9000;
        terms()["schedule"].as_array().unwrap().iter().any(is_spared)
    };
    let cut = ["chain", "limits", chain, "--bundle-bytes=9000", "--key", key];
    let at_once = [&cut[..], &["--from=1"]].concat();
    net.prints(&cut);
    let module = net.file("undercut", &toy::padded(1, 2000));
    net.prints(&["chain", "upgrade", chain, &module, "--key", key]);
    let lost = outrun(net, &at_once, &["chain", "producers", chain, &producer, "--key", key]);
    assert!(spares_some());
    assert_eq!(lost.status.code(), Some(1), "{lost:?}");
    net.prints(&at_once);
    assert!(!spares_some());
}
