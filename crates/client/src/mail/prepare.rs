//! Making a bundle of a body and some letters. No sender's message may keep a chain from making blocks.

use crate::{RunError, Runner, Work};
use bytes::Bytes;
use lattice_executor::Invalid;
use lattice_mail::{Envelope, Letter, Mailbox, Offer, Opened};
use lattice_protocol::{ChainName, Head, Rules};
use std::cell::Cell;

/// After so many runs, no further sender is looked for, and the block takes what is known to work.
const MOST_RUNS: usize = 32;

/// A block that lacks its envelope.
pub struct Preparation {
    pub rules: Rules,
    pub parent_head: Head,
    /// The parent's.
    pub mailbox: Mailbox,
    pub time_ms: u64,
    pub body: Bytes,
    /// What the chain is allowed for a block.
    pub cpu_ms: u32,
}

pub struct Prepared {
    pub bundle: Bytes,
    pub opened: Opened,
    pub head: Head,
    /// The senders on whose next message the rules fail, and how.
    pub at_fault: Vec<(ChainName, String)>,
}

impl Preparation {
    /// Runs the rules, and blocks for that long.
    pub fn with_all(&self, runner: &Runner, letters: Vec<Letter>) -> Result<Prepared, RunError> {
        let Self { rules, parent_head, body, .. } = self;
        let open = Envelope::new(self.mailbox.clone(), self.time_ms, letters);
        Runner::within((Work::default(), self.cpu_ms), body.len(), || {
            let (ran, took, outbox) = runner.run_body(rules, *parent_head, &open, body)?;
            let mut envelope = open.clone();
            envelope.record(outbox);
            let (cost, bundle, limit) =
                (envelope.cost(), envelope.before(body), rules.limits.bundle_bytes);
            if ran.fuel - open.cost().fuel() + cost.fuel() > rules.limits.fuel {
                return Err(RunError::Invalid(Invalid::OutOfFuel.to_string()));
            } else if bundle.len() > limit as usize {
                let bytes = bundle.len();
                return Err(RunError::Invalid(format!(
                    "with its mail it has {bytes} bytes, and the chain allows {limit}"
                )));
            }
            let (opened, head) = (Opened::new(&bundle)?, ran.head);
            Ok((Prepared { bundle, opened, head, at_fault: Vec::new() }, took + cost.time()))
        })
    }

    /// The same, and if the rules fail, it finds the first message that makes them. That sender's
    /// messages end there, and the other senders' are tried again.
    pub fn with_most(&self, runner: &Runner, mut offer: Offer) -> Result<Prepared, RunError> {
        let runs = Cell::new(0);
        let attempt = |offer: &Offer, turns| {
            runs.update(|runs| runs + 1);
            match self.with_all(runner, offer.first(turns)) {
                Err(fault @ RunError::Fault(_)) => Err(fault),
                verdict => Ok(verdict),
            }
        };
        let (mut at_fault, mut best, mut good) = (Vec::new(), None, 0);
        loop {
            let mut bad = offer.turns.len();
            let mut why = match attempt(&offer, bad)? {
                Ok(prepared) => return Ok(Prepared { at_fault, ..prepared }),
                Err(why) if bad == good => {
                    return best.map(|it| Prepared { at_fault, ..it }).ok_or(why);
                }
                Err(why) => why,
            };
            let mut passing = match best.take() {
                Some(prepared) => prepared,
                // The body itself may be at fault.
                None => attempt(&offer, 0)?.map_err(|_| why.clone())?,
            };
            // Most faults are in a sender's first message, so the steps begin small.
            let mut step = 1;
            while bad - good > 1 {
                let middle = usize::midpoint(good, bad).min(good + step);
                step *= 2;
                match attempt(&offer, middle)? {
                    Ok(prepared) => (good, passing) = (middle, prepared),
                    Err(error) => (bad, why) = (middle, error),
                }
            }
            let (from, whole) = (offer.turns[good].clone(), offer.first(bad));
            // A sender is not to blame for what others have used up.
            if offer.stop_at(good).messages.is_empty() {
                let alone =
                    whole.into_iter().filter(|it| *it.sender() == from || it.messages.is_empty());
                if self.with_all(runner, alone.collect()).is_err() {
                    at_fault.push((from.clone(), why.to_string()));
                }
                offer.letters.remove(&from);
            }
            if runs.get() > MOST_RUNS {
                return Ok(Prepared { at_fault, ..passing });
            }
            best = Some(passing);
        }
    }
}
