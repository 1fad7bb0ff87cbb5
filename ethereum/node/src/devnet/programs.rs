//! The devnet's child processes.

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::path::{Path, PathBuf};
use std::{fs::File, process::Stdio, time::Duration};
use tokio::process::{Child, Command};

const LOOK_AGAIN: Duration = Duration::from_millis(50);

pub fn text(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?.into())
}

/// A command line.
pub struct Program(pub Vec<String>);

impl Program {
    pub fn new(path: &str, words: &str) -> Self {
        Self([path].into_iter().chain(words.split(' ')).map(Into::into).collect())
    }

    pub fn with(mut self, option: &str, value: impl ToString) -> Self {
        self.0.extend([option.into(), value.to_string()]);
        self
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.0[0]);
        command.args(&self.0[1..]).stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    fn missing(&self) -> String {
        format!("cannot run `{}`: put `lattice` on the PATH, or name it with --lattice", self.0[0])
    }

    pub async fn output(&self) -> Result<String> {
        let output = self.command().output().await.with_context(|| self.missing())?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` has failed: {complaint}", self.0.join(" "));
        Ok(String::from_utf8(output.stdout)?)
    }
}

/// Those that run, with their logs.
#[derive(Default)]
pub struct Programs(Vec<(Child, PathBuf)>);

impl Programs {
    /// Gives the process's id, once its log says that it is `ready`.
    pub async fn start(
        &mut self,
        program: &Program,
        log: &Path,
        ready: &str,
    ) -> Result<Option<u32>> {
        let (file, mut command) = (File::create(log)?, program.command());
        // A filter of the caller's could hide the line that is awaited.
        command.env("RUST_LOG", std::env::var_os("DEVNET_LOG").unwrap_or("info".into()));
        let child = command.stdout(file.try_clone()?).stderr(file).spawn();
        self.0.push((child.with_context(|| program.missing())?, log.into()));
        let (child, _) = self.0.last_mut().expect("it was just added");
        loop {
            let (ended, said) = (child.try_wait()?.is_some(), lattice_files::read_text(log)?);
            ensure!(!ended, "`{}` has failed:\n{said}", program.0.join(" "));
            if said.contains(ready) {
                return Ok(child.id());
            }
            tokio::time::sleep(LOOK_AGAIN).await;
        }
    }

    /// Fails if the first ends. A user may stop the others, and start them again by hand.
    pub async fn watch(&mut self) -> Result<()> {
        let mut running = vec![true; self.0.len()];
        loop {
            for (at, (child, log)) in self.0.iter_mut().enumerate() {
                let Some(status) = child.try_wait()? else { continue };
                let news =
                    format!("the program that writes {} has ended, with {status}", log.display());
                if at == 0 {
                    bail!(news);
                } else if std::mem::take(&mut running[at]) {
                    tracing::warn!("{news}");
                }
            }
            tokio::time::sleep(LOOK_AGAIN).await;
        }
    }

    pub async fn stop(self) {
        for (mut child, _) in self.0.into_iter().rev() {
            if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                _ = kill_process(pid, Signal::TERM);
                _ = tokio::time::timeout(Duration::from_secs(30), child.wait()).await;
            }
        }
    }
}
