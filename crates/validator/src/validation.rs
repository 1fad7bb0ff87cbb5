//! R1: a verdict is a pure function of rules, header and bundle.

use crate::programs::Programs;
use bytes::Bytes;
use lattice_erasure::{Code, Encoding, ProvenChunk, RebuildError};
use lattice_executor::{Executor, Fault, Limits, Outcome, Program, Run};
use lattice_protocol::{ChainName, Header, ValidatorSet};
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

pub enum CheckStep {
    /// Only for [`Source::HandedIn`], and always before a verdict.
    Encoded(Arc<Encoding>),
    /// Nothing was done. Step again after [`Validation::prepare`].
    Uncompiled,
    Working,
    Done(Finding),
}

/// A check under way. Each step is a short slice of work, so that chains can share a worker.
pub trait Check: Send {
    fn step(&mut self) -> CheckStep;
}

/// Decides whether blocks are valid.
pub trait Validation: Send + Sync + 'static {
    /// Does no work yet.
    fn begin(&self, case: Case) -> Box<dyn Check>;

    /// Compiles a chain's rules. This may take seconds.
    fn prepare(&self, _chain: &ChainName, _rules: &Registered) {}
}

pub(crate) fn code(validator_set: &ValidatorSet) -> Code {
    Code::new(validator_set.thresholds().size(), validator_set.thresholds().data_chunks())
}

/// The honest validation.
#[derive(Clone)]
pub struct WasmValidation {
    code: Code,
    executor: Executor,
    programs: Arc<Mutex<Programs<Result<Program, Fault>>>>,
    timed: bool,
}

impl WasmValidation {
    /// Its slices are fixed amounts of fuel, so a simulation replays exactly.
    pub fn new(validator_set: Arc<ValidatorSet>, executor: Executor) -> Self {
        let programs = Arc::new(Mutex::new(Programs::new(PROGRAM_BYTES)));
        Self { code: code(&validator_set), executor, programs, timed: false }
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

impl Validation for WasmValidation {
    fn begin(&self, case: Case) -> Box<dyn Check> {
        let Case { header, rules, source } = case;
        Box::new(WasmCheck {
            validation: self.clone(),
            header,
            rules,
            phase: Phase::Opening(source),
        })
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

struct WasmCheck {
    validation: WasmValidation,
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

impl Check for WasmCheck {
    fn step(&mut self) -> CheckStep {
        match std::mem::replace(&mut self.phase, Phase::Over) {
            Phase::Opening(source) => match self.validation.program(&self.header, &self.rules) {
                Some(Ok(program)) => self.open(program, source),
                Some(Err(fault)) => CheckStep::Done(Finding::Fault(fault.to_string())),
                None => {
                    self.phase = Phase::Opening(source);
                    CheckStep::Uncompiled
                }
            },
            Phase::Opened(program, bundle) => self.start(&program, bundle),
            Phase::Running(bundle, run) => self.run(bundle, run),
            Phase::Over => CheckStep::Done(Finding::Fault("the check was already over".into())),
        }
    }
}

impl WasmCheck {
    fn open(&mut self, program: Program, source: Source) -> CheckStep {
        let (code, root) = (self.validation.code, self.header.chunk_root.0);
        let length = self.header.bundle_bytes as usize;
        match source {
            Source::HandedIn(bundle) if bundle.len() == length => {
                let encoding = code.encode_shared(bundle.clone());
                if encoding.root() != root {
                    return CheckStep::Done(Finding::WrongBundle);
                }
                self.phase = Phase::Opened(program, bundle);
                CheckStep::Encoded(Arc::new(encoding))
            }
            Source::Whole(bundle) if bundle.len() == length && code.root(&bundle) == root => {
                self.start(&program, bundle)
            }
            // A wrong root is a verdict only when the bundle came from proven chunks.
            Source::HandedIn(_) | Source::Whole(_) => CheckStep::Done(Finding::WrongBundle),
            Source::Chunks(chunks) => match code.rebuild(&root, length, &chunks) {
                Ok(bundle) => {
                    drop(chunks);
                    self.start(&program, bundle)
                }
                Err(RebuildError::TooFew) => {
                    CheckStep::Done(Finding::Fault("too few chunks".into()))
                }
                Err(RebuildError::BadEncoding) => CheckStep::Done(Finding::Invalid(
                    "its chunks are no encoding of a bundle".into(),
                )),
            },
        }
    }

    fn start(&mut self, program: &Program, bundle: Bytes) -> CheckStep {
        if self.rules.hash != self.header.rules {
            return CheckStep::Done(Finding::Fault("these are not the block's rules".into()));
        }
        let (parent, input) = (self.header.parent_head.0, bundle.clone());
        let run = if self.validation.timed {
            program.start_sliced(parent, input, FUEL_BETWEEN_CLOCKS)
        } else {
            program.start(parent, input)
        };
        self.run(bundle, Box::new(run))
    }

    fn run(&mut self, bundle: Bytes, mut run: Box<Run>) -> CheckStep {
        let end = self.validation.timed.then(|| Instant::now() + SLICE);
        let mut result = run.step();
        while result.is_none() && end.is_some_and(|end| Instant::now() < end) {
            result = run.step();
        }
        CheckStep::Done(match result {
            None => {
                self.phase = Phase::Running(bundle, run);
                return CheckStep::Working;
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
        let validation = WasmValidation::new(net.validator_set.clone(), Executor::new());
        let case = Case { header, rules: rules.clone(), source: Source::Whole(Bytes::new()) };
        let mut first = validation.begin(case.clone());
        assert!(matches!(
            [first.step(), first.step()],
            [CheckStep::Uncompiled, CheckStep::Uncompiled]
        ));
        validation.prepare(&chain(0), &rules);
        assert!(matches!(first.step(), CheckStep::Done(_)));
        assert!(matches!(validation.begin(case).step(), CheckStep::Done(_)));
    }
}
