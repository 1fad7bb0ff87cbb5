//! The validator processes of this machine, or its gateways. None outlives the fleet.

use super::{last_words::last_words, os};
use anyhow::{Context, Result};
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use rustix::process::Signal;
use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

/// How to start one validator.
#[derive(Clone, Debug)]
pub struct Launch {
    pub command: Vec<String>,
    pub data: PathBuf,
    pub log: PathBuf,
    /// In place of the `LATTICE_LOG` that it would inherit.
    pub log_filter: Option<&'static str>,
}

struct Process {
    child: Child,
    paused: bool,
}

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

pub struct Fleet {
    /// What a message calls each process.
    noun: &'static str,
    pub launches: BTreeMap<ValidatorIndex, Launch>,
    /// `None` once the fleet has stopped, so that a late restart leaves nothing behind.
    running: Mutex<Option<BTreeMap<ValidatorIndex, Process>>>,
    /// For [`Self::reap`]: exits that a kill or a restart would otherwise have hidden.
    ended: Mutex<Vec<(ValidatorIndex, String)>>,
    /// Children die with the thread that made them, so one thread that stays makes them all.
    nursery: mpsc::Sender<SpawnRequest>,
}

impl Fleet {
    pub fn start(launches: BTreeMap<ValidatorIndex, Launch>) -> Result<Self> {
        Self::start_as("validator", launches)
    }

    pub fn start_as(noun: &'static str, launches: BTreeMap<u16, Launch>) -> Result<Self> {
        let (nursery, orders) = mpsc::channel::<SpawnRequest>();
        thread::Builder::new().name("nursery".into()).spawn(move || {
            for (mut command, reply) in orders {
                os::tie_to_this_thread(&mut command);
                let _ = reply.send(command.spawn());
            }
        })?;
        let (running, ended) = (Mutex::new(Some(BTreeMap::new())), Mutex::default());
        let fleet = Self { noun, launches, running, ended, nursery };
        fleet.launches.keys().try_for_each(|&validator| fleet.restart(validator))?;
        Ok(fleet)
    }

    pub fn restart(&self, validator: ValidatorIndex) -> Result<()> {
        self.note_if_ended(validator);
        let launch = &self.launches[&validator];
        let log = fs::File::options().create(true).append(true).open(&launch.log)?;
        let mut command = Command::new(&launch.command[0]);
        // In a group of its own, it does not hear the terminal's Ctrl-C before we do.
        command.args(&launch.command[1..]).process_group(0);
        // Each has its own settings in its file, and these would give them all the same.
        lattice_node::Config::own_variables().for_each(|name| _ = command.env_remove(name));
        command.env_remove("LATTICE_GATEWAY_TOKEN");
        command.envs(launch.log_filter.map(|filter| ("LATTICE_LOG", filter)));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let (reply, born) = mpsc::channel();
        self.nursery.send((command, reply))?;
        let child = born.recv()?.with_context(|| format!("starting {}", launch.command[0]))?;
        let process = Process { child, paused: false };
        let unwanted = match &mut *self.running.lock() {
            Some(running) => running.insert(validator, process),
            None => Some(process),
        };
        unwanted.into_iter().for_each(Process::end);
        Ok(())
    }

    pub fn kill(&self, validator: ValidatorIndex) {
        self.note_if_ended(validator);
        let process = self.running.lock().as_mut().and_then(|all| all.remove(&validator));
        process.into_iter().for_each(Process::end);
    }

    /// Returns whether it was paused before.
    pub fn set_paused(&self, validator: ValidatorIndex, paused: bool) -> bool {
        self.with(validator, |process| {
            os::send(&process.child, if paused { Signal::STOP } else { Signal::CONT });
            std::mem::replace(&mut process.paused, paused)
        })
        .unwrap_or(false)
    }

    /// Its process id, while it runs and is not paused.
    pub fn pid(&self, validator: ValidatorIndex) -> Option<u32> {
        self.with(validator, |process| (!process.paused).then(|| process.child.id()))?
    }

    /// Copies its disk as a crash would leave it. The validator stands still meanwhile.
    pub fn copy_disk(&self, validator: ValidatorIndex, to: &Path) -> io::Result<()> {
        let was_paused = self.set_paused(validator, true);
        let copied = copy_tree(&self.launches[&validator].data, to);
        self.set_paused(validator, was_paused);
        copied
    }

    /// Gives a validator that does not run an earlier copy of its disk, or an empty one.
    pub fn replace_disk(&self, validator: ValidatorIndex, with: Option<&Path>) -> io::Result<()> {
        let data = &self.launches[&validator].data;
        fs::remove_dir_all(data)?;
        with.map_or_else(|| fs::create_dir(data), |copy| fs::rename(copy, data))
    }

    /// The validators that have ended without our doing since the last call, and their last words.
    pub fn reap(&self) -> Vec<(ValidatorIndex, String)> {
        self.launches.keys().for_each(|&validator| self.note_if_ended(validator));
        std::mem::take(&mut self.ended.lock())
    }

    fn note_if_ended(&self, validator: ValidatorIndex) {
        let mut running = self.running.lock();
        let Some(running) = running.as_mut() else { return };
        let Some(Ok(Some(status))) = running.get_mut(&validator).map(|it| it.child.try_wait())
        else {
            return;
        };
        running.remove(&validator);
        let words = last_words(&self.launches[&validator].log);
        let description = format!("{} {validator} ended ({status}): {words}", self.noun);
        self.ended.lock().push((validator, description));
    }

    /// Asks every validator to stop, and kills those that have not after `grace`.
    pub fn stop(&self, grace: Duration) {
        let running = self.running.lock().take().unwrap_or_default();
        let signal = if grace.is_zero() { Signal::KILL } else { Signal::TERM };
        for process in running.values() {
            os::send(&process.child, signal);
            os::send(&process.child, Signal::CONT);
        }
        let deadline = Instant::now() + grace;
        for mut process in running.into_values() {
            while Instant::now() < deadline && matches!(process.child.try_wait(), Ok(None)) {
                thread::sleep(Duration::from_millis(10));
            }
            process.end();
        }
    }

    fn with<T>(&self, validator: ValidatorIndex, act: impl FnOnce(&mut Process) -> T) -> Option<T> {
        self.running.lock().as_mut()?.get_mut(&validator).map(act)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop(Duration::ZERO);
    }
}

impl Process {
    fn end(mut self) {
        // Either fails only if the process has gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        let copied =
            if from.is_dir() { copy_tree(&from, &to) } else { fs::copy(from, to).map(drop) };
        // A removal that was under way when the validator was stopped may still go through.
        copied.or_else(|e| if e.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(e) })?;
    }
    Ok(())
}

#[cfg(test)]
#[test]
fn an_exit_and_its_reason_are_reported_although_a_kill_and_a_restart_follow() {
    let dir = tempfile::tempdir().unwrap();
    let script = r"printf '\377\npanicked at here\nthe reason\nstack backtrace:\n'
                   for frame in $(seq 50); do echo $frame: a_frame; echo at its/place; done; exit 70";
    let command = ["sh", "-c", script].map(String::from).into();
    let launch =
        Launch { command, data: dir.path().into(), log: dir.path().join("log"), log_filter: None };
    let fleet = Fleet::start([(0, launch)].into()).unwrap();
    fleet.with(0, |process| process.child.wait().unwrap());
    fleet.kill(0);
    fleet.restart(0).unwrap();
    let ended = fleet.reap();
    let words = &ended.first().expect("the exit is reported").1;
    assert!(words.contains("70") && words.ends_with("panicked at here | the reason"), "{words}");
}
