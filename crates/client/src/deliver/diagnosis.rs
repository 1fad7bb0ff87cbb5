//! The facts on which a delivery may end.
//!
//! Backers' refusals are only the reason to ask: a group of ten may be all liars. An answer comes
//! from a proof, from a check on this machine, or from `faulty + 1` validators.

use super::Undelivered;
use crate::{
    Client, Code, Draft, Error, RunError, Runner, begins_a_line, blocking, draft::describes,
};
use lattice_protocol::{
    Header, MAX_BUNDLE_BYTES, Proof, RulingKind, RunTime, TimedRules, Tip, ValidatorIndex,
};

type Ending = Result<Proof, Undelivered>;

/// Refusals that follow from the chain's terms alone, so that only a chain update changes them.
/// Nothing changes that of a block which has outlived its time or its letters' proofs.
const BY_TERMS: [Code; 4] =
    [Code::WrongRules, Code::UnknownProducer, Code::TooLarge, Code::WrongMail];

impl Client {
    /// The end of a header that no chain would take.
    pub(super) fn malformed(&self, Draft { header, .. }: &Draft) -> Option<Undelivered> {
        if !(1..=MAX_BUNDLE_BYTES).contains(&header.body.bundle_bytes) {
            return Some(Undelivered::Refused(format!(
                "a bundle has 1 to {MAX_BUNDLE_BYTES} bytes"
            )));
        }
        let bad = header.check(self.validator_set()).err()?;
        Some(match self.validator_set().ancestry().any(|epoch| header.check(epoch).is_ok()) {
            true => Undelivered::Undetermined("it is signed for an earlier epoch".into()),
            false => Undelivered::Refused(bad.to_string()),
        })
    }

    /// The end of a block that is getting nowhere, if it has one. Its parent is looked at only if
    /// no delivery here is following that.
    pub(super) async fn diagnosis(&self, draft: &Draft, with_parent: bool) -> Option<Ending> {
        let header = &draft.header.body;
        match self.polling().final_block(&header.chain, header.number).await {
            Ok(proof) => return self.end_by_final(header, proof).await,
            // This claims nothing, but it takes `faulty + 1`, or liars could stop the work.
            Err(error) if matches!(error.code(), Some(Code::Expired | Code::UnknownChain)) => {
                return Some(Err(Undelivered::Undetermined(error.to_string())));
            }
            Err(_) => {}
        }
        if with_parent && let Some(why) = self.by_parent(header).await {
            return Some(Err(why));
        }
        self.by_terms(draft).await.map(Err)
    }

    /// The end of `header`, if it has one, given the verified proof of its chain's final block with its
    /// number or with its parent's.
    pub async fn end_by_final(
        &self,
        header: &Header,
        proof: Proof,
    ) -> Option<Result<Proof, Undelivered>> {
        let (winner, id) = (&proof.header, proof.ruling.block);
        if winner == header {
            return Some(Ok(proof));
        } else if winner.number < header.number {
            return after_final(header, winner.tip()).map(Err);
        }
        Some(Err(match Box::pin(self.is_final_as(header, winner)).await {
            Ok(Some(true)) => Undelivered::Twin(proof.into()),
            Ok(Some(false)) => {
                Undelivered::Lost { to: id, is_sibling: winner.parent == header.parent }
            }
            _ => Undelivered::Undetermined(format!("the final block {id} may be its twin")),
        }))
    }

    async fn by_parent(&self, header: &Header) -> Option<Undelivered> {
        let number = header.number.checked_sub(1).filter(|&number| number > 0)?;
        match self.hasty().final_block(&header.chain, number).await {
            Ok(proof) => after_final(header, proof.header.tip()),
            Err(error) if error.code() == Some(Code::Expired) => {
                let tip = self.polling().certain_chain(&header.chain).await.ok()?.finalized;
                after_final(header, tip).filter(|_| tip.number == number)
            }
            Err(_) => {
                let proof = self.hasty().ruling(header.parent).await.ok()?;
                proof.ruling.kind.is_drop().then_some(Undelivered::Orphaned)
            }
        }
    }

    async fn by_terms(&self, draft: &Draft) -> Option<Undelivered> {
        // A few are asked first, so that two lying backers cannot make us ask hundreds.
        let refusal = |client: Self, count| async move {
            let ask = |at| client.current_admission(at, draft);
            let refusal = client.agreed(count, ask).await.err()?;
            Some((refusal.code().filter(|code| BY_TERMS.contains(code))?, refusal.to_string()))
        };
        refusal(self.polling(), self.witnesses()).await?;
        Some(match (refusal(self.clone(), self.certain()).await?, draft.chain_updates) {
            ((_, why), None) => Undelivered::Undetermined(why),
            ((Code::UnknownProducer, why), _) => Undelivered::UnknownSigner(why),
            ((_, why), _) => Undelivered::RefusedByTerms(why),
        })
    }

    /// An honest validator that lags truly refuses a block of newer terms, so it must not count.
    async fn current_admission(&self, at: ValidatorIndex, draft: &Draft) -> Result<(), Error> {
        match self.admission(at, &draft.header).await {
            Err(Error::Problem(problem)) if problem.chain_updates < draft.chain_updates => {
                Err(Code::NotSynced.because("it has not seen the block's terms").into())
            }
            answer => answer,
        }
    }

    /// R1, on this machine: what is wrong with the block, if anything. `Err` is no verdict.
    pub(super) async fn flaw(&self, draft: &Draft) -> Result<Option<Undelivered>, ()> {
        let (header, bundle) = (draft.header.body.clone(), draft.bundle.clone());
        let rules =
            self.hasty().rules(&header.chain, header.number, header.rules).await.map_err(drop)?;
        let client = self.clone();
        blocking(move || {
            if !describes(client.validator_set(), &header, &bundle) {
                // Somebody else may have the right one.
                let why = "the header does not describe the bundle";
                return Ok(Some(Undelivered::Undetermined(why.into())));
            }
            let why = match client.run_block(&rules, &header, bundle) {
                Ok(ran) if ran.head == header.head => return Ok(None),
                Ok(ran) => format!("wrong head: the chain's rules give {}", ran.head),
                Err(invalid @ RunError::Invalid(_)) => invalid.to_string(),
                Err(RunError::Fault(_) | RunError::TooSlow { .. }) => return Err(()),
            };
            Ok(Some(Undelivered::Refused(why)))
        })
        .await
    }

    /// How the block exceeds its time, on this machine, if it is known to.
    pub(super) async fn overrun(&self, draft: &Draft) -> Option<String> {
        let (header, bundle) = (draft.header.body.clone(), draft.bundle.clone());
        let TimedRules { rules, cpu_ms } =
            self.hasty().timed_rules(&header.chain, header.number, header.rules).await.ok()?;
        let declared_ms = header.time_ms(cpu_ms);
        let time = RunTime::new(declared_ms, header.bundle_bytes, header.parts);
        let client = self.clone();
        let (_, took_ms) = blocking(move || {
            let run = || client.time_block(&rules, &header, bundle.clone());
            // Backers allow half as much again, but this machine may be faster than theirs.
            Runner::measure(&rules, time, time.ms, run)
        })
        .await
        .ok()?;
        (took_ms > time.ms).then(|| format!("take {took_ms} ms here, where it has {declared_ms}"))
    }
}

/// The end of a block, given the verified proof of that end.
pub(super) fn by_proof(proof: Proof) -> Ending {
    match proof.ruling.kind {
        RulingKind::Final => Ok(proof),
        RulingKind::Invalid => Err(Undelivered::Invalid),
        RulingKind::Orphaned => Err(Undelivered::Orphaned),
        RulingKind::Lapsed => Err(Undelivered::Lapsed),
        RulingKind::Upheld | RulingKind::Cleared | RulingKind::Convicted => {
            Err(Undelivered::Undetermined("that ruling is not its end".into()))
        }
    }
}

/// The end of `header`, if it has one, given the final block with its parent's number.
fn after_final(header: &Header, tip: Tip) -> Option<Undelivered> {
    let (parent, id) = (header.parent_tip(), tip.id);
    Some(if parent == tip {
        return None;
    } else if parent.id == id {
        // It may have crossed onto a twin that had other rules.
        Undelivered::RefusedByTerms("its parent is final with another head or line".into())
    } else if parent.line == tip.line {
        Undelivered::Undetermined(format!("its parent is final as {id}"))
    } else if begins_a_line(header) {
        Undelivered::Undetermined(format!("the final block {id} may be its parent's twin"))
    } else {
        Undelivered::Lost { to: id, is_sibling: false }
    })
}
