//! The one file that the registrar signs. Each validator makes the successor's genesis from it, so
//! the registrar cannot choose any tip, key, module or punishment.

use crate::{
    Plan, convert,
    release_1::{Snapshot, Terms},
};
use anyhow::{Context, ensure};
use borsh::BorshSerialize;
use lattice_protocol::{
    ChainName, Digest, KeySigned, Offender, Opening, Proof, Signature, SigningKey, Statement,
    ValidatorSet,
};
use lattice_relay::{ProvenOffence, State};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contents {
    /// That of the successor's genesis. A file that names none was signed for version 2.
    #[serde(default = "unnamed_version")]
    pub version: u8,
    pub plan: Plan,
    /// Each chain's terms before the seal.
    pub terms: BTreeMap<ChainName, Terms>,
    /// Of the chains' tips.
    pub proofs: BTreeMap<ChainName, Proof>,
    /// As `/v1/offences` gave them.
    pub offences: Vec<Value>,
    #[serde(with = "hex")]
    pub snapshot: Vec<u8>,
}

fn unnamed_version() -> u8 {
    2
}

/// The contents of `carry-over.json`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Package {
    pub signature: Signature,
    pub contents: Contents,
}

/// The successor's genesis hash, and the addresses that it leaves out.
#[derive(BorshSerialize)]
struct CarryOver(Digest, Vec<(String, String)>);

impl Statement for CarryOver {
    const KIND: &'static str = "carry-over";
}

impl CarryOver {
    fn to(new: &ValidatorSet) -> Self {
        let members = new.genesis().validators.iter();
        Self(new.hash(), members.map(|it| (it.address.clone(), it.api.clone())).collect())
    }
}

impl Contents {
    /// Checks everything, and gives the network that follows `old`.
    pub fn successor(&self, old: &ValidatorSet) -> anyhow::Result<Arc<ValidatorSet>> {
        self.plan.check(old.genesis())?;
        let snapshot = Snapshot::read(old, &self.snapshot)?;
        snapshot.check_sealed()?;
        for name in self.plan.reservations.keys() {
            ensure!(
                self.terms.contains_key(name),
                "the plan reserves for {name}, which is no chain"
            );
        }
        let chains = snapshot.chains.iter().map(|sealed| {
            let name = &sealed.name;
            let former = self.terms.get(name);
            let former = former.with_context(|| format!("the terms of {name} were not noted"))?;
            let proof = self.proofs.get(name).cloned();
            let is_of_tip = |proof: &Proof| {
                proof.genesis == old.hash() && proof.verify(old) == Ok(sealed.finalized.id)
            };
            ensure!(proof.iter().all(is_of_tip), "the proof of {name}'s tip does not hold");
            convert::chain(self.version, &self.plan, &snapshot, sealed, former, proof)
        });
        let opening = Opening {
            height: snapshot.height,
            time_ms: snapshot.time_ms,
            chains: chains.collect::<anyhow::Result<_>>()?,
            disabled: offenders(old, &snapshot, &self.offences)?,
            awaited: None,
        };
        let new = ValidatorSet::new(convert::genesis(old, self.version, &self.plan, opening))?;
        State::genesis(&new).context("the chains do not fit the plan's settings")?;
        Ok(new)
    }

    pub fn sign(self, old: &ValidatorSet, key: &SigningKey) -> anyhow::Result<Package> {
        let signed = KeySigned::new(old, key, CarryOver::to(&*self.successor(old)?));
        Ok(Package { signature: signed.signature, contents: self })
    }
}

impl Package {
    /// As [`Contents::successor`], if the registrar of `old` has signed it.
    pub fn successor(&self, old: &ValidatorSet) -> anyhow::Result<Arc<ValidatorSet>> {
        let new = self.contents.successor(old)?;
        let (key, signature) = (old.genesis().registrar, self.signature);
        KeySigned { body: CarryOver::to(&new), key, signature }.check(old).context(
            "the registrar has not signed this, or has signed it with another release than this one",
        )?;
        Ok(new)
    }
}

/// Each disabled validator, with its verified evidence.
pub(crate) fn offenders(
    old: &ValidatorSet,
    snapshot: &Snapshot,
    offences: &[Value],
) -> anyhow::Result<Vec<Offender>> {
    let all = Vec::from_iter(offences.iter().flat_map(ProvenOffence::deserialize));
    let offender = |&validator| {
        let holds = |it: &&ProvenOffence| {
            it.offence.validator == validator && it.offence.verify(old, &it.proof).is_ok()
        };
        let found = all.iter().find(holds);
        let found =
            found.with_context(|| format!("no evidence against validator {validator} holds"))?;
        Ok(Offender { validator, evidence: serde_json::to_string(found)? })
    };
    snapshot.disabled.iter().map(offender).collect()
}
