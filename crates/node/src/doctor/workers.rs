//! Whether chains' rules can be confined and compiled here.

use super::{Finding, Grade};
use lattice_sandbox::{Rules, Sandbox};

/// The doctor's own process lacks the service's limits and filters, so the validator's word comes first.
pub fn examine(
    sandbox: Sandbox,
    validators_fault: Option<String>,
    validators_trial: Option<Option<String>>,
) -> Finding {
    if let Some(why) = validators_fault {
        let advice = "let its service run its own program file, and allow it child processes";
        return Finding::new(
            "workers",
            Grade::Fail,
            format!("it can check no block: {why}"),
            advice,
        );
    }
    let (grade, found) = match validators_trial.map_or_else(|| why_interpreted(&sandbox), Ok) {
        Err(fault) => (Grade::Fail, format!("rules cannot run: {fault}")),
        Ok(Some(why)) => (Grade::Warn, format!("rules are only interpreted: {why}")),
        Ok(None) => (Grade::Ok, "rules are confined and compiled".into()),
    };
    let advice = "use Linux, and allow it child processes, seccomp and executable memory";
    Finding::new("workers", grade, found, advice)
}

/// Compiles and runs a toy. It fails if that does not run at all.
pub(crate) fn why_interpreted(sandbox: &Sandbox) -> Result<Option<String>, String> {
    let rules = Rules::toy();
    let fault = sandbox.compile(&rules).err().map(|fault| fault.to_string());
    let mut run = sandbox.start(rules, [0; 32], Default::default());
    run.finish().map(drop).map_err(|fault| fault.to_string())?;
    Ok(fault.or_else(|| (!run.is_native()).then(|| "native code does not run".into())))
}
