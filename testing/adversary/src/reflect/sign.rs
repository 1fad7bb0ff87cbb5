//! Signs an edited message again, so that the checks behind its signatures are reached.
//!
//! A new kind of signed statement must be named here.

use super::{
    engine,
    field::{Field, Value},
};
use crate::double::Forger;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use lattice_consensus::wire;
use lattice_protocol::{
    AttestationVote, AvailabilityVote, Backing, Nonce, Signed, SigningKey, TicketCommitment,
    ValidatorIndex, ValidatorKeys, ValidatorSet, Votes, decode, encode,
};
use std::sync::Arc;

/// All that one validator can sign with.
pub struct Keys {
    validator_set: Arc<ValidatorSet>,
    keys: ValidatorKeys,
    identity: SigningKey,
    forger: Option<Forger>,
    me: ValidatorIndex,
}

impl Keys {
    pub fn new(validator_set: Arc<ValidatorSet>, keys: ValidatorKeys, me: ValidatorIndex) -> Self {
        let forger = Forger::new(&validator_set, &keys);
        Self { identity: keys.seed.identity(), validator_set, keys, forger, me }
    }

    /// Makes every statement and vote in `field` its own. Certificates stay as they are.
    pub fn sign(&self, field: &mut Field) {
        let Self { validator_set, identity, keys, me, .. } = self;
        if let Value::Engine(opened) = &mut field.value {
            let signed = wire::vote(&engine::close(opened))
                .and_then(|vote| self.forger.as_ref()?.sign(vote))
                .and_then(engine::open);
            if let Some(signed) = signed {
                **opened = signed;
            }
            return;
        }
        macro_rules! statements {
            ($($statement:ident),*) => {$(
                replace(field, |old: Signed<$statement>| {
                    Signed::new(validator_set, identity, $statement { validator: *me, ..old.body })
                });
            )*};
        }
        statements!(Backing, Votes, Nonce, TicketCommitment);
        replace(field, |old: AvailabilityVote| {
            AvailabilityVote::new(validator_set, keys, old.saving, old.tick)
        });
        replace(field, |old: AttestationVote| old.attestation.vote(validator_set, keys));
        field.children_mut().iter_mut().for_each(|child| self.sign(child));
    }
}

/// If `field` is a `T`, puts the encoding of another in its place.
fn replace<T: BorshSchema + BorshSerialize + BorshDeserialize>(
    field: &mut Field,
    new: impl FnOnce(T) -> T,
) {
    let has_signature = field.children().last().is_some_and(|last| last.name == "signature");
    if has_signature
        && field.declaration == T::declaration()
        && let Ok(old) = decode(&field.encode())
    {
        field.value = Value::Bytes { bytes: encode(&new(old)).into(), counted: false };
    }
}
