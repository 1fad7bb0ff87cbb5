//! Seeing one block through to its end. The core's `Delivery` decides what to do, `driver` does it
//! over HTTP, and `diagnosis` holds every ending but the block's own proof.

mod diagnosis;
mod driver;
mod lineage;

pub(crate) use lineage::Lineage;

use crate::{Client, Draft};
use lattice_protocol::{AnyProof, BlockId, Candidate, Proof, ValidatorSet};
use lineage::{Fate, Own};
use tokio::time::Instant;

/// A block is called saved once it is included. That is not reported, since only a third and one can
/// tell it: see [`Client::wait_included`].
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub enum Progress {
    /// When a backer that did not turn it down later first agreed to take it. That is only known
    /// once the block is stored, so it is reported just before. If the proof comes first, it is when
    /// any backer first agreed.
    Accepted(Instant),
    /// Why it is not stored yet, every few seconds. Backers may lie, so this ends nothing.
    Delayed(String),
    /// Proxies in front of its backers do not let it through, which waiting seldom mends. No validator
    /// has signed that, so it ends nothing either.
    TurnedAway(String),
    /// Verified and recent: the bundle can be rebuilt whatever happens to a third of the validators.
    /// A sibling may be stored too, and take its place.
    Stored(Candidate),
}

/// Why a delivery ended without a finality proof of its id. Each end rests on a verified proof, a check
/// on this machine or the word of a third and one, or claims nothing.
///
/// Only [`Lost`](Self::Lost) frees the body for another parent. After any other end a twin may be final,
/// or become so: the same body on the same parent, signed with other rules, time, parts or messages.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undelivered {
    /// The final block `to` has another body in its place, or in an ancestor's.
    #[error("refused: it lost to {} {to}", if *is_sibling { "its sibling" } else { "the final block" })]
    Lost { to: BlockId, is_sibling: bool },
    /// Its body is final in its place, under the id in this verified proof.
    #[error("it is final as {}", .0.ruling.block)]
    Twin(Box<Proof>),
    /// It will never be final under this id, since it failed a check on this machine.
    #[error("refused: {0}")]
    Refused(String),
    /// The chain's terms do not allow it. Only a later chain update can undo that.
    #[error("refused by the chain's terms: {0}")]
    RefusedByTerms(String),
    /// The key that signed it is not a producer's. A block's id leaves the signer out, so this
    /// claims nothing about the block: another producer may make it final.
    #[error("not delivered under this key: {0}")]
    UnknownSigner(String),
    #[error("a dispute found it invalid")]
    Invalid,
    #[error("an ancestor will never be final")]
    Orphaned,
    /// It will never be final, valid or not. Its chain takes another block once it has been tried.
    #[error("{}", crate::wire::LAPSED)]
    Lapsed,
    /// This claims nothing: the block may be final, or may become so.
    #[error("it may or may not be final: {0}")]
    Undetermined(String),
    /// Its backers decline it for its time. This claims nothing either, since faster ones may sign.
    #[error(
        "it may or may not be final: {0}; put less work in it, or ask the registrar for more cpu_ms"
    )]
    TooSlow(String),
}

type Ending = Result<AnyProof, Undelivered>;

impl Client {
    /// Hands a block in and returns its first verified finality proof, through any outage. That is nearly
    /// always a quick one, and [`Client::wait_ruling`] then gives the other.
    ///
    /// Deliver a block's children while it is under way, through the same client. Delivering a block
    /// again is harmless. Dropping the future stops the effort, but the block may still become final.
    pub async fn deliver(
        &self,
        draft: &Draft,
        on_progress: impl Fn(Progress),
    ) -> Result<AnyProof, Undelivered> {
        self.see_through(draft, true, on_progress).await
    }

    /// The same, for the relay chain's ruling, which letters and later epochs need. It spares the
    /// network the quick proof.
    pub async fn deliver_ruled(
        &self,
        draft: &Draft,
        on_progress: impl Fn(Progress),
    ) -> Result<Proof, Undelivered> {
        match self.see_through(draft, false, on_progress).await? {
            AnyProof::Ruled(proof) => Ok(proof),
            AnyProof::Quick(_) => unreachable!("no backer was asked for one"),
        }
    }

    async fn see_through(
        &self,
        draft: &Draft,
        wants_quick: bool,
        on_progress: impl Fn(Progress),
    ) -> Ending {
        let header = &draft.header.body;
        let (own, parent) = {
            let mut lineage = self.0.lineage.lock();
            (Own(lineage.of(header.id())), lineage.of(header.parent))
        };
        let ending = match self.malformed(draft) {
            Some(why) => Err(why),
            None => {
                driver::run(self, (draft, wants_quick), &own, parent.subscribe(), on_progress).await
            }
        };
        own.reach(match &ending {
            Ok(_) | Err(Undelivered::Twin(_) | Undelivered::Undetermined(_)) => Fate::Unknown,
            Err(Undelivered::Lost { to, .. }) => Fate::Lost(*to),
            Err(
                Undelivered::RefusedByTerms(_)
                | Undelivered::UnknownSigner(_)
                | Undelivered::TooSlow(_),
            ) => Fate::RefusedByTerms,
            Err(
                Undelivered::Refused(_)
                | Undelivered::Invalid
                | Undelivered::Orphaned
                | Undelivered::Lapsed,
            ) => Fate::Dead,
        });
        ending
    }
}

/// Whether `candidate` shows that block `id` is backed twice and saved.
pub fn is_saved(validator_set: &ValidatorSet, id: BlockId, candidate: &Candidate) -> bool {
    let [first, second] = &candidate.backings;
    candidate.header.body.id() == id
        && candidate.header.check(validator_set).is_ok()
        && first.body.validator != second.body.validator
        && candidate.backings.iter().all(|b| b.body.block == id && b.check(validator_set).is_ok())
        && candidate.saved.check(validator_set, &candidate.header.saving()).is_ok()
}
