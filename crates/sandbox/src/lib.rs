//! Runs chains' rules in worker processes that hold no key, file or socket.
//!
//! Every validator runs what any owner sends. In its own process, one bug in an engine would let
//! an owner stop them all, or read their keys. Here it costs a worker, and that run has no verdict.
//!
//! A worker is the same program under another name, so `main` must begin with [`enter`]. Workers
//! start when they are needed, serve one run at a time, and end when they have long been idle.
//!
//! Rules are compiled when they are [expected](Sandbox::expect), or else once they have been
//! interpreted for long enough to be worth it.

#![warn(missing_docs)]

mod compiled;
mod folder;
mod health;
#[cfg_attr(target_os = "linux", path = "os/linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "os/other.rs")]
mod os;
mod pool;
mod process;
mod run;
mod serve;
mod spent;
mod wire;
mod worker;

pub use run::Run;
pub use spent::{Spent, slowness};

use bytes::Bytes;
use compiled::Compiled;
use health::Health;
use lattice_executor::{Fault, Limits, Mail, Part, Parts, engine::Compiler};
use pool::Pool;
use std::{
    env,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// What a worker is called, in its arguments and in the list of processes.
pub const WORKER_NAME: &str = "lattice-worker";

/// The process of which workers are copies.
pub const STARTER_NAME: &str = "lattice-starter";

static OWN: OnceLock<Sandbox> = OnceLock::new();

/// In a worker, this serves runs and never returns. Anywhere else it makes [`Sandbox::own`] exist.
/// Without a compiler, rules are only interpreted.
pub fn enter(compiler: Option<Compiler>) {
    let called = env::args_os().next().unwrap_or_default();
    if let Some(name) = [WORKER_NAME, STARTER_NAME].into_iter().find(|name| called == *name) {
        serve::serve(name, compiler);
    }
    OWN.get_or_init(|| Sandbox::new(os::own_program()));
}

/// A chain's rules, which were admitted.
#[derive(Clone)]
pub struct Rules {
    /// A hash of the other fields.
    pub hash: [u8; 32],
    /// The binary module.
    pub module: Bytes,
    /// What one block may use.
    pub limits: Limits,
}

/// A set of workers. Clones share it.
#[derive(Clone)]
pub struct Sandbox {
    pool: Arc<Pool>,
    compiled: Arc<Compiled>,
    health: Arc<Health>,
    chain: Arc<str>,
    patience: Duration,
}

impl Sandbox {
    /// Its workers are processes of `program`, whose `main` begins with [`enter`].
    pub fn new(program: PathBuf) -> Self {
        let health = Arc::<Health>::default();
        Self {
            compiled: Arc::new(Compiled::new(program.clone(), health.clone())),
            pool: Arc::new(Pool::new(program)),
            health,
            chain: Arc::default(),
            patience: Duration::ZERO,
        }
    }

    /// The sandbox of this program, if that has called [`enter`].
    pub fn own() -> Option<Self> {
        OWN.get().cloned()
    }

    /// The same sandbox, for one chain's runs. Their workers serve no other chain, even if that has the
    /// same rules: a block that took a worker over could else forge that chain's verdicts.
    pub fn serving(&self, chain: &str) -> Self {
        Self { chain: chain.into(), ..self.clone() }
    }

    /// The same sandbox, for a block that may take this long on the reference core. Its native code is not
    /// given up sooner, however little fuel it has.
    pub fn allowing(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// From now on, native code is kept in this folder too, which other sandboxes may share. Whoever
    /// can write there decides verdicts. Only the first call counts.
    pub fn keep_code_in(&self, folder: PathBuf) {
        self.compiled.keep_in(folder);
    }

    /// Starts the process that workers are copied from, so that the first run need not. All workers get
    /// the priority of the thread that first calls this, or steps a run.
    pub fn prepare(&self) {
        self.pool.prepare();
    }

    /// Names all rules that blocks may soon come for. New ones are compiled in the background.
    pub fn expect(&self, all: Vec<Rules>) {
        self.compiled.expect(all);
    }

    /// Compiles rules now, and waits for that. Runs never need it.
    ///
    /// # Errors
    /// Says why they stay interpreted.
    pub fn compile(&self, rules: &Rules) -> Result<(), Fault> {
        self.compiled.compile(rules, compiled::MOST_TIME)
    }

    /// Has rules compiled in the background, unless that has failed. Says whether their code is there
    /// within `patience`. Only whoever must know a run's true time needs this.
    pub fn wait_for_code(&self, rules: &Rules, patience: Duration) -> bool {
        self.compiled.wait_for(rules, patience)
    }

    /// Begins a run. It takes a worker from its first step until it ends or is dropped, so the caller
    /// bounds the workers by the runs that it has under way.
    pub fn start(&self, rules: Rules, parent_head: [u8; 32], bundle: Bytes) -> Run {
        Run::new(self.clone(), rules, parent_head, bundle, Part::WHOLE)
    }

    /// The same for a block with mail.
    pub fn start_with_mail(
        &self,
        rules: Rules,
        parent_head: [u8; 32],
        body: Bytes,
        mail: Mail,
    ) -> Parts<Run> {
        let mut run = self.start(rules, parent_head, body);
        run.mail = Some(mail.into());
        Parts::whole(run)
    }

    /// The same for a block of one or more parts. Each part takes a worker.
    pub fn start_parts(
        &self,
        rules: &Rules,
        parent_head: [u8; 32],
        bundle: &Bytes,
        count: u8,
    ) -> Parts<Run> {
        Parts::new(count, |part| {
            Run::new(self.clone(), rules.clone(), parent_head, bundle.clone(), part)
        })
    }
}
