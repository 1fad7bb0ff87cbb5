//! The answers to the core's questions. The library has verified each.

use crate::{Gateway, archive::or_network, fates::if_known};
use lattice_client::{Glimpse, ProvenChain, blocking};
use lattice_http::{Code, Problem, wire::BlockStatus};
use lattice_producer::{Answer, Ask, Event, Proven, disk_fails};
use lattice_protocol::{BlockId, Header, Proof, SignedHeader, Tip};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// The core asks again if it still wants a proof after so long.
const POLL_TIME: Duration = Duration::from_secs(20);

fn passing(why: impl std::fmt::Display) -> Problem {
    Code::Unavailable.because(why)
}

impl Gateway {
    pub(super) async fn ask(self: Arc<Self>, ask: Ask) {
        let answer = self.across(|it| async move { Box::pin(it.answer(ask)).await }).await;
        self.newest().tell(Event::Answer(ask, answer));
    }

    async fn answer(&self, ask: Ask) -> Result<Answer, Problem> {
        let (client, own) = (&self.client, self.client.validator_set().epoch());
        match ask {
            Ask::Look(_) | Ask::News => self.look(Vec::new()).await,
            Ask::Glance(_) => {
                let line = self.state.borrow().core.line();
                self.look(line).await
            }
            Ask::Final(number) => self.await_proof(number).await.map(Answer::Proof),
            Ask::Ruling(id) => {
                let proof = client.polling().ruling(id).await?;
                self.keep_if_lapse(&proof).await;
                Ok(Answer::Proof(self.noted(proof)))
            }
            Ask::Header(id, Some(_)) => self.parent_header(id).await.map(Answer::Header),
            Ask::Header(id, None) => Ok(Answer::Header(client.header_of(id).await?)),
            Ask::Group(epoch) if epoch == own => {
                let [members, spares] = client.backers(&self.chain).await?;
                Ok(Answer::Group { members, spares })
            }
            Ask::Group(_) => Err(passing("that epoch is over")),
            Ask::Recent(tick) => Ok(client.confirm_tick(tick).await.map(|()| Answer::Recent)?),
            Ask::Held(epoch) => self.held_in(epoch).await,
            Ask::HeldSince(_) => self.held_now().await,
            Ask::Stored(epoch, id) => self.stored(epoch, id).await.map(Answer::Bundle),
            Ask::Refusal(id) => {
                let refusal = self.refusal(id).await;
                refusal.map(Answer::Refusal).ok_or_else(|| passing("its terms allow it"))
            }
            Ask::Bundle(key, reader) => {
                let log = self.log.clone();
                let read = blocking(move || log.bundle(key, reader.is_some())).await;
                read.map(Answer::Bundle).map_err(|error| {
                    tracing::debug!(%error, "a queued bundle cannot be read");
                    disk_fails()
                })
            }
        }
    }

    /// Without a `line` it is a full one.
    async fn look(&self, line: Vec<Tip>) -> Result<Answer, Problem> {
        let looked = match self.known() {
            Some(known) => self.client.glance_at(&self.chain, known, line).await,
            None => self.client.vouched_chain(&self.chain, None).await.map(Glimpse::Chain),
        };
        match looked {
            Ok(Glimpse::Chain(chain)) => Ok(self.answer_with(chain)),
            Ok(Glimpse::OwnLine(tip)) => Ok(Answer::OwnLine(tip)),
            Err(denial) if denial.code() == Some(Code::UnknownChain) => Err(denial.into()),
            Err(error) => Err(passing(error)),
        }
    }

    /// The chain as the core has it, if that is of this epoch.
    pub(crate) fn known(&self) -> Option<ProvenChain> {
        let state = self.state.borrow();
        let own =
            state.core.proven().filter(|it| it.epoch() == self.client.validator_set().epoch());
        own.map(|it| ProvenChain { height: it.height, info: it.chain.clone() })
    }

    pub(super) fn answer_with(&self, ProvenChain { height, info }: ProvenChain) -> Answer {
        Answer::Chain(Proven {
            validator_set: self.client.validator_set().clone(),
            height,
            chain: info,
        })
    }

    /// Only a poll without a wait is told that a proof has expired.
    async fn await_proof(&self, number: u64) -> Result<Proof, Problem> {
        let is_due = |state: &crate::State| state.core.final_number() >= number;
        if !is_due(&self.state.borrow()) {
            tokio::select! {
                proof = self.client.wait_final_block(&self.chain, number) => return Ok(proof),
                // The chain's news must not cost a proof that is on its way.
                () = async {
                    self.until(POLL_TIME, is_due).await;
                    tokio::time::sleep(Duration::from_millis(250)).await;
                } => {}
            }
        }
        match self.due_proof(number).await {
            Err(gone) if gone.code == Code::Expired => {
                or_network(self.kept_proof_at(&self.chain, number).await, async { Err(gone) }).await
            }
            proof => proof.map_err(passing),
        }
    }

    /// The header of a block that a request names as its parent.
    pub(crate) async fn parent_header(&self, id: BlockId) -> Result<Header, Problem> {
        if let Ok(Some(archived)) = self.kept_header_of(id).await {
            return Ok(archived);
        }
        let denial = match self.client.block(id).await {
            Ok(status) => match self.unless_stranded(status.clone()).await {
                Err(denial) => return Err(denial),
                Ok(BlockStatus { stage, .. }) => {
                    let has_failed = status.stage.is_dead() && stage.is_dead();
                    if has_failed && status.chain == self.chain {
                        self.tell(Event::Failed(status.header.tip()));
                    }
                    return Ok(status.header);
                }
            },
            // Its header may still show that it has lost. Nothing is built on it unless it is included.
            Err(error) if !error.is_lasting() => {
                return self.client.hasty().held_header(id).await.map_err(|_| error.into());
            }
            Err(denial) => Problem::from(denial),
        };
        // The tip's proof never expires, and tells the core of its parent. Any other old final block is
        // unknown too, unless even the first still has its proof.
        let last = self.final_number();
        if last > 0 {
            _ = timeout(Duration::from_secs(2), self.due_proof(last)).await;
            if denial.code == Code::UnknownBlock {
                self.due_proof(1).await?;
            }
        }
        Err(denial)
    }

    async fn refusal(&self, id: BlockId) -> Option<String> {
        let (terms, header) = (self.known()?.info, self.state.borrow().core.header(id)?.clone());
        let header = SignedHeader::new(self.client.validator_set(), &self.key, header);
        let why = self.client.refusal_by(&terms, &header).await?;
        // An included block is refused as well, once its terms have ended.
        let client = self.client.down_to(u32::MAX).by_rulings();
        let is_outside = match if_known(client.block(id).await) {
            Ok(status) => status.is_none_or(|it| it.stage < lattice_http::wire::Stage::Saved),
            // A denial can need an earlier epoch that has no quorum left.
            Err(_) => {
                client.certain_chain(&self.chain).await.ok()?.included.number < header.body.number
            }
        };
        is_outside.then_some(why)
    }
}
