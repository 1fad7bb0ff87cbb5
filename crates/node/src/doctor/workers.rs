//! Whether chains' rules can be confined and compiled here.

use super::{Finding, Grade};
use lattice_sandbox::{Rules, Sandbox};

/// The doctor's own process lacks the service's limits and filters, so the validator's word comes first.
pub fn examine(sandbox: Sandbox, validators_fault: Option<String>) -> Finding {
    if let Some(why) = validators_fault {
        let advice = "let its service run its own program file, and allow it child processes";
        return Finding::new(
            "workers",
            Grade::Fail,
            format!("it can check no block: {why}"),
            advice,
        );
    }
    let rules = Rules::toy();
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
