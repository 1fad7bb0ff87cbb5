//! A network whose every server speaks HTTPS, under a private authority.

use crate::{
    common::{Network, Running, eventually, free_address, get, lattice},
    gateway,
};
use lattice_http::server::TlsFiles;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use reqwest::{Certificate, blocking::Client, tls::TlsInfo};
use serde_json::Value;
use std::{fs, io::Write, net::TcpStream, process::Command, time::Duration};

struct Site {
    network: Network,
    authority: CertifiedIssuer<'static, KeyPair>,
}

fn authority(name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut terms = CertificateParams::default();
    terms.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    terms.distinguished_name.push(DnType::CommonName, name);
    CertifiedIssuer::self_signed(terms, KeyPair::generate().unwrap()).unwrap()
}

impl Site {
    fn found() -> Self {
        let mut site = Self { network: Network::found(), authority: authority("an authority") };
        site.write("authority.pem", site.authority.pem());
        site.write("genesis.json", site.read("genesis.json").replace("http://", "https://"));
        for config in &mut site.network.configs {
            config.tls = Some(TlsFiles { certificate: "chain.pem".into(), key: "key.pem".into() });
        }
        site.renew();
        site
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.network.dir.path().join(name), bytes).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.network.dir.path().join(name)).unwrap()
    }

    /// Gives the new certificate. It is saved as an editor on Windows would.
    fn renew(&self) -> Vec<u8> {
        let (key, terms) =
            (KeyPair::generate().unwrap(), CertificateParams::new(["127.0.0.1".into()]));
        let certificate = terms.unwrap().signed_by(&key, &self.authority).unwrap();
        self.write("chain.pem", format!("\u{feff}{}", certificate.pem().replace('\n', "\r\n")));
        self.write("key.pem", key.serialize_pem());
        certificate.der().to_vec()
    }

    /// It has no connection yet.
    fn client(&self) -> Client {
        let settings =
            Client::builder().no_proxy().tls_info(true).timeout(Duration::from_secs(120));
        settings.tls_certs_only(Certificate::from_der(self.authority.der())).build().unwrap()
    }

    /// Whether it succeeded, and all that it printed.
    fn run(&self, command: &mut Command, authorities: &str) -> (bool, String) {
        command.current_dir(self.network.dir.path()).env("LATTICE_GENESIS", "genesis.json");
        let output = command.env("LATTICE_CA_FILE", authorities).output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }
}

#[test]
fn blocks_become_final_over_https_and_certificates_are_renewed_without_a_restart() {
    let (site, address) = (Site::found(), free_address());
    let _running = [0, 1, 2, 3].map(|n| site.network.start(n));
    let _gateway =
        gateway(&site.network, address, &["--tls-certificate=chain.pem", "--tls-key=key.pem"]);
    let servers = Vec::from_iter(site.network.configs.iter().map(|it| it.api).chain([address]));
    let shown = |server: &_| {
        let answer = site.client().get(format!("https://{server}/readyz")).send().ok()?;
        let answer = answer.error_for_status().ok()?;
        Some(answer.extensions().get::<TlsInfo>()?.peer_certificate()?.to_vec())
    };
    let first = Vec::from_iter(servers.iter().map(|it| eventually("it is ready", || shown(it))));
    assert!(get(address, "/readyz").unwrap().contains("takes only https://"));

    let kept = site.client();
    let finalize = |bundle: Vec<u8>| {
        let post = kept.post(format!("https://{address}/v1/chains/toy/blocks?wait=final"));
        let status: Value = post.body(bundle).send().unwrap().json().unwrap();
        assert_eq!(status["stage"], "final", "{status}");
    };
    finalize(vec![0; 5 << 20]);

    site.write("key.pem", KeyPair::generate().unwrap().serialize_pem());
    eventually("it warns", || site.read("0.log").find("keeping the old certificate"));
    assert_eq!(shown(&servers[0]).as_ref(), first.first());
    let renewed = site.renew();
    for server in &servers {
        eventually("it shows the new one", || shown(server).filter(|it| *it == renewed));
    }
    finalize(vec![0; 100]);

    site.write("bundle", [0; 100_000]);
    let submit = ["submit", "toy", "--key=toy.key", "bundle"];
    let (is_final, words) = site.run(lattice().args(submit), "authority.pem");
    assert!(is_final, "{words}");

    let doctor = |authorities| site.run(&mut site.network.command("doctor", 0), authorities).1;
    let words = doctor("authority.pem");
    assert!(words.contains("it answers at https://"), "{words}");
    let words = doctor("");
    assert!(words.contains("invalid peer certificate"), "{words}");
    let words = site.run(lattice().arg("status"), "").1;
    assert!(words.contains("its authority is unknown; see LATTICE_CA_FILE"), "{words}");
}

#[test]
fn unfit_files_are_named_at_once() {
    let site = Site::found();
    let refuses = |command: &mut Command, authorities, why: &str| {
        let (is_ok, words) = site.run(command, authorities);
        assert!(!is_ok && words.contains(why), "{words}");
    };
    refuses(lattice().arg("status"), "key.pem", "LATTICE_CA_FILE names key.pem: expected cert");
    for (file, text, why) in [
        ("key.pem", KeyPair::generate().unwrap().serialize_pem(), "key.pem: it does not fit"),
        ("key.pem", site.authority.pem(), "key.pem: expected an unencrypted private key"),
        ("chain.pem", String::new(), "chain.pem: expected certificates"),
    ] {
        site.write(file, text);
        refuses(&mut site.network.command("validator", 0), "", why);
    }
}

/// Bug 1032.
#[test]
fn a_running_gateway_follows_its_file_of_authorities() {
    let (site, address) = (Site::found(), free_address());
    let _running = [0, 1, 2, 3].map(|n| site.network.start(n));
    let other = authority("another").pem();
    site.write("authority.pem", &other);
    let _gateway = gateway(&site.network, address, &[]);
    let logs = |words| eventually(words, || site.read("gateway.log").find(words));
    logs("its authority is unknown");
    site.write("authority.pem", other.clone() + &site.authority.pem());
    crate::wait_ready(address);
    let reads = |status: u16| {
        let answer = crate::http().get(format!("http://{address}/v1/chains/toy")).send().ok()?;
        (answer.status() == status).then_some(())
    };
    site.write("authority.pem", "");
    logs("keeping the old authorities");
    eventually("it still reads", || reads(200));
    site.write("authority.pem", other);
    eventually("it believes them no more", || reads(503));
}

#[test]
fn a_service_speaks_https_with_a_validator_and_without() {
    let site = Site::found();
    let _others = [1, 2, 3].map(|n| site.network.start(n));
    let (home, config) = (site.network.dir.path(), &site.network.configs[0]);
    config.save(&home.join("config.toml")).unwrap();
    // While this is locked, the validator cannot start.
    let data = fs::File::open(&config.data).unwrap();
    data.lock().unwrap();
    let log = fs::File::create(site.network.log(0)).unwrap();
    let _service = Running(lattice().arg("run").arg(home).stderr(log).spawn().unwrap());
    let kept = site.client();
    let ask = |path: &str| {
        let answer = kept.get(format!("https://{}{path}", config.api)).send().ok()?;
        Some((answer.status().as_u16(), answer.text().ok()?))
    };
    assert_eq!(eventually("it answers", || ask("/healthz")).0, 200);
    eventually("it names the cause", || ask("/readyz").filter(|it| it.1.contains("it is down")));
    assert_eq!(ask("/v1/status").unwrap().0, 503);

    let silent = Vec::from_iter((0..300).map(|_| TcpStream::connect(config.listen).unwrap()));
    (&silent[0]).write_all(b"LRM").unwrap();
    drop(data);
    eventually("it is ready", || ask("/readyz").filter(|it| it.0 == 200));
    assert!(ask("/v1/status").unwrap().1.contains(r#""synced":true"#));
    assert!(ask("/metrics").unwrap().1.contains("lattice_service_seated 1"));
    assert_eq!(ask("/v1/service/none").unwrap().0, 404);
    assert!(get(config.api, "/readyz").unwrap().contains("takes only https://"));
}
