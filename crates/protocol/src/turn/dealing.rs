//! R27: what the relay chain carries while a few validators deal the next beacon key.

use super::{Card, Terms};
use crate::{
    BlsKey, BlsSignature, ByValidator, Digest, Location, Member, Signed, Signers, Statement,
    ValidatorIndex, ValidatorSet, chain::hex_blob,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Names a *part* of an attempt: the encoding of its [`Next`], of a [`Dealing`] or of a [`Reveal`].
pub fn part_digest(part: &[u8]) -> Digest {
    Digest::of("part of a turn", part)
}

/// How the next epoch differs from this one. A call fixes it, and its digest names the attempt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Next {
    /// This epoch's genesis hash.
    pub after: Digest,
    pub attempt: u32,
    pub left: Signers,
    /// The newcomers, and the keys that replace others.
    pub cards: Vec<Card>,
    pub moves: Vec<Signed<Location>>,
    pub terms: Option<Terms>,
}

/// A validator of the next epoch, as yet without a share.
#[derive(Clone, Debug)]
pub struct Player {
    pub member: Member,
    pub was: Option<ValidatorIndex>,
}

impl Next {
    /// In the next genesis's order, at the places that `old` and the cards give.
    pub fn players(&self, old: &ValidatorSet) -> Vec<Player> {
        let staying = (0..).zip(&old.genesis().validators).filter(|it| !self.left.contains(it.0));
        let seated = staying.map(|(index, member)| {
            let heir = self.cards.iter().find(|card| card.replaces == Some(member.identity));
            let Member { address, api, .. } = member.clone();
            let keys = heir.map_or_else(|| member.clone(), Card::member);
            Player { member: Member { address, api, ..keys }, was: Some(index) }
        });
        let new = self.cards.iter().filter(|card| card.replaces.is_none());
        let mut all =
            Vec::from_iter(seated.chain(new.map(|it| Player { member: it.member(), was: None })));
        all.sort_by_key(|player| player.member.identity);
        all
    }
}

/// One dealer's polynomial, and each player's share of it.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Dealing {
    pub attempt: Digest,
    pub dealer: ValidatorIndex,
    /// A quorum of coefficients, each as a [`BlsKey`], from the constant one up.
    #[serde(with = "hex_blob")]
    pub commitment: Bytes,
    /// Shows that the dealer knows the constant term, so that it cannot cancel the others'.
    pub possession: BlsSignature,
    /// See [`Lock`](super::Lock).
    pub ephemeral: BlsKey,
    /// For each player, the sum of its share and its pad.
    #[serde(with = "hex_blob")]
    pub shares: Bytes,
}

/// A player's word that these dealings hold true shares for it. Its next identity key signs.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Acks {
    pub player: ValidatorIndex,
    pub dealers: Signers,
    /// See [`Self::subject_of`].
    pub subject: Digest,
}

impl Acks {
    /// It binds all that the player has checked, so that it may take the dealings from anybody.
    /// `dealings` are their digests, by dealer.
    pub fn subject_of(attempt: Digest, dealings: &[Digest]) -> Digest {
        Digest::of("acked", &(attempt, dealings))
    }
}

/// Ends a dealing, with the shares of those who have not acked it.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Reveal {
    pub attempt: Digest,
    pub dealer: ValidatorIndex,
    pub players: Signers,
    #[serde(with = "hex_blob")]
    pub shares: Bytes,
}

impl Statement for Dealing {
    const KIND: &'static str = "dealing";
}

impl ByValidator for Dealing {
    fn validator(&self) -> ValidatorIndex {
        self.dealer
    }
}

impl Statement for Acks {
    const KIND: &'static str = "acks";
}

impl Statement for Reveal {
    const KIND: &'static str = "reveal";
}

impl ByValidator for Reveal {
    fn validator(&self) -> ValidatorIndex {
        self.dealer
    }
}

/// How far one dealing has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealt {
    pub dealer: ValidatorIndex,
    pub dealing: Digest,
    pub age_ms: u64,
    pub acked: Signers,
    pub reveal: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptInfo {
    /// The digest of its [`Next`].
    pub next: Digest,
    /// Those who may deal by now, by rank.
    pub dealers: Vec<ValidatorIndex>,
    /// First those that have ended, in the order of their reveals.
    pub dealt: Vec<Dealt>,
    /// It takes no steps while a successor is adopted, or after the closing.
    pub is_open: bool,
}
