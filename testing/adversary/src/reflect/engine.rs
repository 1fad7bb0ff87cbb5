//! The engine's votes and certificates have an encoding of their own, which no schema describes.

use super::field::{Field, Schema, Value};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize, schema::BorshSchemaContainer};
use bytes::Bytes;
use commonware_codec::{ReadExt, Write};
use commonware_consensus::{
    simplex::types::Proposal,
    types::{Epoch, Round, View},
};
use lattice_protocol::{Digest, EngineDigest, decode, encode};
use std::sync::LazyLock;

/// In the order of the engine's tags.
#[derive(Clone, Copy, PartialEq, BorshSchema, BorshSerialize, BorshDeserialize)]
enum Step {
    Notarize,
    Nullify,
    Finalize,
}

/// A vote or a certificate.
#[derive(BorshSchema, BorshSerialize, BorshDeserialize)]
struct Opened {
    step: Step,
    view: u64,
    parent: u64,
    payload: Digest,
    /// With the signer or the signers before it.
    signature: Bytes,
}

pub(super) fn schema() -> Schema {
    static SCHEMA: LazyLock<BorshSchemaContainer> =
        LazyLock::new(BorshSchemaContainer::for_type::<Opened>);
    &SCHEMA
}

/// Opens every vote and certificate in `field`.
pub(super) fn open_all(field: &mut Field) {
    if let Value::Bytes { bytes, counted: true } = &field.value
        && let Some(opened) = open(bytes.clone())
    {
        field.value = Value::Engine(Box::new(opened));
        return;
    }
    field.children_mut().iter_mut().for_each(open_all);
}

pub(super) fn open(mut rest: Bytes) -> Option<Field> {
    let step = decode(&[u8::read(&mut rest).ok()?]).ok()?;
    let (round, parent, payload) = if step == Step::Nullify {
        (Round::read(&mut rest).ok()?, 0, Digest::ZERO)
    } else {
        let proposal = Proposal::<EngineDigest>::read(&mut rest).ok()?;
        (proposal.round, proposal.parent.get(), Digest(proposal.payload.0))
    };
    if round.epoch() != Epoch::zero() {
        return None;
    }
    let opened = Opened { step, view: round.view().get(), parent, payload, signature: rest };
    let declaration = schema().declaration();
    Field::read(schema(), declaration, declaration, &mut encode(&opened).into())
}

pub(super) fn close(opened: &Field) -> Bytes {
    let Opened { step, view, parent, payload, signature } =
        decode(&opened.encode()).expect("edits keep to the schema");
    let round = Round::new(Epoch::zero(), View::new(view));
    let mut out = vec![step as u8];
    if step == Step::Nullify {
        round.write(&mut out);
    } else {
        Proposal::new(round, View::new(parent), EngineDigest::from(payload.0)).write(&mut out);
    }
    out.extend_from_slice(&signature);
    out.into()
}
