//! R1: a verdict is a pure function of rules, header and bundle.

use crate::recent::Recent;
use bytes::Bytes;
use lattice_erasure::{Code, Encoding, ProvenChunk, RebuildError};
use lattice_executor::{Executor, Fault, Limits, Outcome, Program, Run};
use lattice_protocol::{Digest, Header, Roster};
use lattice_relay::Registered;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Compiled modules are kept up to this many bytes of source, counting small ones as larger.
const PROGRAM_BYTES: usize = 32 << 20;
const LEAST_PROGRAM_BYTES: usize = 32 << 10;
/// Fuel is not time: this much takes a tenth of a millisecond, or 25 for a pointer chase.
const FUEL_BETWEEN_CLOCKS: u64 = 1_000_000;
const SLICE: Duration = Duration::from_millis(25);

/// A block to be checked.
#[derive(Clone)]
pub struct Case {
    pub header: Header,
    pub rules: Arc<Registered>,
    pub source: Source,
}

/// Where the bundle comes from.
#[derive(Clone)]
pub enum Source {
    /// From its producer. The check yields the chunks, to be spread while the rules run.
    HandedIn(Bytes),
    /// From one validator, unproven.
    Whole(Bytes),
    Chunks(Vec<ProvenChunk>),
}

pub enum Finding {
    /// With the bundle.
    Valid(Bytes),
    Invalid(String),
    /// No verdict: someone sent bytes that are not this block's.
    WrongBundle,
    /// No verdict: this machine failed.
    Fault(String),
}

pub enum Step {
    /// Only for [`Source::HandedIn`], and always before a verdict.
    Encoded(Arc<Encoding>),
    Working,
    Done(Finding),
}

/// A check under way. Each step is a short slice of work, so that chains can share a worker.
pub trait Check: Send {
    fn step(&mut self) -> Step;
}

/// Decides whether blocks are valid.
pub trait Judge: Send + Sync + 'static {
    /// Does no work yet.
    fn begin(&self, case: Case) -> Box<dyn Check>;

    /// Gets ready for a chain's first block. This may take long.
    fn prepare(&self, _rules: &Registered) {}
}

pub(crate) fn code(roster: &Roster) -> Code {
    Code::new(roster.committee().size(), roster.committee().data_chunks())
}

/// The honest judge.
#[derive(Clone)]
pub struct Referee {
    code: Code,
    executor: Executor,
    programs: Arc<Mutex<Recent<Digest, Program>>>,
    timed: bool,
}

impl Referee {
    /// Its slices are fixed amounts of fuel, so a simulation replays exactly.
    pub fn new(roster: Arc<Roster>, executor: Executor) -> Self {
        let programs = Arc::new(Mutex::new(Recent::new(PROGRAM_BYTES)));
        Self { code: code(&roster), executor, programs, timed: false }
    }

    /// Cuts slices by the clock, which shares real workers more evenly. No verdict changes.
    pub fn timed(self) -> Self {
        Self { timed: true, ..self }
    }

    fn program(&self, registered: &Registered) -> Result<Program, Fault> {
        if let Some(program) = self.programs.lock().get(&registered.hash) {
            return Ok(program.clone());
        }
        let rules = &registered.rules;
        let limits = Limits { fuel: rules.limits.fuel, memory_bytes: rules.limits.memory_bytes };
        let program = self.executor.compile(&rules.module, limits)?;
        let weight = rules.module.len().max(LEAST_PROGRAM_BYTES);
        self.programs.lock().insert(registered.hash, program.clone(), weight);
        Ok(program)
    }
}

impl Judge for Referee {
    fn begin(&self, case: Case) -> Box<dyn Check> {
        let Case { header, rules, source } = case;
        Box::new(Trial { referee: self.clone(), header, rules, phase: Phase::Opening(source) })
    }

    fn prepare(&self, rules: &Registered) {
        // A fault now is met again, and reported, at the first check.
        let _ = self.program(rules);
    }
}

struct Trial {
    referee: Referee,
    header: Header,
    rules: Arc<Registered>,
    phase: Phase,
}

enum Phase {
    Opening(Source),
    /// The bundle re-encodes to the header's root.
    Opened(Bytes),
    Running(Bytes, Box<Run>),
    Over,
}

impl Check for Trial {
    fn step(&mut self) -> Step {
        match std::mem::replace(&mut self.phase, Phase::Over) {
            Phase::Opening(source) => self.open(source),
            Phase::Opened(bundle) => self.start(bundle),
            Phase::Running(bundle, run) => self.run(bundle, run),
            Phase::Over => Step::Done(Finding::Fault("the check was already over".into())),
        }
    }
}

impl Trial {
    fn open(&mut self, source: Source) -> Step {
        let (code, root) = (self.referee.code, self.header.chunk_root.0);
        let length = self.header.bundle_bytes as usize;
        match source {
            Source::HandedIn(bundle) if bundle.len() == length => {
                let encoding = code.encode(&bundle);
                if encoding.root() != root {
                    return Step::Done(Finding::WrongBundle);
                }
                self.phase = Phase::Opened(bundle);
                Step::Encoded(Arc::new(encoding))
            }
            Source::Whole(bundle) if bundle.len() == length && code.root(&bundle) == root => {
                self.start(bundle)
            }
            // A wrong root is a verdict only when the bundle came from proven chunks.
            Source::HandedIn(_) | Source::Whole(_) => Step::Done(Finding::WrongBundle),
            Source::Chunks(chunks) => match code.rebuild(&root, length, &chunks) {
                Ok(bundle) => {
                    drop(chunks);
                    self.start(bundle)
                }
                Err(RebuildError::TooFew) => Step::Done(Finding::Fault("too few chunks".into())),
                Err(RebuildError::BadEncoding) => {
                    Step::Done(Finding::Invalid("its chunks are no encoding of a bundle".into()))
                }
            },
        }
    }

    fn start(&mut self, bundle: Bytes) -> Step {
        if self.rules.hash != self.header.rules {
            return Step::Done(Finding::Fault("these are not the block's rules".into()));
        }
        match self.referee.program(&self.rules) {
            Ok(program) => {
                let (parent, input) = (self.header.parent_head.0, bundle.clone());
                let run = match self.referee.timed {
                    true => program.start_sliced(parent, input, FUEL_BETWEEN_CLOCKS),
                    false => program.start(parent, input),
                };
                self.run(bundle, Box::new(run))
            }
            Err(fault) => Step::Done(Finding::Fault(fault.to_string())),
        }
    }

    fn run(&mut self, bundle: Bytes, mut run: Box<Run>) -> Step {
        let end = self.referee.timed.then(|| Instant::now() + SLICE);
        let mut result = run.step();
        while result.is_none() && end.is_some_and(|end| Instant::now() < end) {
            result = run.step();
        }
        Step::Done(match result {
            None => {
                self.phase = Phase::Running(bundle, run);
                return Step::Working;
            }
            Some(Ok(Outcome::Head { head, .. })) if head == self.header.head.0 => {
                Finding::Valid(bundle)
            }
            Some(Ok(Outcome::Head { .. })) => {
                Finding::Invalid("the rules give another head".into())
            }
            Some(Ok(Outcome::Invalid(why))) => Finding::Invalid(why.to_string()),
            Some(Err(fault)) => Finding::Fault(fault.to_string()),
        })
    }
}
