//! The quick proof, which only a block's backers give, and only to whoever waits for it.
//!
//! The relay chain rules on the block a little later. Until then a current read shows it only as
//! included, so the client [remembers](crate::Memory) the higher tip.

use crate::{Client, Error, blocking, sizes::Size};
use lattice_protocol::{BlockId, ProofError, QuickProof, ValidatorIndex};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// How long a backer may hold the poll. It answers sooner when the block has ended.
const WAIT: Duration = Duration::from_secs(20);

impl Client {
    /// A block's verified quick proof, from one of its backers, which may wait for it. A refusal
    /// claims nothing.
    pub async fn quick_proof_at(
        &self,
        backer: ValidatorIndex,
        id: BlockId,
        wait: Duration,
    ) -> Result<QuickProof, Error> {
        let own = self.validator_set().clone();
        // A genesis lacks its predecessor's closing, which the last link brings.
        let is_linked = own.is_linked();
        let since = own.epoch() - u32::from(!is_linked);
        let path = format!("/v1/blocks/{id}/quick-proof?since={since}&");
        let given: QuickProof = self.poll(Size::Proof, backer, &path, wait).await?;
        // A later epoch's would be of a twin. A liar could also leave out the links, or pad them.
        if given.header.id() != id || given.genesis != own.hash() {
            return Err(Error::lie("that is not the block's quick proof"));
        }
        let links = Vec::from_iter(given.links.last().filter(|_| !is_linked).cloned());
        let bare = QuickProof { links, ..given };
        let verify = move || {
            bare.verify(&own)?;
            let proof = QuickProof { links: own.links(), ..bare };
            own.is_linked().then_some(proof).ok_or(ProofError::OtherGenesis)
        };
        let proof = blocking(verify).await.map_err(Error::lie)?;
        self.memory().send_if_modified(|it| it.note_quick(&proof.header.chain, proof.header.tip()));
        Ok(proof)
    }

    /// Keeps a poll open at this backer, for as long as it takes. Some blocks get no quick proof, so
    /// wait for the ruling beside it.
    pub async fn wait_quick_proof(&self, backer: ValidatorIndex, id: BlockId) -> QuickProof {
        loop {
            let again = Instant::now() + self.0.config.poll_time;
            match self.quick_proof_at(backer, id, WAIT).await {
                Ok(proof) => return proof,
                Err(Error::Lie(_)) => {
                    self.0.peers.lock().avoid(backer);
                    return std::future::pending().await;
                }
                Err(_) => sleep_until(again).await,
            }
        }
    }
}
