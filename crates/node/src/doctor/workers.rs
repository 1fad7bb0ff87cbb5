//! Whether chains' rules can be confined and compiled here.

use super::{Finding, Grade};
use lattice_executor::{Limits, toy};
use lattice_sandbox::{Rules, Sandbox};

pub fn examine(sandbox: Sandbox) -> Finding {
    let limits = Limits { fuel: toy::fuel_for(0, 0), memory_bytes: 1 << 20 };
    let rules = Rules { hash: [0; 32], module: toy::module(0).into(), limits };
    let compiled = sandbox.compile(&rules);
    let mut run = sandbox.start(rules, [0; 32], Default::default());
    let slow =
        |why: &dyn std::fmt::Display| (Grade::Warn, format!("rules are only interpreted: {why}"));
    let (grade, found) = match (run.finish(), compiled) {
        (Err(fault), _) => (Grade::Fail, format!("rules cannot run: {fault}")),
        (_, Err(fault)) => slow(&fault),
        _ if !run.is_native() => slow(&"native code does not run"),
        _ => (Grade::Ok, "rules are confined and compiled".into()),
    };
    let advice = "use Linux, and allow it child processes, seccomp and executable memory";
    Finding::new("workers", grade, found, advice)
}
