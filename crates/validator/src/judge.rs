//! R1: a verdict is a pure function of rules, header and bundle.

use crate::programs::Programs;
use bytes::Bytes;
use lattice_erasure::{Code, Encoding, ProvenChunk, RebuildError};
use lattice_executor::{Executor, Fault, Limits, Outcome, Program, Run};
use lattice_protocol::{ChainName, Header, Roster};
use lattice_relay::Registered;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Compiled code is kept up to this size.
const PROGRAM_BYTES: usize = 128 << 20;
/// Fuel is not time: this much takes a tenth of a millisecond, or 5 for a pointer chase.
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
    /// Nothing was done. Step again after [`Judge::prepare`].
    Uncompiled,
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

    /// Compiles a chain's rules. This may take seconds.
    fn prepare(&self, _chain: &ChainName, _rules: &Registered) {}
}

pub(crate) fn code(roster: &Roster) -> Code {
    Code::new(roster.committee().size(), roster.committee().data_chunks())
}

/// The honest judge.
#[derive(Clone)]
pub struct Referee {
    code: Code,
    executor: Executor,
    programs: Arc<Mutex<Programs<Result<Program, Fault>>>>,
    timed: bool,
}

impl Referee {
    /// Its slices are fixed amounts of fuel, so a simulation replays exactly.
    pub fn new(roster: Arc<Roster>, executor: Executor) -> Self {
        let programs = Arc::new(Mutex::new(Programs::new(PROGRAM_BYTES)));
        Self { code: code(&roster), executor, programs, timed: false }
    }

    /// Cuts slices by the clock, which shares real workers more evenly. No verdict changes.
    pub fn timed(self) -> Self {
        Self { timed: true, ..self }
    }

    /// `None` until the rules are compiled. A fault is given once, so the next check tries again.
    fn program(&self, header: &Header, rules: &Registered) -> Option<Result<Program, Fault>> {
        let mut programs = self.programs.lock();
        let program = programs.get(&header.chain, &rules.hash)?;
        if program.is_err() {
            programs.remove(&header.chain, &rules.hash);
        }
        Some(program)
    }
}

impl Judge for Referee {
    fn begin(&self, case: Case) -> Box<dyn Check> {
        let Case { header, rules, source } = case;
        Box::new(Trial { referee: self.clone(), header, rules, phase: Phase::Opening(source) })
    }

    fn prepare(&self, chain: &ChainName, registered: &Registered) {
        if self.programs.lock().get(chain, &registered.hash).is_some() {
            return;
        }
        let rules = &registered.rules;
        let limits = Limits { fuel: rules.limits.fuel, memory_bytes: rules.limits.memory_bytes };
        let program = self.executor.compile(&rules.module, limits);
        let bytes = program.as_ref().map_or(0, Program::bytes);
        self.programs.lock().insert(chain, registered.hash, program, bytes);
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
    Opened(Program, Bytes),
    Running(Bytes, Box<Run>),
    Over,
}

impl Check for Trial {
    fn step(&mut self) -> Step {
        match std::mem::replace(&mut self.phase, Phase::Over) {
            Phase::Opening(source) => match self.referee.program(&self.header, &self.rules) {
                Some(Ok(program)) => self.open(program, source),
                Some(Err(fault)) => Step::Done(Finding::Fault(fault.to_string())),
                None => {
                    self.phase = Phase::Opening(source);
                    Step::Uncompiled
                }
            },
            Phase::Opened(program, bundle) => self.start(&program, bundle),
            Phase::Running(bundle, run) => self.run(bundle, run),
            Phase::Over => Step::Done(Finding::Fault("the check was already over".into())),
        }
    }
}

impl Trial {
    fn open(&mut self, program: Program, source: Source) -> Step {
        let (code, root) = (self.referee.code, self.header.chunk_root.0);
        let length = self.header.bundle_bytes as usize;
        match source {
            Source::HandedIn(bundle) if bundle.len() == length => {
                let encoding = code.encode(&bundle);
                if encoding.root() != root {
                    return Step::Done(Finding::WrongBundle);
                }
                self.phase = Phase::Opened(program, bundle);
                Step::Encoded(Arc::new(encoding))
            }
            Source::Whole(bundle) if bundle.len() == length && code.root(&bundle) == root => {
                self.start(&program, bundle)
            }
            // A wrong root is a verdict only when the bundle came from proven chunks.
            Source::HandedIn(_) | Source::Whole(_) => Step::Done(Finding::WrongBundle),
            Source::Chunks(chunks) => match code.rebuild(&root, length, &chunks) {
                Ok(bundle) => {
                    drop(chunks);
                    self.start(&program, bundle)
                }
                Err(RebuildError::TooFew) => Step::Done(Finding::Fault("too few chunks".into())),
                Err(RebuildError::BadEncoding) => {
                    Step::Done(Finding::Invalid("its chunks are no encoding of a bundle".into()))
                }
            },
        }
    }

    fn start(&mut self, program: &Program, bundle: Bytes) -> Step {
        if self.rules.hash != self.header.rules {
            return Step::Done(Finding::Fault("these are not the block's rules".into()));
        }
        let (parent, input) = (self.header.parent_head.0, bundle.clone());
        let run = if self.referee.timed {
            program.start_sliced(parent, input, FUEL_BETWEEN_CLOCKS)
        } else {
            program.start(parent, input)
        };
        self.run(bundle, Box::new(run))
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

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_relay::testing::{Net, chain};

    #[test]
    fn a_check_leaves_compiling_to_the_compiler_and_later_checks_reuse_its_work() {
        let mut net = Net::new(4, 1);
        net.include(&chain(0));
        let header = net.block(0).header.body.clone();
        let rules = net.state.chain(&chain(0)).unwrap().rules_at(1).clone();
        let referee = Referee::new(net.roster.clone(), Executor::new());
        let case = Case { header, rules: rules.clone(), source: Source::Whole(Bytes::new()) };
        let mut first = referee.begin(case.clone());
        assert!(matches!([first.step(), first.step()], [Step::Uncompiled, Step::Uncompiled]));
        referee.prepare(&chain(0), &rules);
        assert!(matches!(first.step(), Step::Done(_)));
        assert!(matches!(referee.begin(case).step(), Step::Done(_)));
    }
}
