//! The facts on which a delivery may end.
//!
//! Backers' refusals are only the reason to ask: a group of ten may be all liars. An answer comes
//! from a proof, from a check on this machine, or from `faulty + 1` validators.

use super::{Ending, Undelivered};
use crate::{Client, Code, Draft, Error, RunError, Runner, blocking, draft::describes};
use lattice_protocol::{Header, MAX_BUNDLE_BYTES, Proof, RulingKind, RunTime, ValidatorIndex};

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
    /// number or with its parent's. That block's bundle is fetched if it may be a twin.
    pub async fn end_by_final(
        &self,
        header: &Header,
        proof: Proof,
    ) -> Option<Result<Proof, Undelivered>> {
        let end = against_final(header, proof.clone())?;
        let has_lost = matches!(end, Err(Undelivered::Undetermined(_)))
            && proof.header.number == header.number
            && Box::pin(self.is_twin(header, &proof)).await == Ok(false);
        Some(if has_lost { Err(lost_to(&proof.header, header)) } else { end })
    }

    async fn by_parent(&self, header: &Header) -> Option<Undelivered> {
        let number = header.number.checked_sub(1).filter(|&number| number > 0)?;
        match self.hasty().final_block(&header.chain, number).await {
            Ok(proof) => match against_final(header, proof.clone())?.err()? {
                Undelivered::Undetermined(_) if self.has_lost(header.parent, &proof).await => {
                    Some(Undelivered::Orphaned)
                }
                why => Some(why),
            },
            Err(error) if error.code() == Some(Code::Expired) => {
                let tip = self.polling().certain_chain(&header.chain).await.ok()?.finalized;
                let why = "the chain's final tip is not its parent, and that proof has expired";
                (tip.number == number && !header.extends(&tip))
                    .then(|| Undelivered::Undetermined(why.into()))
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

    /// How the block exceeds the time that it has now, on this machine, if it is known to.
    pub(super) async fn overrun(&self, draft: &Draft) -> Option<String> {
        let (header, bundle) = (draft.header.body.clone(), draft.bundle.clone());
        let terms = self.hasty().certain_chain(&header.chain).await.ok()?;
        let rules = self.hasty().rules(&header.chain, header.number, header.rules).await.ok()?;
        let declared_ms = header.time_ms(terms.allowance.reservation.cpu_ms);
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

fn lost_to(winner: &Header, header: &Header) -> Undelivered {
    if (winner.number, winner.parent) == (header.number, header.parent) {
        Undelivered::Refused(format!("it lost to its sibling {}", winner.id()))
    } else {
        Undelivered::Orphaned
    }
}

/// [`Client::end_by_final`], as far as headers tell.
fn against_final(header: &Header, proof: Proof) -> Option<Result<Proof, Undelivered>> {
    let (winner, id) = (&proof.header, proof.ruling.block);
    let may_be_its_parents_twin =
        winner.number < header.number && winner.head == header.parent_head;
    let has_its_body = crate::twins::have_one_body(header, winner, !proof.links.is_empty());
    let why = if winner == header {
        return Some(Ok(proof));
    } else if header.extends(&winner.tip()) {
        return None;
    } else if has_its_body == Some(true) {
        // A refusal would have its producer send the contents again.
        Undelivered::Undetermined(format!(
            "the same body is final as {id}, with other rules, time, parts or messages"
        ))
    } else if has_its_body.is_none() {
        Undelivered::Undetermined(format!("the final block {id} may be its twin"))
    } else if !proof.links.is_empty() && may_be_its_parents_twin {
        Undelivered::Undetermined(format!("the final block {id} may be its parent's twin"))
    } else if id != header.parent {
        lost_to(winner, header)
    } else if proof.links.is_empty() {
        Undelivered::Refused("it does not start from its parent's head".into())
    } else {
        // It may have crossed onto a twin that had other rules.
        Undelivered::RefusedByTerms("its parent is final with another head".into())
    };
    Some(Err(why))
}

#[cfg(test)]
#[test]
fn a_block_is_not_refused_for_being_final_with_another_stated_time() {
    let proof: Proof =
        serde_json::from_str(include_str!("../../../../golden/release-1/proof.json")).unwrap();
    let end = |header| against_final(&header, proof.clone()).unwrap().unwrap_err();
    let restated = Header { cpu_ms: Some(5), ..proof.header.clone() };
    let rival = Header { bundle_bytes: restated.bundle_bytes + 1, ..restated.clone() };
    // Bug 1012.
    let (rules, head) = (restated.chunk_root, lattice_protocol::Head::ZERO);
    let upgraded = Header { rules, head, ..proof.header.clone() };
    let other_bundle = Header { chunk_root: restated.rules, ..upgraded.clone() };
    // Bug 1825.
    let parted = Header { parts: 2.try_into().unwrap(), head, ..proof.header.clone() };
    assert!(matches!(end(parted), Undelivered::Undetermined(_)));
    assert!(matches!(end(upgraded), Undelivered::Undetermined(_)));
    assert!(matches!(end(other_bundle), Undelivered::Refused(_)));
    assert!(matches!(end(restated), Undelivered::Undetermined(_)));
    assert!(matches!(end(rival), Undelivered::Refused(_)));
}

/// Bug 520.
#[cfg(test)]
#[test]
fn a_block_is_not_orphaned_by_what_may_be_its_parents_twin() {
    use lattice_protocol::{Head, Link};
    let first: Proof =
        serde_json::from_str(include_str!("../../../../golden/release-1/proof.json")).unwrap();
    let (hash, left, came) = (first.genesis, Vec::new(), Vec::new());
    let link =
        Link { epoch: 2, predecessor: hash, rest: hash, opening: hash, left, came, closing: None };
    let later = Proof { links: vec![link], ..first.clone() };
    let (number, parent_head) = (first.header.number + 1, first.header.head);
    let child = Header { number, parent_head, ..first.header.clone() };
    let rivals_child = Header { parent_head: Head::ZERO, ..child.clone() };
    let end = |header, proof: &Proof| against_final(header, proof.clone()).unwrap().unwrap_err();
    assert!(matches!(end(&child, &later), Undelivered::Undetermined(_)));
    assert!(matches!(end(&child, &first), Undelivered::Orphaned));
    assert!(matches!(end(&rivals_child, &later), Undelivered::Orphaned));
}
