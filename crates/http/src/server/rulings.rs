//! Reads of a ruling. A pending block may have a quick proof, so nobody is told that it is not final.

use super::{Hint, Site};
use crate::{Code, Problem, wire::Stage};
use lattice_protocol::{BlockId, ChainName, Proof};
use std::time::Duration;

/// A ruling follows its quick proof by one relay block. The library gives a whole read 5 s.
const RULING_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    Block(BlockId),
    Number(&'a ChainName, u64),
}

impl Site {
    /// The ruling on a block, or on the final block with a number.
    pub(super) async fn ruling(
        &self,
        subject: Subject<'_>,
        (wait, Hint { hint }): (Duration, Hint),
    ) -> Result<Proof, Problem> {
        let read = |wait| match subject {
            Subject::Block(id) => self.reads.ruling(id, wait),
            Subject::Number(name, number) => self.reads.final_block(name, number, wait),
        };
        let denial = match self.denying((wait, Hint { hint }), read).await {
            Err(no) if no.code == Code::NotFinal && !hint => no,
            answer => return answer,
        };
        let unless_pending = async {
            if !self.is_included(subject).await? {
                return Err(denial);
            }
            read(RULING_TIME.saturating_sub(wait)).await.map_err(|no| match no.code {
                Code::NotFinal => Code::Unavailable
                    .because("the block is included, and the relay chain has not ruled on it yet"),
                _ => no,
            })
        };
        self.admitted(unless_pending).await
    }

    /// Call it after [`Reads::refresh`](super::Reads::refresh).
    async fn is_included(&self, subject: Subject<'_>) -> Result<bool, Problem> {
        Ok(match subject {
            Subject::Block(id) => {
                let hint = Hint { hint: self.reads.has_state() };
                let status = self.reads.block(id, Stage::Received, Duration::ZERO, hint).await?;
                (Stage::Saved..=Stage::Final).contains(&status.stage)
            }
            Subject::Number(name, number) => {
                self.reads.chain(name).await?.included.number >= number
            }
        })
    }
}
