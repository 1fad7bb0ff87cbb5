//! Blocks of the gateway's chain that validators know, and that nobody may be carrying.
//!
//! The lists at the start miss a block whose backer was slow. Validators then call it `received` for
//! a day, and its poster would wait that long. So a block that somebody asks about, and that is neither
//! queued nor included, is taken up if it can be rebuilt. If it cannot, or has lost, the answer says so.
//!
//! Such a block was never called saved, so no post waits for any of this.

use crate::{
    Gateway, Ledger,
    accept::DOUBT_TIME,
    carry::own_end,
    repeats::in_doubt,
    twins::{Fate, behind_a_twin},
};
use bytes::Bytes;
use lattice_client::{Undelivered, blocking, has_body};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, Stage},
};
use lattice_protocol::{BlockId, SignedHeader, Tip};
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// Another producer may be carrying it, so it is left alone for so long. This also paces the lists.
const PATIENCE: Duration = Duration::from_secs(2);
/// One block whose holders are silent must not hold up the others for longer.
const TRY_TIME: Duration = Duration::from_secs(20);
/// Strays that are tried in one round. The others are asked about again.
const MOST_STRAYS: usize = 64;

#[derive(Default)]
pub(crate) struct Strays {
    /// Asked about since the last round began.
    wanted: BTreeSet<BlockId>,
    /// Those that the last round could not take up.
    left: BTreeSet<BlockId>,
}

fn doubt(why: &str, parent: BlockId) -> Problem {
    in_doubt(&Code::Unavailable.because(why), parent)
}

impl Ledger {
    fn is_new(&self, id: BlockId) -> bool {
        !self.knows(id) && !self.flawed.contains(&id)
    }

    /// What the gateway has dropped stays dropped, and what the start has found is taken up there.
    /// The queue's limit is only for signing, since these may be from before the chain was slowed.
    fn next_stray(&self, listed: &[SignedHeader]) -> Option<SignedHeader> {
        self.may_sign().ok()?;
        self.children_among(listed).into_iter().find(|one| self.is_new(one.body.id()))
    }
}

impl Gateway {
    /// Takes note of the network's word on a block. Returns whether waiting for it may be in vain.
    pub(crate) fn note_stray(&self, status: &BlockStatus) -> bool {
        let id = status.id;
        let (is_new, is_stuck) = {
            let ledger = self.ledger.borrow();
            if status.chain != self.chain || status.stage > Stage::Backed || ledger.knows(id) {
                return false;
            }
            if ledger.has_passed(&status.header) {
                return true;
            }
            let Strays { wanted, left } = &ledger.strays;
            let is_stuck = left.contains(&id) && status.stage == Stage::Received;
            (wanted.len() < MOST_STRAYS && !wanted.contains(&id), is_stuck)
        };
        if is_new {
            self.change(|ledger| ledger.strays.wanted.insert(id));
        }
        is_stuck
    }

    /// The network's word, unless the block has lost its place, or too few hold it for it to be saved.
    pub(crate) async fn unless_stranded(
        &self,
        status: BlockStatus,
    ) -> Result<BlockStatus, Problem> {
        if !self.note_stray(&status) {
            return Ok(status);
        }
        let header = &status.header;
        if self.ledger.borrow().has_passed(header) {
            let number = header.number.min(self.ledger.borrow().final_number());
            let Ok(proof) = self.due_proof(number).await else { return Ok(status) };
            let turn = self.fetches.acquire().await;
            let end = self.questions.client.end_by_final(header, proof).await;
            drop(turn);
            let is_first_epoch = self.client.validator_set().epoch() == 1;
            let why = match end {
                None => return Ok(status),
                Some(Ok(proof)) => return Ok(BlockStatus::ruled(&proof)),
                Some(Err(why @ Undelivered::Lost { .. })) => why,
                Some(Err(why)) if number == header.number => why,
                Some(Err(why)) => match self.fate(status.id).await {
                    Ok(Some(Fate::Lost(to))) => Undelivered::Lost { to, is_sibling: false },
                    Ok(Some(Fate::Failed)) => Undelivered::Orphaned,
                    // In a later epoch, its own twin follows without its team.
                    Ok(Some(Fate::Twin(number))) if is_first_epoch => behind_a_twin(number),
                    Ok(None) if is_first_epoch => why,
                    _ => return Ok(status),
                },
            };
            return Ok(own_end(header, &why));
        }
        // On an idle chain the final tip never reaches the descendants of a lost block.
        if let Ok(Some(Fate::Lost(to))) = self.fate(status.id).await {
            return Ok(own_end(header, &Undelivered::Lost { to, is_sibling: false }));
        }
        let _turn = self.fetches.acquire().await;
        match timeout(PATIENCE, self.questions.client.bundle(status.id)).await {
            Ok(Err(error)) if matches!(error.code(), Some(Code::UnknownBlock | Code::NoRecord)) => {
                Err(error.into())
            }
            _ => {
                self.change(|ledger| ledger.strays.left.remove(&status.id));
                Ok(status)
            }
        }
    }

    pub(crate) async fn take_up_strays(self: &Arc<Self>) -> Infallible {
        loop {
            self.until(Duration::MAX, |ledger| !ledger.strays.wanted.is_empty()).await;
            let wanted = self.change(|ledger| std::mem::take(&mut ledger.strays.wanted));
            sleep(PATIENCE).await;
            let Ok(terms) = self.ledger.borrow().terms.clone() else { continue };
            let mut listed =
                timeout(TRY_TIME, self.list_held(&self.client, &terms)).await.unwrap_or_default();
            let next = |listed: &[SignedHeader]| self.ledger.borrow().next_stray(listed);
            while let Some(child) = next(&listed) {
                listed.retain(|other| *other != child);
                self.take_up(&child).await;
            }
            self.change(|ledger| ledger.strays.left = wanted);
        }
    }

    /// Whether validators hold a refused body, from a gateway with other rules, messages or time,
    /// or a better machine.
    /// It may then become final whatever is found here, so it counts as held.
    pub(crate) async fn finds_stored(
        &self,
        refusal: &Problem,
        parent: Option<BlockId>,
        bundle: Bytes,
        has_mail: bool,
    ) -> Result<bool, Problem> {
        let (Some(parent), Ok(terms)) = (parent, self.ledger.borrow().terms.clone()) else {
            return Ok(false);
        };
        let newest = self.ledger.borrow().newest(&terms).filter(|tip| tip.id == parent);
        let is_outgoing = |tip: Tip| terms.choices(tip.number + 1).count() > 1;
        let may_differ = match refusal.code {
            Code::TooSlow | Code::Unavailable => true,
            Code::TooLarge | Code::InvalidBlock => has_mail || newest.is_none_or(is_outgoing),
            _ => false,
        };
        let Some(tip) = newest.filter(|_| may_differ) else {
            // The tip may have moved while the rules ran.
            return Ok(may_differ && !refusal.code.is_passing());
        };
        let mut same = self.held_with_body(&terms, (parent, tip.number + 1), bundle).await?;
        same.retain(|it| self.ledger.borrow().is_new(it.body.id()));
        let child = self.ledger.borrow().children_among(&same).pop();
        if let Some(child) = child {
            self.change(|ledger| {
                if !ledger.held.contains(&child) {
                    ledger.held.push(child);
                }
            });
            return Ok(true);
        }
        let is_on_a_twin =
            |it: &SignedHeader| it.body.parent != parent && it.body.parent_line == tip.line;
        if tip.number > terms.included.number && same.iter().any(is_on_a_twin) {
            return Err(doubt("validators hold this body on its parent's twin", parent));
        }
        Ok(false)
    }

    async fn held_with_body(
        &self,
        terms: &ChainInfo,
        (parent, number): (BlockId, u64),
        bundle: Bytes,
    ) -> Result<Vec<SignedHeader>, Problem> {
        let listed = timeout(DOUBT_TIME, self.list_held(&self.client, terms)).await;
        let listed = listed.map_err(|_| {
            doubt("too few validators have listed the blocks that they hold", parent)
        })?;
        let validator_set = self.client.validator_set().clone();
        let is_same = move |it: &SignedHeader| {
            it.body.number == number && has_body(&validator_set, &it.body, &bundle)
        };
        Ok(blocking(move || Vec::from_iter(listed.into_iter().filter(is_same))).await)
    }

    async fn take_up(self: &Arc<Self>, child: &SignedHeader) {
        let Ok(Ok(Some(draft))) = timeout(TRY_TIME, self.try_rebuild(child)).await else { return };
        let _writing = self.writing.lock().await;
        if self.ledger.borrow().next_stray(std::slice::from_ref(child)).is_some() {
            let (block, number) = (draft.id(), child.body.number);
            tracing::info!(%block, number, "a block that nobody carried was rebuilt");
            self.change(|ledger| ledger.resumed = ledger.resumed.max(number));
            // A failure is logged, and the block's next reader brings another try.
            let _ = self.enqueue(draft).await;
        }
    }
}

/// Bug 1964. They were signed while the chain was faster.
#[cfg(test)]
#[test]
fn more_strays_are_taken_up_than_a_slowed_chain_could_queue() {
    let (net, name) = (lattice_relay::testing::Net::new(4, 1), lattice_relay::testing::chain(0));
    let mut terms = crate::ledger::tests::first_terms(&net);
    terms.info.producers = vec![net.registrar.public()];
    let (mut tip, mut listed) = (terms.info.included, Vec::new());
    for _ in 0..100 {
        let header = net.child(&name, tip, 0);
        tip = header.tip();
        listed.push(SignedHeader::new(&net.validator_set, &net.registrar, header));
    }
    let mut ledger = Ledger::resume(Default::default(), &Default::default());
    ledger.hear(terms, std::time::Instant::now());
    while let Some(child) = ledger.next_stray(&listed) {
        ledger.add(child.body);
    }
    assert_eq!(ledger.alive.len(), 100);
}
