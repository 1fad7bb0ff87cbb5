//! The roll of validators, and the making of the next key (R26, R27).

use crate::{Client, Error};
use bytes::Bytes;
use lattice_protocol::{
    Digest, PublicKey, ValidatorIndex, decode,
    turn::{Next, TurnInfo, part_digest},
};

/// A dealing among the most validators, or the cards and moves of a turn.
const MOST_PART_BYTES: usize = 2 << 20;

impl Client {
    /// One validator's word.
    pub async fn turn_at(&self, at: ValidatorIndex) -> Result<TurnInfo, Error> {
        self.get_state(crate::sizes::Size::Long, at, "/v1/turn?").await
    }

    /// The `part` of that which a third and one give alike.
    pub async fn turn<P: PartialEq>(&self, part: impl Fn(TurnInfo) -> P) -> Result<P, Error> {
        self.agreed(self.certain(), async |at| self.turn_at(at).await.map(&part)).await
    }

    /// Whether one of these keys has a seat, is admitted, or gets a seat in a turn that has begun.
    pub async fn expects(&self, keys: &[PublicKey]) -> Result<bool, Error> {
        let read = |info: TurnInfo| {
            let is_admitted =
                info.roll.admissions.iter().any(|it| keys.contains(&it.card.identity));
            (is_admitted, info.attempt.map(|it| it.next))
        };
        if keys.iter().any(|key| self.validator_set().index_of(key).is_some()) {
            return Ok(true);
        }
        match self.turn(read).await? {
            (false, Some(attempt)) => {
                let next: Next = decode(&self.turn_part(attempt).await?).map_err(Error::lie)?;
                Ok(next.cards.iter().any(|it| keys.contains(&it.identity)))
            }
            (is_admitted, _) => Ok(is_admitted),
        }
    }

    /// The word of any one validator that is synced.
    pub async fn glance_at_turn(&self) -> Result<TurnInfo, Error> {
        let client = self.hasty().polling();
        client.first(|at| client.turn_at(at)).await
    }

    /// A part of the present attempt, verified.
    pub async fn turn_part(&self, digest: Digest) -> Result<Bytes, Error> {
        let path = &format!("/v1/turn/parts/{digest}");
        let ask = async |at| {
            let part =
                self.get_bytes(at, path, MOST_PART_BYTES, self.0.config.request_time).await?;
            (part_digest(&part) == digest)
                .then_some(part)
                .ok_or_else(|| Error::lie("that is another part"))
        };
        self.hasty().first(ask).await
    }
}
