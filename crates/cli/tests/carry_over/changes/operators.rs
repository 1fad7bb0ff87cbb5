//! What operators do around a change: they move, turn HTTPS on, watch, and start again.

use super::{
    FIRST, change, free_turns, join, network, plan, start_joins,
    team::{Team, post},
    wait_until_settled,
};
use crate::{common::eventually, site::Site};
use lattice_node::{Config, Identity};
use lattice_protocol::{Change, Endorsement, Location, Signed};
use std::{fs, net::TcpListener, thread::sleep, time::Duration};

const ALL: [&str; 4] = ["0", "1", "2", "3"];
const DAY_MS: u64 = 86_400_000;

fn text(site: &Site, name: &str) -> String {
    fs::read_to_string(site.path(name)).unwrap()
}

fn config(site: &Site, home: &str) -> Config {
    Config::load(&site.path(&format!("{home}/config.toml"))).unwrap()
}

/// Bug 1549.
#[test]
#[ignore = "slow"]
fn moves_do_not_close_an_epoch_whose_planned_urls_lead_nowhere() {
    let site = &Site::new();
    let _first = network(site, DAY_MS);
    let plan = site.run(&plan(2, &ALL, ""));
    let hidden = ALL.map(|name| (name, format!("127.0.0.1:{}", free_turns())));
    let _joins = hidden.each_ref().map(|(name, api)| {
        site.start(
            "hidden",
            &join(&plan, name, 2, &format!("--config {name}/config.toml --api {api}")),
        )
    });
    eventually("the new epoch is ready", || {
        let info = site.json(&format!("http://{}/v1/change", hidden[0].1));
        (info["arrivals"]["is_ready"] == true).then_some(())
    });
    let mut edited = text(site, "0/2/genesis.json");
    for (name, api) in &hidden {
        edited = edited.replace(&format!("127.0.0.1:{}", config(site, name).api.port() + 100), api);
    }
    for (name, api) in &hidden {
        site.write(&format!("{name}/2/edited.json"), &edited);
        let own = text(site, &format!("{name}/2/config.toml"));
        site.write(&format!("{name}/2/move.toml"), own.replace("genesis.json", "edited.json"));
        let listen = config(site, &format!("{name}/2")).listen.port();
        let place = format!("--validator 127.0.0.1:{listen} --api http://{api}");
        site.run(&format!("new move --config {name}/2/move.toml {place}"));
    }
    sleep(Duration::from_secs(15));
    let old = site.json(&format!("{}/v1/change", site.apis("genesis.json")[0]));
    assert!(old["phase"]["adopted"].is_object(), "it has closed: {old}");
}

/// Bug 1549.
#[test]
#[ignore = "slow"]
fn an_old_genesis_finds_the_next_epoch_after_all_of_that_has_moved() {
    let site = &Site::new();
    let first = network(site, DAY_MS);
    let mut second = change(site, 2, &ALL);
    for (name, running) in ALL.into_iter().zip(&mut second) {
        let (path, old) = (format!("{name}/2/config.toml"), config(site, &format!("{name}/2")));
        let api = format!("127.0.0.1:{}", free_turns());
        let place = format!("--validator 127.0.0.1:{} --api http://{api}", old.listen.port());
        site.run(&format!("new move --config {path} {place}"));
        running.terminate();
        site.write(&path, text(site, &path).replace(&old.api.to_string(), &api));
        *running = site.start("moved", &format!("new validator --config {path}"));
        site.json(&format!("http://{api}/v1/chains"));
        sleep(Duration::from_secs(3));
    }
    // What they have learned outlasts a restart.
    drop(first);
    let _first =
        ALL.map(|it| site.start("again", &format!("new validator --config {it}/config.toml")));
    site.apis("genesis.json").iter().for_each(|api| drop(site.json(&format!("{api}/v1/change"))));
    wait_until_settled(site, 2);
    site.run(&format!("new change status {FIRST} --save saved.json"));
    site.apis("saved.json").iter().for_each(|api| drop(site.json(&format!("{api}/v1/chains"))));
    let mut team = Team::new(site);
    team.post_until(|team| team.blocks() == 1);
    site.json(&format!("{}/v1/chains/busy/final/1?wait_ms=25000", team.url));
}

/// Bug 1551.
#[test]
#[ignore = "slow"]
fn a_plan_that_turns_https_on_leaves_the_running_validators_their_ports() {
    let site = &Site::new();
    let _first = network(site, DAY_MS);
    let Config { listen, api, .. } = config(site, "0");
    let place = format!("--validator 127.0.0.1:{} --api https://{api}", listen.port());
    site.write("0.card", site.run(&format!("new keygen --show 0/validator.key {place}")));
    let plan = site.run(&plan(2, &ALL, ""));
    let shown = site.run(&format!("new ceremony show --folder shared --plan {plan}"));
    assert!(shown.contains(&format!("https://127.0.0.1:{}", api.port() + 100)), "{shown}");
}

/// Bug 1700.
#[test]
#[ignore = "slow"]
fn a_watch_goes_on_when_the_validators_change() {
    let site = &Site::new();
    let _first = network(site, DAY_MS);
    site.write("bundle", "a bundle");
    let submit = || site.attempt(&format!("new submit {FIRST} --key team.key busy bundle"));
    std::thread::scope(|scope| {
        let watch =
            scope.spawn(|| site.run(&format!("new watch {FIRST} busy --json --after 0 --count 2")));
        submit().unwrap();
        let _second = change(site, 2, &ALL);
        eventually("the next epoch takes a block", || submit().ok());
        let number = |line| {
            serde_json::from_str::<serde_json::Value>(line).unwrap()["header"]["number"].take()
        };
        let printed = watch.join().unwrap();
        assert_eq!(Vec::from_iter(printed.lines().map(number)), [1, 2]);
    });
}

/// Bugs 1702 and 1703.
#[test]
#[ignore = "slow"]
fn a_join_waits_for_its_port_and_no_file_of_its_key_founds_it_twice() {
    let site = &Site::new();
    let _first = network(site, DAY_MS);
    let plan = site.run(&plan(2, &ALL, ""));
    let mut second = start_joins(site, &plan, 2, &ALL);
    wait_until_settled(site, 2);
    let listen = config(site, "3/2").listen;
    second[3].terminate();
    fs::remove_dir_all(site.path("3/2")).unwrap();
    fs::copy(site.path("3/validator.key"), site.path("3/seed.key")).unwrap();
    let line = join(&plan, "3", 2, "--key 3/seed.key");
    second[3] = site.start("again", &line);
    eventually("it has its home again", || site.path("3/2/config.toml").exists().then_some(()));
    let is_fenced = text(site, "again.log").contains("this key was founded before");

    // As if the last run were slow to die.
    second[3].terminate();
    let held = TcpListener::bind(listen).unwrap();
    second[3] = site.start("once-more", &line);
    sleep(Duration::from_secs(2));
    drop(held);
    let runs = eventually("it runs or ends", || match second[3].0.try_wait().unwrap() {
        Some(_) => Some(false),
        None => text(site, "once-more.log").contains(" is at ").then_some(true),
    });
    assert_eq!((is_fenced, runs), (true, true));
}

/// Bug 1704. Each message is that of a command which was cut short, and comes late.
#[test]
#[ignore = "slow"]
fn no_earlier_message_undoes_a_withdrawal_or_a_move() {
    expect_late_messages_to_be_stale(1);
}

#[test]
#[ignore = "long"]
fn no_earlier_message_undoes_a_move_after_fifty() {
    expect_late_messages_to_be_stale(50);
}

fn expect_late_messages_to_be_stale(moves: u16) {
    let site = &Site::new();
    let _first = network(site, DAY_MS);
    let own = config(site, "0");
    let Identity { validator_set, keys, me } = Identity::load(&own).unwrap();
    let (key, api) = (keys.seed.identity(), format!("http://{}", own.api));
    let code = |late: Change| {
        let url = format!("{api}/v1/change");
        site.json(&url);
        post(&url, serde_json::to_string(&late).unwrap()).map(|it| it.1["code"].clone())
    };
    site.run("new change withdraw --config 0/config.toml");
    let late = Endorsement { validator: me, number: 1, proposal: None, absences: 1 };
    let endorsed = code(Change::Endorsement(Signed::new(&validator_set, &key, late)));

    let address = format!("127.0.0.1:{}", own.listen.port());
    let stay = format!("new move --config 0/config.toml --validator {address} --api {api}");
    for _ in 0..moves {
        site.run(&stay);
    }
    if moves < 50 {
        site.run(&stay);
    } else {
        site.refuses(&stay, "may still take effect");
        site.run(&stay.replace("--validator 127.0.0.1", "--validator localhost"));
    }
    let api = format!("http://127.0.0.1:{}", free_turns());
    let late = Location { validator: me, number: moves + 1, address, api, consent: None };
    let moved = code(Change::Move(Signed::new(&validator_set, &key, late)));
    assert_eq!(
        [endorsed, moved],
        [Some("stale".into()), Some("stale".into())],
        "a late message counts"
    );
}
