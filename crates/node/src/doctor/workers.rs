//! Whether chains' rules can be confined and compiled here.

use super::{Finding, Grade, Http};
use lattice_http::{Code, Problem};
use lattice_sandbox::{Rules, Sandbox};
use std::time::Duration;

/// Enough for a validator to give up workers that hang, and to start others.
const PATIENCE: Duration = Duration::from_secs(40);

/// What [`why_interpreted`] gives in the validator at `url`, if that tells.
pub async fn ask(url: &str, http: &Http) -> Option<Result<Option<String>, String>> {
    if let Some(fault) = http.status(url).await?.validator?.workers_fault {
        return Some(Err(fault));
    }
    match http.0.get(format!("{url}/v1/doctor/compiler")).timeout(PATIENCE).send().await {
        Ok(answer) if answer.status().is_success() => answer.json().await.ok().map(Ok),
        Ok(answer) => {
            let problem: Problem = answer.json().await.ok()?;
            (problem.code == Code::Internal).then_some(Err(problem.detail))
        }
        Err(error) => {
            error.is_timeout().then(|| Err(format!("its workers did nothing for {PATIENCE:?}")))
        }
    }
}

/// The doctor's own process lacks the service's limits and filters, so the validator's `word` comes first.
pub fn examine(sandbox: Sandbox, word: Option<Result<Option<String>, String>>) -> Finding {
    if let Some(Err(why)) = word {
        let advice = "let its service run its own program file, and allow it child processes";
        return Finding::new(
            "workers",
            Grade::Fail,
            format!("it can check no block: {why}"),
            advice,
        );
    }
    let (grade, found) = match word.unwrap_or_else(|| why_interpreted(&sandbox)) {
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
