//! The consensus engine's certificates, read and made without the engine. `docs/proofs.md` has the
//! layout, which every release shares.

use bytes::Bytes;
use lattice_protocol::{
    BlsSignature, Digest, Finalization, RelayHeader, Signers, ValidatorSet, decode, encode,
};

const NOTARIZATION: u8 = 0;
const FINALIZATION: u8 = 2;

/// A quorum's votes for one relay block, verified.
#[derive(Clone)]
pub struct Certificate {
    pub view: u64,
    /// The digest of the block's header.
    pub block: Digest,
    /// Otherwise the block is only notarized.
    pub is_final: bool,
    pub bytes: Bytes,
}

fn take_number(rest: &mut &[u8]) -> Option<u64> {
    let length = 1 + rest.iter().take(10).position(|byte| *byte < 0x80)?;
    let digits = rest.split_off(..length)?.iter().rev();
    Some(digits.fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
}

fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(crate) fn message(old: &ValidatorSet, is_final: bool, proposal: &[u8]) -> Vec<u8> {
    let kind = if is_final { b"_FINALIZE" } else { b"_NOTARIZE" };
    let namespace = [&old.namespace()[..], kind].concat();
    [&[namespace.len() as u8], &namespace[..], proposal].concat()
}

impl Certificate {
    /// A finalization in the engine's encoding of any certificate.
    pub fn encode(finalization: &Finalization) -> Bytes {
        [&[FINALIZATION], &finalization.0[..]].concat().into()
    }

    /// `None` unless it is genuine, for a block, and of a view after `view`.
    pub fn after(view: u64, old: &ValidatorSet, bytes: Bytes) -> Option<Self> {
        let (&kind, whole) = bytes.split_first()?;
        let rest = &mut &*whole;
        let [epoch, own_view, _parent] =
            [take_number(rest)?, take_number(rest)?, take_number(rest)?];
        if ![NOTARIZATION, FINALIZATION].contains(&kind) || epoch != 0 || own_view <= view {
            return None;
        }
        let (block, is_final) = (decode(rest.split_off(..32)?).ok()?, kind == FINALIZATION);
        let signed = message(old, is_final, &whole[..whole.len() - rest.len()]);
        let (bitmap, sum) = rest.get(size_of::<u64>()..)?.split_last_chunk()?;
        let has_signed =
            |at: &u16| bitmap.get(usize::from(at / 8)).is_some_and(|it| it >> (at % 8) & 1 == 1);
        let signers: Signers = old.thresholds().indices().filter(has_signed).collect();
        let holds = bitmap.len() == old.thresholds().size().div_ceil(8)
            && BlsSignature(*sum).is_quorums(old, &signers, &signed);
        holds.then(|| Self { view: own_view, block, is_final, bytes: bytes.clone() })
    }
}

/// A vote to finalize the header that closes a stopped epoch.
pub struct ClosingVote(Vec<u8>);

impl ClosingVote {
    /// The engine always runs in epoch 0. So this contradicts no vote that it has cast, and counts
    /// as none of them. Verifiers do not look at the epoch.
    const ENGINE_EPOCH: u64 = 1;

    pub fn on(header: &RelayHeader) -> Self {
        let mut proposal = Vec::new();
        for number in [Self::ENGINE_EPOCH, header.view, header.view - 1] {
            put_number(&mut proposal, number);
        }
        Self([proposal, encode(&header.digest())].concat())
    }

    /// What each validator signs.
    pub fn message(&self, old: &ValidatorSet) -> Vec<u8> {
        message(old, true, &self.0)
    }

    pub fn finalization(
        &self,
        old: &ValidatorSet,
        signers: &Signers,
        sum: BlsSignature,
    ) -> Finalization {
        let size = old.thresholds().size();
        let mut bitmap = vec![0; size.div_ceil(8)];
        signers.iter().for_each(|at| bitmap[usize::from(at / 8)] |= 1 << (at % 8));
        Finalization([&self.0[..], &(size as u64).to_be_bytes(), &bitmap, &sum.0].concat().into())
    }
}
