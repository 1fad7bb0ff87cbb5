//! Making a bundle of a body and some letters. No sender's message may keep a chain from making blocks.

use crate::{Client, Code, Error, RunError, Runner, Work, blocking};
use bytes::Bytes;
use lattice_executor::Invalid;
use lattice_mail::{Envelope, Ledger, Leeway, Letter, Mailbox, Offer, Opened, Source};
use lattice_protocol::{ChainName, Head, Rules};
use std::{cell::RefCell, collections::BTreeMap};
use tokio::runtime::Handle;

/// After so many runs, no further sender is looked for, and the block takes what is known to work.
const MOST_RUNS: usize = 32;

/// Finds the newest receipts for what a ledger counts, enough to free so many bytes if it can.
type Receipts<'a> = &'a dyn Fn(&Ledger, u64) -> Vec<Source>;

/// A block that lacks its envelope.
pub struct Preparation {
    pub rules: Rules,
    pub parent_head: Head,
    /// The parent's.
    pub mailbox: Mailbox,
    pub time_ms: u64,
    pub leeway: Leeway,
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
        self.with_receipts(runner, letters, &|_, _| Vec::new())
    }

    /// The same. If its messages have no room, it shows some of the `receipts`.
    pub fn with_receipts(
        &self,
        runner: &Runner,
        letters: Vec<Letter>,
        receipts: Receipts,
    ) -> Result<Prepared, RunError> {
        let Self { rules, parent_head, body, .. } = self;
        let mut open = Envelope::new(self.mailbox.clone(), self.time_ms, letters);
        open.leeway = self.leeway;
        Runner::within(rules, (Work::default(), self.cpu_ms), body.len(), || {
            let (ran, spent, outbox) = runner.run_body(rules, *parent_head, &open, body)?;
            let mut envelope = open.clone();
            envelope.record(outbox);
            envelope.make_room(receipts);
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
            Ok((
                Prepared { bundle, opened, head, at_fault: Vec::new() },
                super::with_mail(spent, &envelope),
            ))
        })
    }

    /// The same, and if the rules fail, it finds the first message that makes them. That sender's
    /// messages end there, and the other senders' are tried again.
    ///
    /// So it is with a message that makes them send to a chain which `is_invented`. If the body alone
    /// does that, the block is given all the same.
    pub fn with_most(
        &self,
        runner: &Runner,
        offer: Offer,
        mut is_invented: impl FnMut(&ChainName) -> bool,
    ) -> Result<Prepared, RunError> {
        let refusal = |block: &Opened| invented(block, &mut is_invented);
        self.with_most_unless(runner, offer, &|_, _| Vec::new(), refusal)
    }

    /// `refusal` says why a block's messages cannot be sent.
    fn with_most_unless(
        &self,
        runner: &Runner,
        mut offer: Offer,
        receipts: Receipts,
        refusal: impl FnMut(&Opened) -> Option<String>,
    ) -> Result<Prepared, RunError> {
        let mut search = Search { block: self, runner, receipts, refusal, runs: 0 };
        let why = match search.attempt(offer.first(offer.turns.len()))? {
            Ok(prepared) => return Ok(prepared),
            Err(why) => why,
        };
        let mut best = match self.with_receipts(runner, offer.first(0), receipts) {
            Ok(bare) if search.refused(&bare).is_some() => return Ok(bare),
            Ok(bare) => bare,
            // Even an empty letter takes fuel.
            Err(_) if offer.letters.values().any(|letter| letter.messages.is_empty()) => {
                offer.letters.retain(|_, letter| !letter.messages.is_empty());
                return self.with_most_unless(runner, offer, receipts, search.refusal);
            }
            Err(_) => return Err(why),
        };
        let (mut at_fault, mut good) = (Vec::new(), 0_usize);
        while good < offer.turns.len() && search.runs <= MOST_RUNS {
            // Most faults are in a sender's first message, so the steps begin small.
            let (mut bad, mut step) = (offer.turns.len(), 1);
            while bad - good > 1 {
                let middle = good.midpoint(bad).min(good + step);
                match search.attempt(offer.first(middle))? {
                    Ok(prepared) => (good, step, best) = (middle, 2 * step, prepared),
                    Err(_) => bad = middle,
                }
            }
            let (from, mut alone) = (offer.turns[good].clone(), offer.first(bad));
            if offer.stop_at(good).messages.is_empty() {
                offer.letters.remove(&from);
                // A sender is not to blame for what others have used up.
                alone.retain(|letter| *letter.sender() == from);
                at_fault.extend(search.attempt(alone)?.err().map(|why| (from, why.to_string())));
            }
            if good < offer.turns.len()
                && let Ok(all) = search.attempt(offer.first(offer.turns.len()))?
            {
                (good, best) = (offer.turns.len(), all);
            }
        }
        Ok(Prepared { at_fault, ..best })
    }
}

struct Search<'a, F> {
    block: &'a Preparation,
    runner: &'a Runner,
    receipts: Receipts<'a>,
    refusal: F,
    runs: usize,
}

impl<F: FnMut(&Opened) -> Option<String>> Search<'_, F> {
    /// The outer error is a fault of this machine, which tells nothing of the messages.
    fn attempt(&mut self, letters: Vec<Letter>) -> Result<Result<Prepared, RunError>, RunError> {
        self.runs += 1;
        match self.block.with_receipts(self.runner, letters, self.receipts) {
            Err(fault @ RunError::Fault(_)) => Err(fault),
            verdict => Ok(verdict.and_then(|it| self.refused(&it).map_or(Ok(it), Err))),
        }
    }

    fn refused(&mut self, prepared: &Prepared) -> Option<RunError> {
        (self.refusal)(&prepared.opened).map(RunError::Invalid)
    }
}

fn invented(block: &Opened, mut is_invented: impl FnMut(&ChainName) -> bool) -> Option<String> {
    block.envelope.opens().find(|name| is_invented(name)).map(unregistered)
}

fn unregistered(name: &ChainName) -> String {
    format!("the block sends to {name}, and no chain of that name is registered")
}

impl Client {
    /// [`Preparation::with_most`] for a chain's block with this number, which asks the network about each
    /// new receiver. It also leaves out a message whose reply finds no [room](Self::confirm_room).
    pub async fn with_most(
        &self,
        (chain, number): (ChainName, u64),
        block: Preparation,
        offer: Offer,
    ) -> Result<Prepared, RunError> {
        let (client, runtime, mut known) = (self.clone(), Handle::current(), BTreeMap::new());
        blocking(move || {
            let receipts = client.receipts_once(&runtime, &chain);
            block.with_most_unless(client.runner(), offer, &receipts, |block| {
                let is_invented = |name: &ChainName| {
                    let ask = || runtime.block_on(client.is_registered(name)) == Ok(false);
                    *known.entry(name.clone()).or_insert_with(ask)
                };
                invented(block, is_invented).or_else(|| {
                    let no = runtime.block_on(client.confirm_room((&chain, number), block)).err();
                    no.filter(|no| no.code() == Some(Code::Busy)).map(|no| no.to_string())
                })
            })
        })
        .await
    }

    /// [`Preparation::with_receipts`] for a chain's block.
    pub async fn with_all(
        &self,
        chain: ChainName,
        block: Preparation,
        letters: Vec<Letter>,
    ) -> Result<Prepared, RunError> {
        let (client, runtime) = (self.clone(), Handle::current());
        blocking(move || {
            block.with_receipts(client.runner(), letters, &client.receipts_once(&runtime, &chain))
        })
        .await
    }

    fn receipts_once(
        &self,
        runtime: &Handle,
        chain: &ChainName,
    ) -> impl Fn(&Ledger, u64) -> Vec<Source> {
        // The tries of a search share them. Once there were too few, all receivers have been asked.
        let known = RefCell::new((Vec::new(), false));
        move |ledger, bytes| {
            let is_enough =
                |all: &[Source]| all.iter().map(|it| ledger.frees(it)).sum::<u64>() >= bytes;
            let (found, is_all) = &mut *known.borrow_mut();
            if !*is_all && !is_enough(found) {
                *found = runtime.block_on(self.receipts(chain, ledger, bytes));
                *is_all = !is_enough(found);
            }
            found.clone()
        }
    }

    /// Fails unless all these chains are registered, since the relay chain would refuse their sender.
    pub async fn confirm_receivers(&self, names: &[ChainName]) -> Result<(), Error> {
        for name in names {
            if !self.is_registered(name).await? {
                return Err(Code::WrongMail.because(unregistered(name)).into());
            }
        }
        Ok(())
    }

    async fn is_registered(&self, name: &ChainName) -> Result<bool, Error> {
        match self.chain_proof(name, 0).await {
            Err(error) if error.code() == Some(Code::UnknownChain) => Ok(false),
            proof => proof.map(|_| true),
        }
    }
}
