//! Taking a bundle: choosing its parent, signing it, and writing it down before the answer.

use super::{
    DiskError, Gateway,
    ledger::{QUEUE, disk_fails, lacks, terms_are_old},
};
use bytes::Bytes;
use lattice_client::{Draft, RunError, blocking, describes};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, Stage},
};
use lattice_protocol::{BlockId, Head, Header, Tip};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// How long a post waits for a doubt about its parent, or its refusal, to be settled.
const DOUBT_TIME: Duration = Duration::from_secs(5);
/// How long it waits to hear that its chain does not exist.
const DENIAL_TIME: Duration = Duration::from_secs(2);

pub(super) struct Post {
    pub bundle: Bytes,
    pub parent: Option<BlockId>,
    pub head: Option<Head>,
    pub arrived: Instant,
}

fn doubt() -> Problem {
    Code::Unavailable.because("the log has a rival of a block handed in here")
}

impl Gateway {
    /// That the chain is unknown is said only on the network's present word.
    async fn terms(&self) -> Result<ChainInfo, Problem> {
        if self.ledger.borrow().terms.is_err()
            && let Ok(Err(error)) =
                timeout(DENIAL_TIME, self.client.hasty().certain_chain(&self.chain)).await
            && error.code() == Some(Code::UnknownChain)
        {
            return Err(error.into());
        }
        self.ledger.borrow().terms.clone()
    }

    /// Must not be cancelled: the disk and the ledger change together.
    pub(super) async fn accept(self: &Arc<Self>, post: Post) -> Result<BlockStatus, Problem> {
        let terms = self.terms().await?;
        self.until(DOUBT_TIME, |ledger| ledger.newest(&terms).is_some()).await;
        let _writing = tokio::select! {
            biased;
            writing = self.writing.lock() => writing,
            // A burial keeps the lock until it is on disk.
            _ = self.until(Duration::MAX, |ledger| ledger.disk_faults > 0) => return Err(disk_fails()),
        };
        let (terms, is_fresh) = {
            let ledger = self.ledger.borrow();
            (ledger.terms.clone()?, ledger.is_fresh_for(post.arrived))
        };
        let parent = self.parent(&terms, post.parent).await?;
        if let Some(child) = self.child_of(parent).await? {
            return self.again(&terms, child, parent, post).await;
        }
        self.may_build_on(&terms, parent)?;
        if let Some(draft) = self.repeated(&terms, parent, &post).await {
            return self.enqueue(draft).await;
        }
        let draft = async {
            self.has_room(&terms, is_fresh, parent, &post)?;
            self.draft(&terms, parent, post).await
        };
        let draft = match draft.await {
            Err(refusal) if !refusal.code.is_passing() => {
                return Err(self.confirmed(refusal, &terms).await);
            }
            draft => draft?,
        };
        let known = self.ledger.borrow().status(draft.id());
        if let Some(status) = known.filter(|status| status.stage == Stage::Invalid) {
            return Ok(status);
        }
        self.has_place(&draft, parent)?;
        self.enqueue(draft).await
    }

    fn has_place(&self, draft: &Draft, parent: Tip) -> Result<(), Problem> {
        let ledger = self.ledger.borrow();
        // Looks take no lock, so one may have found a child of the parent meanwhile.
        if !ledger.terms.as_ref().is_ok_and(|terms| ledger.newest(terms) == Some(parent)) {
            return Err(Code::Unavailable.because("the chain's tip has just moved"));
        }
        // Of several lost blocks in a row, only the last one's id is known.
        let is_other =
            |missing: &Tip| missing.number == parent.number + 1 && missing.id != draft.id();
        ledger.missing().filter(is_other).map_or(Ok(()), |missing| Err(lacks(missing)))
    }

    /// `refusal`, if the terms that it rests on are the newest. A look may have asked only liars,
    /// and validators that are behind.
    async fn confirmed(&self, refusal: Problem, terms: &ChainInfo) -> Problem {
        match timeout(DOUBT_TIME, self.client.current().certain_chain(&self.chain)).await {
            Ok(Ok(now)) if now.chain_updates() == terms.chain_updates() => refusal,
            Ok(Ok(now)) => {
                self.change(|ledger| ledger.adopt(now));
                Code::Unavailable.because("the chain's terms have just changed")
            }
            _ => terms_are_old(),
        }
    }

    /// Writes a block down, and begins its delivery. The caller holds `writing`.
    pub(super) async fn enqueue(self: &Arc<Self>, draft: Draft) -> Result<BlockStatus, Problem> {
        let written = draft.clone();
        self.on_disk(move |disk| disk.accept(&written)).await.map_err(|error| {
            tracing::error!(%error, "a block cannot be written");
            match error {
                // A 503 would promise that it is not taken.
                DiskError::NotUndone(_) => Code::Internal.because(format!(
                    "the disk failed, and block {} may be taken or not: post it again with parent={}",
                    draft.id(),
                    draft.header.body.parent
                )),
                _ => disk_fails(),
            }
        })?;
        let number = draft.header.body.number;
        tracing::debug!(target: "lattice::block", block = %draft.id(), number, "accepted");
        let status = BlockStatus::new(&draft.header.body, Stage::Received);
        self.change(|ledger| {
            ledger.add(draft.header.body.clone());
            ledger.counts.accepted += 1;
        });
        let _ = self.stages.send(status.clone());
        self.start_deliveries(Some(draft));
        Ok(status)
    }

    /// Only its header is taken from the network, and an end that is proven.
    async fn parent(&self, terms: &ChainInfo, named: Option<BlockId>) -> Result<Tip, Problem> {
        let (newest, finalized, missing, known) = {
            let ledger = self.ledger.borrow();
            let known = named.and_then(|id| ledger.status(id));
            (ledger.newest(terms), ledger.final_tip(terms), ledger.missing(), known)
        };
        let Some(id) = named else {
            return missing.map_or(newest.ok_or_else(doubt), |missing| Err(lacks(missing)));
        };
        let mut tips = [newest, Some(finalized), missing].into_iter().flatten();
        if let Some(tip) = tips.find(|tip| tip.id == id) {
            return Ok(tip);
        }
        if id == BlockId::ZERO {
            // The chain has begun, so this can only be a repeat, and the head is not needed.
            return Ok(Tip { number: 0, id, head: Head::ZERO });
        }
        let unknown = || Code::UnknownParent.because(format!("the chain has no block {id}"));
        let status = match known {
            Some(status) => status,
            None => match self.client.block(id).await {
                Ok(status) => status,
                Err(error) if error.code() == Some(Code::UnknownBlock) => {
                    // It may be an old final block, unless even the first still has its proof.
                    if self.ledger.borrow().final_number() > 0 {
                        self.due_proof(&self.chain, 1).await?;
                    }
                    return Err(unknown());
                }
                Err(error) => return Err(error.into()),
            },
        };
        match status.stage {
            _ if status.chain != self.chain => Err(unknown()),
            dead if dead.is_dead() => {
                Err(Code::WrongParent.because(format!("the parent is {dead}")))
            }
            // The final tip was looked for above.
            Stage::Expired if status.number >= finalized.number => {
                Err(Code::WrongParent.because("the parent does not lead to the chain's final tip"))
            }
            _ => Ok(status.header.tip()),
        }
    }

    /// The block that has taken the number after `parent`, if one has.
    async fn child_of(&self, parent: Tip) -> Result<Option<BlockStatus>, Problem> {
        let number = parent.number + 1;
        let (alive, final_number, included) = {
            let ledger = self.ledger.borrow();
            let alive = ledger.alive.get(&number).map(|b| BlockStatus::new(&b.header, b.stage));
            let included = ledger.terms.as_ref().ok().map(|terms| terms.included);
            let foreign = included.filter(|tip| ledger.is_foreign(tip.id));
            (alive, ledger.final_number(), foreign)
        };
        // An old disk may have a loser alive at a number that is final.
        if number <= final_number {
            return Ok(Some(BlockStatus::ruled(&self.due_proof(&self.chain, number).await?)));
        }
        if alive.is_some() {
            return Ok(alive);
        }
        // An earlier run, or another producer, may have blocks on the relay chain that are not
        // final.
        let Some(mut tip) = included.filter(|tip| tip.number >= number).map(|tip| tip.id) else {
            return Ok(None);
        };
        loop {
            let status = self.client.block(tip).await?;
            if status.number <= number {
                return Ok(Some(status).filter(|status| !status.stage.is_dead()));
            }
            tip = status.parent;
        }
    }

    /// The same block again is harmless. Another would fork the chain.
    async fn again(
        &self,
        terms: &ChainInfo,
        child: BlockStatus,
        parent: Tip,
        post: Post,
    ) -> Result<BlockStatus, Problem> {
        let (validator_set, header) = (self.client.validator_set().clone(), child.header.clone());
        let same = move |header: &Header| {
            header.parent == parent.id
                && post.head.is_none_or(|head| head == header.head)
                && describes(&validator_set, header, &post.bundle)
        };
        if blocking(move || same(&header)).await {
            return Ok(child);
        }
        let BlockStatus { number, id, stage, .. } = child;
        // The post may repeat the rival.
        if stage != Stage::Final && self.ledger.borrow().newest(terms).is_none() {
            return Err(doubt());
        }
        let taken = format!("that would fork the chain: its block {number} is {id}, now {stage}");
        Err(Code::WrongParent.because(taken))
    }

    /// Only the newest block is sure to reach the relay chain: it is alive here, or a third and one
    /// give it as the chain's tip. The child of any other could wait for ever.
    fn may_build_on(&self, terms: &ChainInfo, parent: Tip) -> Result<(), Problem> {
        let (ledger, id) = (self.ledger.borrow(), parent.id);
        match ledger.status(id).map(|status| status.stage) {
            _ if ledger.newest(terms) == Some(parent) => Ok(()),
            Some(Stage::Dropped) => Err(Code::Dropped.because("the parent is dropped")),
            _ => Err(ledger.missing().map(lacks).unwrap_or_else(|| {
                Code::Unavailable.because(format!("block {id} is not seen on the relay chain yet"))
            })),
        }
    }

    fn has_room(
        &self,
        terms: &ChainInfo,
        is_fresh: bool,
        parent: Tip,
        post: &Post,
    ) -> Result<(), Problem> {
        // The terms of a gateway that was cut off or paused are old, so nothing is decided by them.
        let turn_away = |problem| {
            self.change(|ledger| ledger.counts.turned_away += 1);
            problem
        };
        let waiting = {
            let ledger = self.ledger.borrow();
            ledger
                .may_sign()
                .and_then(|_| is_fresh.then(|| ledger.alive.len()).ok_or_else(terms_are_old))
        };
        let (waiting, producer) = (waiting.map_err(turn_away)?, self.key.public());
        if !terms.producers.contains(&producer) {
            let why = format!("the gateway's key {producer} is not a producer of {}", self.chain);
            return Err(Code::UnknownProducer.because(why));
        }
        if terms.suspended {
            return Err(
                Code::Suspended.because(format!("the registrar has suspended {}", self.chain))
            );
        }
        let limit = terms.rules_at(parent.number + 1).limits.bundle_bytes;
        if post.bundle.len() > limit as usize {
            return Err(Code::TooLarge.because(format!("a bundle may have at most {limit} bytes")));
        }
        if waiting >= QUEUE {
            let full = Code::Busy.because(format!("{QUEUE} blocks are waiting to be final"));
            return Err(turn_away(full.retry_in(terms.interval_ms.into())));
        }
        Ok(())
    }

    async fn draft(&self, terms: &ChainInfo, parent: Tip, post: Post) -> Result<Draft, Problem> {
        let (number, Post { bundle, head, .. }) = (parent.number + 1, post);
        let hash = terms.rules_at(number).hash;
        let head = match head {
            Some(head) => head,
            None => {
                let rules = self.client.rules(&self.chain, number, hash).await;
                // A denial says only that the chain has moved on since the terms were read.
                let rules = rules.map_err(|error| Code::Unavailable.because(error))?;
                let (client, bundle) = (self.client.clone(), bundle.clone());
                match blocking(move || client.runner().run(&rules, parent.head, bundle)).await {
                    Ok(ran) => ran.head,
                    Err(why @ RunError::Invalid(_)) => return Err(Code::InvalidBlock.because(why)),
                    Err(why @ RunError::Fault(_)) => return Err(Code::Unavailable.because(why)),
                }
            }
        };
        let (validator_set, key, chain) =
            (self.client.validator_set().clone(), self.key.clone(), self.chain.clone());
        let sign = move || Draft::new(&validator_set, &key, chain, parent, hash, head, bundle);
        Ok(blocking(sign).await.built_from(terms))
    }
}
