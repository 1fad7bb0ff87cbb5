//! A validator as a process: its start, its refusals and its end.

mod common;

use common::{Network, Running, eventually};
use lattice_net::{Urgency, Workers};
use lattice_node::{Config, Seams, keyfile, tape::Tape};
use lattice_protocol::ValidatorKeys;
use lattice_validator::Handle;
use std::{
    env, fs,
    net::TcpListener,
    process::{self, Command, ExitStatus, Stdio},
    sync::Arc,
};

#[track_caller]
fn refuses(command: &mut Command, words: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(words), "{}: {said}", output.status);
}

#[test]
fn it_refuses_to_start_wrongly_and_says_why() {
    let (ours, theirs) = (Network::found(), Network::found());
    let validator = || ours.command("validator", 0);
    let config = &ours.configs[0];
    for (address, words) in [(config.listen, "cannot listen"), (config.api, "cannot serve")] {
        let _taken = TcpListener::bind(address).unwrap();
        refuses(&mut validator(), words);
    }
    refuses(validator().env("LATTICE_KEYS", &theirs.configs[0].keys), "does not list");
    refuses(validator().env("LATTICE_THREADS", "many"), "`threads`");
    refuses(ours.command("validator", 1).env("LATTICE_DATA", &config.data), "another validator");
    refuses(theirs.command("validator", 0).env("LATTICE_DATA", &config.data), "another network");
    assert!(lattice_node::found(&config.data).is_err());

    let mut first = ours.start(0);
    eventually("it answers", || ours.status(0));
    refuses(&mut validator(), "another process");
    assert!(first.terminate().success());

    // Bug 246: the variable that clients use does not hide what the configured file says.
    let copy = ours.dir.path().join("copy.json");
    fs::rename(&config.genesis, &copy).unwrap();
    fs::write(&config.genesis, "edited").unwrap();
    let _taken = TcpListener::bind(config.listen).unwrap();
    refuses(validator().env("LATTICE_GENESIS", copy), "not well formed");
    refuses(
        validator().env("LATTICE_CHECKERS", "2"),
        "LATTICE_CHECKERS=2 overrides `checkers = 1`",
    );
}

#[test]
fn a_lost_disk_is_never_founded_again_and_no_secret_leaves_the_key_file() {
    let network = Network::found();
    let mut running = network.start_all();
    for (n, validator) in running[..2].iter_mut().enumerate() {
        let status = validator.terminate();
        assert!(status.success(), "{status}: {}", fs::read_to_string(network.log(n)).unwrap());
    }
    // Three can answer it, but without its vote nothing is final, so its fence must hold.
    let config = &network.configs[0];
    fs::remove_dir_all(&config.data).unwrap();
    running[0] = network.start(0);
    let fenced = |status: &serde_json::Value| status["validator"]["mode"] == "fenced";
    eventually("it is fenced", || network.status(0).filter(fenced));
    running[1] = network.start(1);
    network.wait_until_synced(0);
    drop(running);

    let keys: ValidatorKeys = keyfile::read(&config.keys, None).unwrap();
    let (mut paths, mut written) = (vec![config.data.clone(), network.log(0)], Vec::new());
    while let Some(path) = paths.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => written.extend(fs::read(path).unwrap()),
        }
    }
    for secret in [keys.seed, keys.share] {
        let hex = serde_json::to_vec(&secret).unwrap();
        assert!(!written.windows(32).any(|bytes| bytes == secret.0 || bytes == &hex[1..33]));
    }
}

/// Tokio would swallow this panic, and leave the validator running without the task.
struct Bug;

impl Seams for Bug {
    fn started(&mut self, _: Handle) {
        tokio::spawn(async { panic!("a broken invariant") });
    }
}

/// `test` runs itself a second time, as the validator. Gives how that ended, and what it said.
fn end_of(test: &str, seams: impl Seams + 'static) -> (ExitStatus, String) {
    if let Some(config) = env::var_os("BUGGY_VALIDATOR") {
        lattice_node::run(Config::load(config.as_ref()).unwrap(), Box::new(seams)).unwrap();
        process::exit(0);
    }
    let network = Network::found();
    let config = network.dir.path().join("buggy.toml");
    network.configs[0].save(&config).unwrap();
    let mut command = Command::new(env::current_exe().unwrap());
    command.args([test, "--nocapture"]).env("BUGGY_VALIDATOR", config);
    let log = fs::File::create(network.log(0)).unwrap();
    let mut buggy = Running(command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    let status = eventually("it ends", || buggy.0.try_wait().unwrap());
    (status, fs::read_to_string(network.log(0)).unwrap())
}

#[test]
fn a_panic_in_any_task_ends_the_process() {
    let (status, said) = end_of("a_panic_in_any_task", Bug);
    assert_eq!(status.code(), Some(70), "{said}");
}

/// No module is known that makes admission panic, so this panics in its place, on a worker.
struct BadModule;

const SURVIVED: i32 = 42;

impl Seams for BadModule {
    fn workers(&mut self, workers: Arc<dyn Workers>) -> Arc<dyn Workers> {
        let admit = move || {
            assert!(lattice_executor::guarded(|| panic!("failed to pin label")).is_none());
            assert!(!lattice_executor::is_guarded());
            process::exit(SURVIVED)
        };
        workers.submit(Urgency::Prompt, Box::new(admit));
        workers
    }
}

#[test]
fn a_panic_over_a_module_does_not_end_the_process() {
    let (status, said) = end_of("a_panic_over_a_module", BadModule);
    assert!(status.code() == Some(SURVIVED) && said.contains("failed to pin label"), "{said}");
}

/// Bug 190. The runtime locks this file, and panics if it cannot.
#[test]
fn a_disk_error_at_the_runtimes_lock_is_not_called_a_bug() {
    let network = Network::found();
    let lock = network.configs[0].data.join(".hold");
    fs::remove_file(&lock).unwrap();
    fs::create_dir(&lock).unwrap();
    let output = network.command("validator", 0).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert!(said.contains("cannot use the data directory") && !said.contains("a bug"), "{said}");
}

/// Bug 191. Opening a pipe waits for its reader, which stands in for a disk that holds up the start.
#[test]
fn a_validator_whose_start_is_held_up_says_that_it_lives() {
    let mut network = Network::found();
    let (api, pipe) = (network.configs[0].api, network.dir.path().join("pipe"));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    network.configs[0].tape = Some(Tape { file: pipe.clone(), senders: Vec::new() });
    let _running = network.start(0);
    eventually("it listens", || std::net::TcpStream::connect(api).ok());
    let early = std::thread::spawn(move || common::get(api, "/v1/status"));
    let health = common::get(api, "/healthz");
    let _reader = fs::File::open(pipe).unwrap();
    assert_eq!(health.as_deref(), Some("ok\n"));
    // Any other request waits for the start.
    assert!(early.join().unwrap().unwrap().contains("\"synced\":false"));
}

/// Bug 241. No validator is started, so nothing calls these addresses.
#[test]
fn init_listens_where_the_card_sends_validators_and_clients() {
    let network = Network::found();
    let Config { genesis, keys, listen, api, .. } = &network.configs[0];
    let either = if TcpListener::bind("[::]:0").is_ok() { "[::]" } else { "0.0.0.0" };
    let cases = [
        ("192.0.2.1", "0.0.0.0"),
        ("[2001:db8::1]", "[::]"),
        ("relay.example.org", either),
        ("localhost", "127.0.0.1"),
        ("127.0.0.9", "127.0.0.9"),
    ];
    for (host, bound) in cases {
        let home = tempfile::tempdir().unwrap();
        let text = fs::read_to_string(genesis).unwrap();
        let text = text.replace(&listen.to_string(), &format!("{host}:7001"));
        let text = text.replace(&api.to_string(), &format!("{host}:7002"));
        fs::write(home.path().join("genesis.json"), text).unwrap();
        fs::copy(keys, home.path().join("validator.key")).unwrap();
        assert!(common::lattice().arg("init").arg(home.path()).output().unwrap().status.success());
        let config = Config::load_with(&home.path().join("config.toml"), |_| None).unwrap();
        let written = format!("{} {}", config.listen, config.api);
        assert_eq!(written, format!("{bound}:7001 {bound}:7002"));
    }
}
