//! Proofs, and the evidence that there is none yet.
//!
//! A few validators can say "not final" of any block, and the core may be behind. So the gateway
//! says it only of a number above a final tip that is proven current just then. A stream of events only
//! asks again, and is spared that.

use super::{Gateway, State, questions::Care, quick::RULING_TIME};
use crate::folder::{DiskError, Folder};
use futures::FutureExt;
use lattice_client::Error;
use lattice_http::{Code, Problem, runs::Run, wire::BlockStatus};
use lattice_producer::{Answer, Ask, Event};
use lattice_protocol::{ChainName, Proof, RulingKind};
use parking_lot::Mutex;
use std::{path::Path, sync::Arc, time::Duration};
use tokio::time::timeout;

fn not_final(number: u64) -> Problem {
    Code::NotFinal.because(format!("block {number} is not final yet"))
}

fn as_due(problem: Problem) -> Problem {
    match problem.code {
        Code::NotFinal => Code::Unavailable.because("the proof has not been found yet"),
        _ => problem,
    }
}

/// A revival can meet only the last few, since each stops its chain for a trial.
const LAPSES_KEPT: u64 = 16;

/// Any reader can bring one, so an older one takes no later one's place, and none is written twice.
fn write_lapse(folder: &Folder, home: &Path, proof: &Proof) -> Result<(), DiskError> {
    static TURN: Mutex<()> = Mutex::new(());
    let path = home.join(format!("lapse-{}", proof.ruling.dropped % LAPSES_KEPT));
    let _turn = TURN.lock();
    let kept = crate::sealed::read(&path).ok().flatten();
    let kept = kept.and_then(|json| serde_json::from_slice::<Proof>(&json).ok());
    if kept
        .is_some_and(|it| it.genesis == proof.genesis && it.ruling.dropped >= proof.ruling.dropped)
    {
        return Ok(());
    }
    folder.write(&path, &serde_json::to_vec(proof).expect("a proof is plain data"))
}

impl Gateway {
    /// Before its team hears of it. If validators lose that relay block, only this keeps a revival from
    /// making the block final. A full disk must not hide the lapse, though.
    pub(super) async fn keep_if_lapse(&self, proof: &Proof) {
        if proof.ruling.kind == RulingKind::Lapsed {
            let (home, proof) = (self.home.clone(), proof.clone());
            if let Err(error) = self.on_disk(move |it| write_lapse(it, &home, &proof)).await {
                tracing::warn!(%error, "cannot keep the proof of a lapse");
            }
        }
    }

    /// The same for a proof that a reader is given, of a block that may have come by another hand.
    pub(super) async fn keep_if_own_lapse(&self, proof: &Proof) {
        if proof.header.chain == self.chain && proof.genesis == self.client.validator_set().hash() {
            self.keep_if_lapse(proof).await;
        }
    }

    /// The core has it before any reader does, so that no later answer contradicts it.
    pub(super) fn noted(&self, proof: Proof) -> Proof {
        if self.state.borrow().proof(proof.ruling.block).is_none() {
            self.change(|state| {
                state.keep(&proof);
                if proof.ruling.kind == RulingKind::Final && proof.header.chain == self.chain {
                    let answer = Ok(Answer::Proof(proof.clone()));
                    self.handle(state, Event::Answer(Ask::Final(proof.header.number), answer));
                }
            });
        }
        proof
    }

    /// For a reader who goes on from `first`, unless that proof is near at hand, or is the last.
    pub(super) fn run_from(self: Arc<Self>, name: &ChainName, first: u64) -> Option<Run<Proof>> {
        let is_kept = || self.archive.as_ref().is_some_and(|it| it.is_done_with(first));
        let is_needless = *name == self.chain && (first >= self.final_number() || is_kept());
        if is_needless || self.state.borrow().final_proof(name, first).is_some() {
            return None;
        }
        let name = name.clone();
        let run = async move {
            let proofs = self.questions.final_run(&name, first).await;
            proofs.into_iter().map(|it| self.noted(it)).collect()
        };
        Some(run.boxed())
    }

    /// One that is at hand, or else `fetch`'s, unless a delivery brings it meanwhile.
    async fn fetch_proof(
        &self,
        name: &ChainName,
        number: u64,
        fetch: impl Future<Output = Result<Proof, Error>>,
    ) -> Result<Proof, Problem> {
        let mut known = None;
        let is_known = |state: &State| {
            known = state.final_proof(name, number).cloned();
            known.is_some()
        };
        tokio::select! {
            biased;
            _ = self.until(Duration::MAX, is_known) => Ok(known.expect("it was waited for")),
            fetched = fetch => Ok(self.noted(fetched?)),
        }
    }

    /// The proof at a number of the gateway's chain that is known to be final. No reader delays it.
    pub(super) async fn due_proof(&self, number: u64) -> Result<Proof, Problem> {
        let (client, name) = (self.client.polling(), &self.chain);
        self.fetch_proof(name, number, client.final_block(name, number)).await.map_err(as_due)
    }

    /// `care` is for the tip on which a "not final" rests.
    pub(super) async fn wait_for_proof(
        &self,
        care: Care,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem> {
        if *name == self.chain {
            let wait = self.patience_for(number, wait);
            let is_final = self.until(wait, |state| state.core.final_number() >= number).await;
            if !is_final && care != Care::Current && self.is_moving() {
                return Err(not_final(number));
            }
        } else if !wait.is_zero() {
            match self.final_proof(Care::Polling, name, number).await {
                Err(problem) if problem.code == Code::NotFinal => {}
                answer => return answer,
            }
            if let Ok(proof) = timeout(wait, self.questions.wait_final_block(name, number)).await {
                return Ok(self.noted(proof));
            }
        }
        self.final_proof(care, name, number).await
    }

    async fn final_proof(
        &self,
        care: Care,
        name: &ChainName,
        number: u64,
    ) -> Result<Proof, Problem> {
        let fetch = || self.fetch_proof(name, number, self.questions.final_block(name, number));
        match fetch().await {
            Err(problem) if problem.code == Code::NotFinal => {}
            answer => return answer,
        }
        if self.questions.chain(name, care).await?.finalized.number < number {
            return Err(not_final(number));
        }
        match fetch().await {
            // It may be final by a quick proof that has come meanwhile.
            Err(problem) if problem.code == Code::NotFinal => {
                let ruling = timeout(RULING_TIME, self.questions.wait_final_block(name, number));
                ruling.await.map(|it| self.noted(it)).map_err(|_| as_due(problem))
            }
            answer => answer,
        }
    }

    /// The answer for a block whose proof was not found by its id.
    pub(super) async fn proof_by_number(&self, block: BlockStatus) -> Result<Proof, Problem> {
        let why = match self.final_proof(Care::Current, &block.chain, block.number).await {
            Ok(proof) if proof.ruling.block == block.id => return Ok(proof),
            Ok(proof) if self.final_twin(&block).await?.is_some() => return Ok(proof),
            Ok(proof) => format!("the final block with its number is {}", proof.ruling.block),
            Err(problem) if problem.code == Code::NotFinal => "the block is not final yet".into(),
            Err(problem) => return Err(problem),
        };
        Err(Code::NotFinal.because(why))
    }
}

/// Bug 4640. `migrate prove` takes any sealed proof that it finds in the directory.
#[cfg(test)]
#[test]
fn the_proof_of_a_lapse_is_kept_in_the_data_directory() {
    use lattice_relay::testing::{Net, chain};
    let (mut net, root) = (Net::new(4, 1), tempfile::tempdir().unwrap());
    let serial = net.include(&chain(0));
    let ruled = net.lapse(serial);
    let proof = net.proof(&ruled, 0);
    let folder = Folder::open(root.path(), &net.validator_set, &chain(0)).unwrap();
    let mut later = proof.clone();
    later.ruling.dropped += LAPSES_KEPT;
    for (written, expected) in [(&proof, &proof), (&later, &later), (&proof, &later)] {
        write_lapse(&folder, root.path(), written).unwrap();
        let kept = crate::sealed::read(&root.path().join("lapse-1")).unwrap().unwrap();
        assert_eq!(serde_json::from_slice::<Proof>(&kept).unwrap(), *expected);
    }
}
