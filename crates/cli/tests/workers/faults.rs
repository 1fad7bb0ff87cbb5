//! A worker that has failed, or hangs, serves no more.

use crate::{
    ALONE, LIMITS, assert_runs_the_toy, children_of,
    common::{Network, Running, eventually, get},
    interpreted_toy, kill, own_workers, wait_for_end, with_a_sandbox,
};
use lattice_executor::Part;
use lattice_sandbox::{STARTER_NAME, WORKER_NAME};
use std::{
    io::Write,
    os::unix::process::CommandExt,
    process::{Command, Stdio},
};

/// Bug 1033. The program is empty, so it cannot start, and the bundle spells an order to compile.
#[test]
fn a_bundle_is_never_read_as_an_order() {
    let _alone = ALONE.lock();
    let (compile, run, forms) = (0_u8, 1_u8, [0_u8, 1]);
    for form in forms {
        let bundle = borsh::to_vec(&(compile, 0_usize)).unwrap();
        let program = Some((form, 0_usize));
        let order = (run, LIMITS, [0_u8; 32], program, bundle.len(), Part::WHOLE, None::<u8>);
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
        command.arg0(WORKER_NAME).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut worker = command.spawn().unwrap();
        let input = [borsh::to_vec(&order).unwrap(), bundle].concat();
        worker.stdin.take().unwrap().write_all(&input).unwrap();
        let output = worker.wait_with_output().unwrap().stdout;
        let answer: Vec<u8> = borsh::from_slice(&output).expect("exactly one answer");
        assert_eq!(answer[0], 0, "it is a fault");
    }
}

/// Bug 1025.
#[test]
fn an_interpreting_worker_that_hangs_is_given_up() {
    with_a_sandbox(|sandbox| {
        let toy = interpreted_toy(0);
        assert_runs_the_toy(sandbox, (0, &toy), 100);
        let [worker] = own_workers()[..] else { panic!("{:?}", own_workers()) };
        let stop = Command::new("sh").args(["-c", &format!("kill -STOP {worker}")]).status();
        assert!(stop.unwrap().success());
        let mut run = sandbox.start_parts(&toy, [0; 32], &vec![0xff; 4].into(), 1);
        // Each step waits for a second.
        let fault = (0..30).find_map(|_| run.step(1)).expect("it is given up").unwrap_err();
        assert!(fault.to_string().contains("did nothing"), "{fault}");
        wait_for_end(worker);
        assert_runs_the_toy(sandbox, (0, &toy), 100);
    });
}

/// Bug 1030. Its program loses the right to run.
#[test]
fn a_validator_that_can_start_no_worker_says_so() {
    let network = Network::found();
    let (folder, api) = (network.dir.path(), network.configs[0].api);
    let run = |words: &[&str]| {
        Command::new(words[0]).args(&words[1..]).current_dir(folder).output().unwrap()
    };
    let program = env!("CARGO_BIN_EXE_lattice");
    assert!(run(&["cp", program, "copy"]).status.success());
    let mut own = Command::new(folder.join("copy"));
    own.args(network.command("validator", 0).get_args()).stderr(Stdio::null());
    let (own, _others) = (Running(own.spawn().unwrap()), [1, 2, 3].map(|at| network.start(at)));
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let answers = |status: u16| {
        (http.get(format!("http://{api}/readyz")).send().ok()?.status() == status).then_some(())
    };
    eventually("it is ready", || answers(200));
    let starter = eventually("it has a starter", || children_of(own.0.id(), STARTER_NAME).pop());
    run(&["chmod", "a-x", "copy"]);
    kill(starter);

    lattice_node::keyfile::write(&folder.join("toy.key"), &lattice_protocol::Seed([1; 32]), None)
        .unwrap();
    std::fs::write(folder.join("bundle"), [0; 4]).unwrap();
    eventually("it is not ready", || {
        run(&[
            program,
            "submit",
            "toy",
            "bundle",
            "--key=toy.key",
            "--genesis=genesis.json",
            "--backers=0",
        ]);
        answers(503).filter(|()| get(api, "/v1/status").is_some_and(|it| it.contains("denied")))
    });
    assert!(get(api, "/metrics").unwrap().contains("\nlattice_workers_fail 1\n"));
    let doctor = network.command("doctor", 0).output().unwrap();
    let words = String::from_utf8(doctor.stdout).unwrap();
    assert!(!doctor.status.success() && words.contains("it can check no block"), "{words}");
    run(&["chmod", "a+x", "copy"]);
    eventually("it is ready again", || answers(200));
}
