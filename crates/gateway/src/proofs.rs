//! Proofs, and the evidence that there is none yet.
//!
//! A few validators can say "not final" of any block, and the ledger may be old. So the gateway
//! says it only of a number above the final tip that a third and one give just then, each having
//! consulted a quorum. A stream of events only asks again, and spares them that.

use super::Gateway;
use lattice_client::Client;
use lattice_http::{Code, Problem, wire::BlockStatus};
use lattice_protocol::{ChainName, Proof};
use std::time::Duration;
use tokio::time::timeout;

/// Nearly every proof has one relay header. A liar can add all later ones, and it stays genuine.
const MOST_KEPT_HEADERS: usize = 16;

impl Gateway {
    /// A long proof is not kept, so the next reader gets another validator's.
    pub(super) fn noted(&self, proof: Proof) -> Proof {
        self.change(|ledger| {
            if proof.finality_certificate.headers.len() <= MOST_KEPT_HEADERS {
                ledger.proven(&self.chain, &proof);
            } else {
                ledger.raise_by(&self.chain, &proof);
            }
        });
        proof
    }

    async fn fetch_proof(&self, name: &ChainName, number: u64) -> Result<Proof, Problem> {
        let known = self.ledger.borrow().final_proof(name, number).cloned();
        match known {
            Some(proof) => Ok(proof),
            None => Ok(self.noted(self.client.polling().final_block(name, number).await?)),
        }
    }

    /// The proof at a number that is known to be final.
    pub(super) async fn due_proof(&self, name: &ChainName, number: u64) -> Result<Proof, Problem> {
        self.fetch_proof(name, number).await.map_err(|problem| match problem.code {
            Code::NotFinal => Code::Unavailable.because("the proof has not been found yet"),
            _ => problem,
        })
    }

    /// `asker` reads the tip on which a "not final" rests.
    pub(super) async fn wait_for_proof(
        &self,
        asker: &Client,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem> {
        if *name == self.chain {
            self.until(wait, |ledger| ledger.final_number() >= number).await;
        } else if !wait.is_zero() {
            match self.final_proof(&self.client.polling(), name, number).await {
                Err(problem) if problem.code == Code::NotFinal => {}
                answer => return answer,
            }
            if let Ok(proof) = timeout(wait, self.client.wait_final_block(name, number)).await {
                return Ok(self.noted(proof));
            }
        }
        self.final_proof(asker, name, number).await
    }

    async fn final_proof(
        &self,
        asker: &Client,
        name: &ChainName,
        number: u64,
    ) -> Result<Proof, Problem> {
        match self.fetch_proof(name, number).await {
            Err(problem) if problem.code == Code::NotFinal => {}
            answer => return answer,
        }
        if asker.certain_chain(name).await?.finalized.number < number {
            return Err(Code::NotFinal.because(format!("block {number} is not final yet")));
        }
        self.due_proof(name, number).await
    }

    /// The answer for a block whose proof was not found by its id.
    pub(super) async fn proof_by_number(&self, block: BlockStatus) -> Result<Proof, Problem> {
        let why = match self.final_proof(&self.client, &block.chain, block.number).await {
            Ok(proof) if proof.ruling.block == block.id => return Ok(proof),
            Ok(proof) => format!("the final block with its number is {}", proof.ruling.block),
            Err(problem) if problem.code == Code::NotFinal => "the block is not final yet".into(),
            Err(problem) => return Err(problem),
        };
        Err(Code::NotFinal.because(why))
    }
}
