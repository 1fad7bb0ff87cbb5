//! `docs/upgrading.md`, followed with real processes while a chain makes blocks.

mod backups;
mod earlier;
mod failures;
mod operators;
mod retirement;
mod services;
mod team;
mod turns;

use crate::{
    common::{Running, eventually, free_address},
    site::{ROOT, Site},
};
use lattice_node::keyfile;
use lattice_protocol::{Params, deal};
use serde_json::Value;
use std::{
    fs,
    net::{TcpListener, UdpSocket},
    thread::{self, sleep},
    time::Duration,
};
use team::Team;

const FIRST: &str = "--genesis genesis.json";

/// A port whose two later turns are free as well.
fn free_turns() -> u16 {
    eventually("three ports are free", || {
        let port = free_address().port();
        for later in [port + 100, port + 200] {
            std::mem::forget(UdpSocket::bind(("127.0.0.1", later)).ok()?);
            TcpListener::bind(("127.0.0.1", later)).ok()?;
        }
        Some(port)
    })
}

fn newcomer(site: &Site, name: &str) {
    fs::create_dir(site.path(name)).unwrap();
    let place =
        format!("--validator 127.0.0.1:{} --api http://127.0.0.1:{}", free_turns(), free_turns());
    site.write(&format!("{name}.card"), site.run(&format!("new keygen {name}/seed.key {place}")));
}

/// Four validators in the folders `0` to `3`, with their cards and the chain `busy`.
fn network(site: &Site, retention_ms: u64) -> Vec<Running> {
    network_of(site, (4, retention_ms), |index| {
        site.start(
            &format!("first-{index}"),
            &format!("new validator --config {index}/config.toml"),
        )
    })
}

fn network_of(
    site: &Site,
    (size, retention_ms): (u16, u64),
    run: impl Fn(usize) -> Running,
) -> Vec<Running> {
    let place =
        |_| (format!("127.0.0.1:{}", free_turns()), format!("http://127.0.0.1:{}", free_turns()));
    let params = Params { retention_ms, ..Params::default() };
    let founded = deal(&mut rand::rng(), size, params, Vec::new(), place);
    site.write("genesis.json", founded.genesis.to_json());
    keyfile::write(&site.path("registrar.key"), &founded.registrar, None).unwrap();
    let start = |(index, member): (usize, &lattice_protocol::Member)| {
        let key = format!("{index}/validator.key");
        keyfile::write(&site.path(&key), &founded.validators[index], None).unwrap();
        site.write(&format!("{index}/genesis.json"), founded.genesis.to_json());
        let place = format!("--validator {} --api {}", member.address, member.api);
        site.write(&format!("{index}.card"), site.run(&format!("new keygen --show {key} {place}")));
        site.run(&format!("new init {index}"));
        run(index)
    };
    let running = founded.genesis.validators.iter().enumerate().map(start).collect();
    site.apis("genesis.json").iter().for_each(|api| drop(site.json(&format!("{api}/v1/chains"))));
    fs::copy(format!("{ROOT}/examples/checksum.wat"), site.path("rules.wat")).unwrap();
    let team = site.run("new keygen team.key");
    let terms = format!("--producer {team} --interval-ms 1000 --burst 1 --fuel 10000000");
    site.run(&format!("new chain register {FIRST} --key registrar.key busy rules.wat {terms}"));
    running
}

/// What `lattice change status` says of the first epoch, and of each that has followed it.
fn wait_for_status(site: &Site, what: &str, test: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    eventually(what, || {
        let lines = site.attempt(&format!("new change status {FIRST} --json")).ok()?;
        Some(Vec::from_iter(lines.lines().map(|it| serde_json::from_str(it).unwrap())))
            .filter(|all| test(all))
    })
}

fn wait_until_settled(site: &Site, epoch: usize) -> Vec<Value> {
    wait_for_status(site, "the receipt has come", |all| {
        all.len() == epoch && all[epoch - 2]["phase"]["closed"]["receipt_age_ms"].is_u64()
    })
}

fn join(plan: &str, name: &str, epoch: usize, own: &str) -> String {
    format!("new change join --folder shared --plan {plan} --home {name}/{epoch} {own}")
}

/// The home, in each operator's folder, of its validator of the epoch before this one.
fn last_home(epoch: usize) -> String {
    if epoch == 2 { ".".into() } else { (epoch - 1).to_string() }
}

fn plan(epoch: usize, names: &[&str], options: &str) -> String {
    let (last, cards) = (last_home(epoch), names.join(".card "));
    format!(
        "new ceremony plan --folder shared --follows 0/{last}/genesis.json --trust-leavers \
         {options} {cards}.card"
    )
}

fn start_joins(site: &Site, plan: &str, epoch: usize, names: &[&str]) -> Vec<Running> {
    let start = |name: &&str| {
        let config = format!("{}/config.toml", last_home(epoch));
        let ways = [("--config", &*config), ("--key", "seed.key"), ("--key", "validator.key")];
        let has = |(_, file): &(_, _)| site.path(&format!("{name}/{file}")).exists();
        let (option, file) = ways.into_iter().find(has).unwrap();
        let line = join(plan, name, epoch, &format!("{option} {name}/{file}"));
        site.start(&format!("{name}-in-{epoch}"), &line)
    };
    names.iter().map(start).collect()
}

/// These operators take over as this epoch.
fn change(site: &Site, epoch: usize, names: &[&str]) -> Vec<Running> {
    let mut running = start_joins(site, &site.run(&plan(epoch, names, "")), epoch, names);
    wait_for(site, &last_home(epoch), |status| {
        assert!(
            running.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()),
            "a join has ended"
        );
        status["phase"]["closed"]["receipt_age_ms"].is_u64()
    });
    running
}

fn status_of(site: &Site, home: &str) -> Option<Value> {
    let lines = site.attempt(&format!("new change status --json --genesis 0/{home}/genesis.json"));
    serde_json::from_str(lines.ok()?.lines().next()?).ok()
}

fn wait_for(site: &Site, home: &str, mut test: impl FnMut(&Value) -> bool) {
    eventually("the old epoch has come so far", || status_of(site, home).filter(&mut test));
}

/// Kills it ever later, until it has lived for some seconds. Then lets it run.
fn start_crashing(site: &Site, log: &str, line: &str) -> Running {
    let mut life = Duration::from_millis(5);
    while life < Duration::from_secs(4) {
        let mut running = site.start(log, line);
        sleep(life.mul_f64(rand::random_range(0.8..1.2)));
        running.0.kill().unwrap();
        assert_eq!(running.0.wait().unwrap().code(), None, "{line} has ended by itself");
        life = life.mul_f64(1.3);
    }
    site.start(log, line)
}

fn expect_refusals(site: &Site) {
    let plan = |rest| format!("new ceremony plan --folder shared --follows genesis.json {rest}");
    site.refuses(&plan("0.card 1.card 2.card"), "4 to 1024 validators");
    site.refuses(&plan("0.card 1.card 3b.card 4.card"), "2 of 4 validators would leave");
    site.run(&plan("--trust-leavers 0.card 1.card 3b.card 4.card"));
    site.refuses(&plan("--replace 9=3b.card 0.card 1.card 2.card"), "no validator 9");
    site.refuses(&plan("--replace 3=2.card 0.card 1.card 4.card"), "must have a new key");
    site.refuses(&plan("--pardon 3 0.card 1.card 2.card 4.card"), "0 cards stand for validator 3");
    let strangers = site.run(&plan("0.card 1.card 2.card 4.card"));
    site.refuses(&join(&strangers, "3b", 2, "--key 3b/seed.key"), "not in the plan");
    site.refuses(
        &join(&strangers, "4", 2, "--key 4/seed.key --absent 2"),
        "more than 1 are absent",
    );
    site.refuses(&join(&"0".repeat(64), "4", 2, "--key 4/seed.key"), "no plan");
    let attend = format!("new ceremony attend --folder shared --plan {strangers} --key 4/seed.key");
    site.refuses(&attend, "lattice change join");

    let forged = serde_json::json!({"endorsement": {"signature": "0".repeat(128),
        "body": {"validator": 0, "number": 1, "proposal": null, "absences": 0}}});
    let url = format!("{}/v1/change", site.apis("genesis.json")[1]);
    assert_eq!(team::post(&url, forged.to_string()).unwrap().1["code"], "bad-signature");
    assert!(site.run(&format!("new change status {FIRST}")).contains("no change is proposed"));
}

/// The first epoch has closed. `id` is final there.
fn expect_no_stale_answer(site: &Site, id: &str) {
    let (api, unknown) = (&site.apis("genesis.json")[0], "2".repeat(64));
    let stale =
        ["chains", "chains/busy", "chains/busy/proof", "chains/busy/final/9999", "chains/none"];
    for route in stale.into_iter().chain([&*format!("blocks/{unknown}")]) {
        eventually(route, || {
            let (status, body) = site.get(&format!("{api}/v1/{route}"))?;
            assert_eq!(status, 503, "{route}: {body}");
            body.contains(r#""code":"moved""#).then_some(())
        });
    }
    assert_eq!(site.answer(&format!("{api}/v1/blocks/{unknown}?epoch=1")).0, 404);
    assert_eq!(site.json(&format!("{api}/v1/blocks/{id}"))["stage"], "final");
    site.refuses("new change withdraw --config 0/config.toml", "cannot be undone");
}

#[test]
#[ignore = "slow"]
fn a_fifth_validator_joins_a_lost_key_is_replaced_and_one_leaves_while_a_chain_goes_on() {
    let site = &Site::new();
    let mut running = network(site, Params::default().retention_ms);
    let mut team = Team::new(site);
    team.post_until(|team| team.blocks() == 3);
    running.pop();
    fs::remove_dir_all(site.path("3")).unwrap();
    ["3b", "4"].into_iter().for_each(|name| newcomer(site, name));
    expect_refusals(site);

    let cards = "--replace 3=3b.card 0.card 1.card 2.card 3.card 4.card";
    let plan =
        site.run(&format!("new ceremony plan --folder shared --follows genesis.json {cards}"));
    let shown = site.run(&format!("new ceremony show --folder shared --plan {plan}"));
    assert!(shown.contains("replaces validator 3") && shown.contains(" joins"), "{shown}");
    let names = ["0", "1", "2", "3b", "4"];
    let lines = names.map(|name| match name {
        "3b" | "4" => join(&plan, name, 2, &format!("--key {name}/seed.key")),
        _ => join(&plan, name, 2, &format!("--config {name}/config.toml")),
    });
    let mut second = thread::scope(|scope| {
        let start = |at: usize| start_crashing(site, &format!("second-{}", names[at]), &lines[at]);
        let joins = Vec::from_iter((0..5).map(|at| scope.spawn(move || start(at))));
        team.post_until(|team| team.crashes_in(2));
        Vec::from_iter(joins.into_iter().map(|join| join.join().unwrap()))
    });
    wait_until_settled(site, 2);
    expect_no_stale_answer(site, &team.first_id());
    site.refuses(&join(&plan, "0", 9, "--config 0/2/config.toml"), "and not your validator's");
    site.refuses(&lines[0], "stop it first");

    // A home that is lost whole is founded no second time.
    second[4].terminate();
    site.refuses(&format!("{} --api 127.0.0.1:1", lines[4]), "change it there too");
    fs::remove_dir_all(site.path("4/2")).unwrap();
    second[4] = site.start("second-4", &lines[4]);
    eventually("it is fenced", || {
        fs::read_to_string(site.path("second-4.log"))
            .unwrap()
            .contains("starts fenced")
            .then_some(())
    });

    let plan =
        "new ceremony plan --folder shared --follows 0/2/genesis.json 0.card 1.card 3b.card 4.card";
    let plan = site.run(plan);
    let line = |name| join(&plan, name, 3, &format!("--config {name}/2/config.toml"));
    eventually("it has its home again", || site.path("4/2/config.toml").exists().then_some(()));
    let mut third = names.map(|name| site.start(&format!("third-{name}"), &line(name)));
    let asleep = team.post_until_crossed(3);
    assert!(third[2].0.wait().unwrap().success(), "a leaver only endorses");
    let status = wait_until_settled(site, 3);
    assert!(status.iter().all(|epoch| epoch["may_switch_off"] == false));
    team.expect_each_bundle_final_once(&site.apis("0/3/genesis.json")[0]);
    team.expect_the_same_from(asleep);

    // The first genesis still does for every command.
    site.write("bundle", "by hand");
    site.run(&format!("new chain upgrade {FIRST} --key team.key busy rules.wat --fuel 9000000"));
    site.run(&format!("new submit {FIRST} --key team.key busy bundle --proof proof.json"));
    site.run(&format!("new verify {FIRST} proof.json"));
}

#[test]
#[ignore = "long"]
fn a_change_that_cannot_complete_lapses_and_the_next_adoption_completes_it() {
    let site = &Site::new();
    let running = network(site, 20_000);
    let mut team = Team::new(site);
    newcomer(site, "4");
    site.write("bundle", "the only one");
    let producer = site.run("new keygen --show team.key");
    site.run(&format!(
        "new chain register {FIRST} --key registrar.key idle rules.wat --producer {producer}"
    ));
    site.run(&format!("new submit {FIRST} --key team.key idle bundle"));
    let cards = "0.card 1.card 2.card 3.card 4.card";
    let plan =
        site.run(&format!("new ceremony plan --folder shared --follows genesis.json {cards}"));
    let start =
        |name: &str, own: &str| site.start(&format!("second-{name}"), &join(&plan, name, 2, own));
    let stay = |name| start(name, &format!("--config {name}/config.toml"));
    // The newcomer attends, and then cannot open its port.
    let taken = TcpListener::bind(free_address()).unwrap();
    let mut absent =
        start("4", &format!("--key 4/seed.key --listen {}", taken.local_addr().unwrap()));
    let mut joins = Vec::from(["0", "1", "2", "3"].map(stay));
    assert!(!absent.0.wait().unwrap().success());
    let adopted =
        wait_for_status(site, "it is adopted", |all| all[0]["phase"]["adopted"].is_object());
    eventually("the absence shows", || {
        let status = site.attempt("new change status --genesis 0/2/genesis.json").ok()?;
        let absent = status.lines().find_map(|line| line.strip_prefix("  not ready; absent: "))?;
        (!absent.contains(' ')).then_some(())
    });
    let idle = site.get(&format!("{}/v1/chains/busy", site.apis("0/2/genesis.json")[0]));
    assert!(idle.is_none_or(|(status, _)| status == 503));

    // An update waits for the lapse, and blocks do not.
    team.post_until(|team| team.blocks() == 5);
    site.json(&format!("{}/v1/chains/busy/final/5?wait_ms=20000", site.apis("genesis.json")[0]));
    assert_eq!(
        wait_for_status(site, "it answers", |_| true)[0]["phase"]
            .as_object()
            .unwrap()
            .keys()
            .next()
            .unwrap(),
        "adopted"
    );
    wait_for_status(site, "it has lapsed", |all| all[0]["phase"]["open"].is_object());
    site.run(&format!("new chain upgrade {FIRST} --key team.key busy rules.wat --fuel 9000000"));
    site.run("new change withdraw --config 3/config.toml");
    assert!(site.run(&format!("new change status {FIRST}")).contains("missing: 3"));

    for (at, name) in ["0", "1", "2"].into_iter().enumerate() {
        joins[at].terminate();
        joins[at] = start(name, &format!("--config {name}/config.toml --absent 1"));
    }
    let status = wait_until_settled(site, 2);
    assert_ne!(status[1]["genesis"], adopted[0]["phase"]["adopted"]["successor"]);
    team.post_until(|team| team.blocks() == 7);
    site.json(&format!("{}/v1/chains/busy/final/7?wait_ms=20000", team.url));
    wait_for_status(site, "the old may switch off", |all| all[0]["may_switch_off"] == true);

    // An idle chain's head stays provable without them, also on a new disk, which costs the quorum.
    drop(running);
    joins[0].terminate();
    let config = lattice_node::Config::load(&site.path("0/2/config.toml")).unwrap();
    fs::remove_dir_all(config.data).unwrap();
    joins[0] = site.start("second-0", "new validator --config 0/2/config.toml");
    let proof = eventually("the proof is back", || {
        site.get(&format!("http://{}/v1/chains/idle/final/1", config.api)).filter(|it| it.0 == 200)
    });
    site.write("proof.json", proof.1);
    site.run(&format!("new verify {FIRST} proof.json"));

    // The absent one can still join, and restores it.
    drop(taken);
    let _late = start("4", "--key 4/seed.key");
    assert_eq!(site.json(&format!("http://{}/v1/offences", config.api)), serde_json::json!([]));
}
