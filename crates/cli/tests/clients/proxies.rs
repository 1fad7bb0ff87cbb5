//! The main job, with a real reverse proxy in front of every validator's API (bug 247).
//!
//! These need `nginx`, `haproxy`, `caddy` and `traefik` on the `PATH`.

use crate::common::{Network, Running, eventually, free_address, lattice};
use futures::FutureExt;
use lattice_client::{Carrier, Client, Draft};
use lattice_executor::toy;
use lattice_node::{keyfile, read_genesis};
use lattice_protocol::{Head, Seed, SigningKey, USUAL_BUNDLE_BYTES};
use serde_json::Value;
use std::{
    fs,
    net::SocketAddr,
    path::Path,
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

const PRODUCER: Seed = Seed([1; 32]);
const LARGEST: usize = USUAL_BUNDLE_BYTES as usize;

/// A command line, and the text of the file that its last word names. They lead from `FRONT` to `BACK`.
struct Proxy(&'static str, String);

impl Proxy {
    fn nginx(site: &str) -> Self {
        let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let folders = folders.map(|name| format!("{name}_temp_path {name};")).concat();
        let process = "daemon off; master_process off; pid pid; events {}";
        let file = format!("{process} http {{ access_log off; {folders}\n{site} }}");
        Self("nginx -p . -e stderr -c proxy.conf", file)
    }

    fn start(&self, folder: &Path, front: SocketAddr, back: SocketAddr) -> Running {
        let fill = |text: &str| {
            text.replace("FRONT", &front.to_string()).replace("BACK", &back.to_string())
        };
        let line = fill(self.0);
        let words: Vec<_> = line.split(' ').collect();
        fs::create_dir(folder).unwrap();
        fs::write(folder.join(words[words.len() - 1]), fill(&self.1)).unwrap();
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).current_dir(folder).env("HOME", folder).stdout(Stdio::null());
        Running(command.spawn().unwrap_or_else(|why| panic!("cannot run {}: {why}", words[0])))
    }
}

struct Proxied {
    _processes: Vec<Running>,
    network: Network,
    gateway: SocketAddr,
}

fn bundle(bytes: usize) -> Vec<u8> {
    let mut bundle: Vec<u8> = rand::random_iter().take(bytes).collect();
    toy::set_cost(&mut bundle, 0);
    bundle
}

fn http() -> reqwest::blocking::Client {
    reqwest::blocking::Client::builder()
        .no_proxy()
        .timeout(Duration::from_secs(60))
        .build()
        .unwrap()
}

fn command(network: &Network, line: &str) -> Command {
    let mut command = lattice();
    command.args(line.split(' ')).current_dir(&network.dir).env("LATTICE_GENESIS", "genesis.json");
    command
}

impl Proxied {
    fn start(proxy: &Proxy) -> Self {
        let (mut network, gateway) = (Network::found(), free_address());
        let (mut processes, mut fronts) = (Vec::new(), Vec::new());
        for (n, config) in network.configs.iter_mut().enumerate() {
            fronts.push(std::mem::replace(&mut config.api, free_address()));
            let folder = network.dir.path().join(format!("{n}.proxy"));
            processes.push(proxy.start(&folder, fronts[n], config.api));
        }
        // They stop first, since a proxy waits for its open requests.
        processes.splice(..0, network.start_all());
        keyfile::write(&network.dir.path().join("key"), &PRODUCER, None).unwrap();
        let line = format!("gateway --chain toy --key key --data gateway --listen {gateway}");
        processes.insert(0, Running(command(&network, &line).spawn().unwrap()));
        for server in fronts.into_iter().chain([gateway]) {
            eventually("it is ready", || {
                http().get(format!("http://{server}/readyz")).send().ok()?.error_for_status().ok()
            });
        }
        Self { _processes: processes, network, gateway }
    }

    /// The answer must come long before the wait runs out.
    fn post(&self, bytes: usize) -> Value {
        let url = format!("http://{}/v1/chains/toy/blocks?wait=final&wait_ms=600000", self.gateway);
        http().post(url).body(bundle(bytes)).send().unwrap().json().unwrap()
    }

    fn doctors_word_on_the_api(&self) -> String {
        let report = self.network.command("doctor", 0).output().unwrap().stdout;
        let is_about_api = |line: &&str| line.split_whitespace().nth(1) == Some("api");
        String::from_utf8(report).unwrap().lines().find(is_about_api).unwrap().into()
    }

    /// A distant producer keeps its connections warm where it can. No block may wait in such a
    /// request, so each hand-in must work at its first try.
    async fn hand_in_from_afar(&self) {
        let pool = reqwest::Client::builder().no_proxy().build().unwrap();
        let distant: Carrier = Arc::new(move |request| {
            let pool = pool.clone();
            let pause = tokio::time::sleep(Duration::from_millis(30));
            pause.then(async move |()| Ok(pool.execute(request).await?)).boxed()
        });
        let set = read_genesis(&self.network.configs[0].genesis).unwrap();
        let (client, chain) =
            (Client::over(set.clone(), || distant.clone()), "toy".parse().unwrap());
        client.prepare(&chain, LARGEST).await.unwrap();
        let (info, bundle) = (client.certain_chain(&chain).await.unwrap(), bundle(LARGEST));
        let (key, head) = (SigningKey::new(&PRODUCER), toy::head(0, info.included.head.0, &bundle));
        let draft =
            Draft::new(&set, &key, chain, info.included, info.rules, Head(head), bundle.into());
        let team = &info.backers[..2];
        let hand_in = |to| client.hand_in(to, &draft.header, team, draft.bundle.clone());
        tokio::try_join!(hand_in(team[0]), hand_in(team[1])).unwrap();
    }
}

fn carries_every_bundle(proxy: &Proxy) {
    let proxied = Proxied::start(proxy);
    for bytes in [16 << 10, (16 << 10) + 1, 200_000, LARGEST] {
        let status = proxied.post(bytes);
        assert_eq!(status["stage"], "final", "{bytes} bytes: {status}");
    }
    tokio::runtime::Runtime::new().unwrap().block_on(proxied.hand_in_from_afar());
    assert!(proxied.doctors_word_on_the_api().starts_with("ok"));
}

#[test]
#[ignore = "long"]
fn nginx_carries_every_bundle_with_the_configuration_in_deploy() {
    let site = include_str!("../../../../deploy/nginx.conf");
    let site = site.replace("listen 7480", "listen FRONT").replace("127.0.0.1:7481", "BACK");
    carries_every_bundle(&Proxy::nginx(&site));
}

#[test]
#[ignore = "long"]
fn caddy_carries_every_bundle() {
    let file = "{\nadmin off\n}\nhttp://FRONT {\nbind 127.0.0.1\nreverse_proxy BACK\n}\n";
    carries_every_bundle(&Proxy("caddy run --adapter caddyfile --config proxy.conf", file.into()));
}

#[test]
#[ignore = "long"]
fn traefik_carries_every_bundle() {
    let line = "traefik --global.checkNewVersion=false --entryPoints.web.address=FRONT \
                --providers.file.filename proxy.toml";
    let file = "http.routers.api = { rule = 'PathPrefix(`/`)', service = 'api' }\n\
                [[http.services.api.loadBalancer.servers]]\nurl = 'http://BACK'\n";
    carries_every_bundle(&Proxy(line, file.into()));
}

#[test]
#[ignore = "long"]
fn haproxy_carries_every_bundle() {
    let file = "listen api\nmode http\nmaxconn 256\ntimeout connect 5s\ntimeout client 50s\n\
                timeout server 50s\nbind FRONT\nserver validator BACK\n";
    carries_every_bundle(&Proxy("haproxy -n 256 -f proxy.conf", file.into()));
}

#[test]
#[ignore = "long"]
fn plain_nginx_carries_its_one_mebibyte_and_everybody_is_told_of_its_limit() {
    let site = "server { listen FRONT; location / { proxy_pass http://BACK; } }";
    let proxied = Proxied::start(&Proxy::nginx(site));
    assert_eq!(proxied.post(1 << 20)["stage"], "final");
    fs::write(proxied.network.dir.path().join("bundle"), bundle(LARGEST)).unwrap();
    let submit = command(&proxied.network, "submit toy bundle --key key").output().unwrap();
    let doctor = proxied.doctors_word_on_the_api();
    assert!(!submit.status.success() && doctor.starts_with("FAIL"), "{doctor}");
    let gateway = proxied.post(LARGEST)["waiting_for"].to_string();
    for words in [String::from_utf8(submit.stderr).unwrap(), doctor, gateway] {
        assert!(words.contains("413 Payload Too Large"), "{words}");
    }
}
