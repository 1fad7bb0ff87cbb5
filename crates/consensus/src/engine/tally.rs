//! Signatures on one statement, until they add up.

use lattice_protocol::{BlsSignature, Signers, ValidatorIndex, ValidatorSet};

#[derive(Default)]
pub struct Tally {
    heard: Signers,
    /// Their sum holds.
    sifted: Vec<(ValidatorIndex, BlsSignature)>,
    unchecked: Vec<(ValidatorIndex, BlsSignature)>,
    /// Those of known forgers, which count only when the others have not sufficed.
    aside: Vec<(ValidatorIndex, BlsSignature)>,
}

impl Tally {
    /// Each peer has one try.
    pub fn add(&mut self, signed: (ValidatorIndex, BlsSignature), sets_aside: bool) {
        if self.heard.insert(signed.0) {
            if sets_aside { &mut self.aside } else { &mut self.unchecked }.push(signed);
        }
    }

    pub fn admit_those_set_aside(&mut self) {
        self.unchecked.append(&mut self.aside);
    }

    pub fn heard(&self) -> usize {
        self.heard.len()
    }

    /// The forgers that were found, and the sum if it has `needed` signers.
    pub fn add_up(
        &mut self,
        validator_set: &ValidatorSet,
        statement: impl FnOnce() -> Vec<u8>,
        needed: usize,
    ) -> (Vec<ValidatorIndex>, Option<(Signers, BlsSignature)>) {
        if self.sifted.len() + self.unchecked.len() < needed {
            return (Vec::new(), None);
        }
        let statement = statement();
        // Most of the work is unpacking the signatures, which a search for forgers would do twice.
        if self.sifted.is_empty()
            && let Some((signers, sum)) = sum_of(&self.unchecked)
            && sum.is_sum_of(validator_set, &signers, &statement)
        {
            self.sifted = std::mem::take(&mut self.unchecked);
            return (Vec::new(), Some((signers, sum)));
        }
        let forgers = BlsSignature::spoilers(validator_set, &statement, self.unchecked.clone());
        self.sifted.extend(self.unchecked.drain(..).filter(|(one, _)| !forgers.contains(one)));
        (forgers, (self.sifted.len() >= needed).then(|| sum_of(&self.sifted)).flatten())
    }
}

fn sum_of(all: &[(ValidatorIndex, BlsSignature)]) -> Option<(Signers, BlsSignature)> {
    let sum = BlsSignature::sum(all.iter().map(|(_, signature)| *signature))?;
    Some((all.iter().map(|(signer, _)| *signer).collect(), sum))
}
