//! Validators' signatures on one message, gathered until they can be combined.
//!
//! Checking only the combination is hundreds of times cheaper than checking its parts, so that is
//! tried first. But liars could then spoil one try after another, each with one new forgery. So
//! after the first failure only proven signatures are combined, and each is checked once.

use crate::{Claim, Digest, PartialSignature, Signers, ValidatorIndex, bls};
use blst::MultiPoint;
use std::collections::BTreeMap;

/// The result of checking signatures that could not be combined.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sifted {
    pub good: Vec<ValidatorIndex>,
    pub bad: Vec<ValidatorIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trust {
    Unchecked,
    Proven,
    /// Its signer has forged before, so it is not worth a check while others may suffice.
    Deferred,
    Forged,
}

#[derive(Clone, Debug, Default)]
pub struct Partials {
    signatures: BTreeMap<ValidatorIndex, (PartialSignature, Trust)>,
    usable: usize,
    is_spoiled: bool,
}

impl Partials {
    /// A signer's first signature counts, unless it was forged or set aside. A bare quorum needs
    /// everybody, even one whose key file was wrong a moment ago.
    pub(crate) fn add(&mut self, signer: ValidatorIndex, signature: PartialSignature) {
        if !self.contains(signer) {
            self.signatures.insert(signer, (signature, Trust::Unchecked));
            self.usable += 1;
        }
    }

    /// Whether this signer's signature is proven or may be good, and is not deferred.
    pub fn contains(&self, signer: ValidatorIndex) -> bool {
        matches!(self.signatures.get(&signer), Some((_, Trust::Unchecked | Trust::Proven)))
    }

    /// How many it [contains](Self::contains).
    pub fn count(&self) -> usize {
        self.usable
    }

    /// Sets a known forger's signature aside, until [`Self::admit_deferred`].
    pub fn defer(&mut self, signer: ValidatorIndex) {
        self.settle(signer, Trust::Deferred);
    }

    /// For when the others have not sufficed. Whether there were any.
    pub fn admit_deferred(&mut self) -> bool {
        let before = self.usable;
        for (_, trust) in self.signatures.values_mut().filter(|one| one.1 == Trust::Deferred) {
            *trust = Trust::Unchecked;
            self.usable += 1;
        }
        self.is_spoiled |= self.usable > before;
        self.usable > before
    }

    /// Whether another try could now end differently.
    pub fn learn(&mut self, sifted: &Sifted) -> bool {
        self.is_spoiled = true;
        sifted.good.iter().for_each(|&signer| self.settle(signer, Trust::Proven));
        sifted.bad.iter().for_each(|&signer| self.settle(signer, Trust::Forged));
        *sifted != Sifted::default()
    }

    fn settle(&mut self, signer: ValidatorIndex, settled: Trust) {
        if let Some((_, trust @ Trust::Unchecked)) = self.signatures.get_mut(&signer) {
            *trust = settled;
            self.usable -= usize::from(settled != Trust::Proven);
        }
    }

    /// The sum of those that are `wanted`, as [`Self::combine`] will first try it, unless a try has failed.
    pub(crate) fn claim(
        &self,
        message: Digest,
        wanted: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<Claim> {
        let all = self.signatures.iter().filter(|_| !self.is_spoiled);
        let all = all.filter(|(signer, one)| one.1 == Trust::Unchecked && wanted(**signer));
        let (signers, points): (Vec<_>, Vec<_>) =
            all.filter_map(|(&signer, one)| Some((signer, one.0.point()?))).unzip();
        let signature = (!points.is_empty()).then(|| points.add())?.to_signature().into();
        Some(Claim { message, signers: signers.into_iter().collect(), signature })
    }

    /// Gives `join` the signatures of at least `needed` validators outside `except`. If it finds
    /// the result wrong, or too few are proven, this checks those that are still unchecked.
    pub(crate) fn combine<T>(
        &self,
        message: &bls::Hashed,
        key: impl Fn(ValidatorIndex) -> Option<bls::PublicKey>,
        (needed, except): (usize, &Signers),
        join: impl FnOnce(&[(ValidatorIndex, bls::Signature)]) -> Option<T>,
    ) -> Result<T, Sifted> {
        let with = |wanted: Trust| {
            let all = self.signatures.iter().filter(|(signer, _)| !except.contains(**signer));
            all.filter(move |(_, one)| one.1 == wanted).map(|(&signer, one)| (signer, one.0))
        };
        let usable = with(if self.is_spoiled { Trust::Proven } else { Trust::Unchecked });
        if usable.clone().count() >= needed {
            let points: Vec<_> = usable.filter_map(|(v, one)| Some((v, one.point()?))).collect();
            if let Some(combined) = (points.len() >= needed).then(|| join(&points)).flatten() {
                return Ok(combined);
            }
        }
        let (mut parts, mut bad) = (Vec::new(), Vec::new());
        for (signer, signature) in with(Trust::Unchecked) {
            match key(signer).zip(signature.point()) {
                Some((key, point)) => parts.push((signer, key, point)),
                None => bad.push(signer),
            }
        }
        bad.extend(bls::culprits(message, &parts));
        let good = parts.iter().map(|part| part.0).filter(|signer| !bad.contains(signer)).collect();
        Err(Sifted { good, bad })
    }
}
