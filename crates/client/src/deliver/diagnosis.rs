//! Whether a block that is getting nowhere can still become final.
//!
//! Backers' refusals are only the reason to ask: a group of ten may be all liars. An answer comes
//! from a proof, from running the rules here, or from `faulty + 1` validators.

use super::{Undelivered, ending};
use crate::{Client, Code, Draft, Error, RunError, blocking, draft::describes};
use lattice_protocol::{Header, Proof, RulingKind};

/// Refusals that every honest validator gives alike, and that waiting does not cure.
const LASTING: [Code; 7] = [
    Code::UnknownChain,
    Code::UnknownProducer,
    Code::WrongRules,
    Code::EmptyBundle,
    Code::TooLarge,
    Code::BadSignature,
    Code::Expired,
];

/// Which questions are worth their cost.
#[derive(Clone, Copy, Debug)]
pub(super) struct Leads {
    /// No delivery here is following the parent.
    pub parent: bool,
    /// Backers object, or cannot be found.
    pub admission: bool,
}

impl Client {
    pub(super) async fn diagnosis(
        &self,
        draft: &Draft,
        leads: Leads,
    ) -> Option<Result<Proof, Undelivered>> {
        let header = &draft.header.body;
        if let Ok(proof) = self.hasty().final_block(&header.chain, header.number).await {
            return Some(against_final(header, proof));
        }
        if leads.parent && self.parent_is_dead(header).await {
            return Some(Err(Undelivered::Orphaned));
        }
        if !leads.admission {
            return None;
        }
        // A few are asked first, so that two lying backers cannot make us ask hundreds.
        for count in [self.witnesses(), self.certain()] {
            match self.agreed(count, |at| self.admission(at, &draft.header)).await {
                Err(Error::Problem(problem)) if LASTING.contains(&problem.code) => {
                    if count == self.certain() {
                        return Some(Err(Undelivered::Refused(problem.detail)));
                    }
                }
                _ => break,
            }
        }
        None
    }

    async fn parent_is_dead(&self, header: &Header) -> bool {
        if header.number <= 1 {
            return false;
        }
        match self.hasty().final_block(&header.chain, header.number - 1).await {
            Ok(proof) => !header.extends(&proof.header.tip()),
            Err(_) => {
                let ruling = self.hasty().ruling(header.parent).await;
                ruling.is_ok_and(|proof| proof.ruling.kind != RulingKind::Final)
            }
        }
    }

    /// R1, on this machine: why the block is invalid, if it is. `Err` is no verdict.
    pub(super) async fn flaw(&self, draft: &Draft) -> Result<Option<String>, ()> {
        let Draft { header, bundle } = draft.clone();
        let header = header.body;
        let rules =
            self.hasty().rules(&header.chain, header.number, header.rules).await.map_err(drop)?;
        let client = self.clone();
        blocking(move || {
            if !describes(client.validator_set(), &header, &bundle) {
                return Ok(Some("the header does not describe the bundle".into()));
            }
            match client.0.runner.run(&rules, header.parent_head, bundle) {
                Ok(ran) if ran.head == header.head => Ok(None),
                Ok(ran) => Ok(Some(format!("wrong head: the chain's rules give {}", ran.head))),
                Err(invalid @ RunError::Invalid(_)) => Ok(Some(invalid.to_string())),
                Err(RunError::Fault(_)) => Err(()),
            }
        })
        .await
    }
}

/// The end of `header`, given the proof of the final block with its number.
fn against_final(header: &Header, proof: Proof) -> Result<Proof, Undelivered> {
    if proof.header == *header {
        ending(proof)
    } else if proof.header.parent == header.parent {
        Err(Undelivered::Refused(format!("it lost to its sibling {}", proof.ruling.block)))
    } else {
        Err(Undelivered::Orphaned)
    }
}
