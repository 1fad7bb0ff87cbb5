//! Taking a bundle: choosing its parent, signing it, and writing it down before the answer.

use super::{
    Disk, DiskError, Gateway,
    crossing::Twins,
    ledger::{Ledger, disk_fails, terms_are_old},
    parents::{doubt, follows},
    repeats::in_doubt,
    rivals::{has_another_head, kept_out_by, leads_elsewhere, parent_failed},
    terms::Wanted,
    twins::{Fate, post_again_after},
    wishes::{Asked, has_another_envelope},
};
use bytes::Bytes;
use lattice_client::{Draft, Work, blocking, describes, has_body};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, Stage},
};
use lattice_mail::Opened;
use lattice_protocol::{BlockId, Head, Header, Mail, SignedHeader, Tip, ValidatorSet};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// How long a post waits for a doubt about its parent to be settled.
pub(super) const DOUBT_TIME: Duration = Duration::from_secs(5);
/// How long it waits to hear that its chain does not exist, or that its parent has lost.
pub(super) const DENIAL_TIME: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Post {
    pub bundle: Bytes,
    pub parent: Option<BlockId>,
    pub head: Option<Head>,
    pub rules: Option<Wanted>,
    pub work: Work,
    pub arrived: Instant,
    /// Whether it must go by all that was final when it arrived, if its poster has said.
    pub current: Option<bool>,
    /// What it is, if the look that it waited for has brought no news.
    pub prepared: Option<Draft>,
    /// Whether a sure gateway has found its parent, and that is not below the final tip.
    pub is_placed: bool,
}

impl Post {
    /// Whether it is this block, if it has this block's parent. It encodes the bundle. What it states
    /// of its work makes no other block, since the two could only be rivals.
    pub fn repeats(&self, validator_set: &ValidatorSet, header: &Header) -> bool {
        self.head.is_none_or(|head| head == header.head)
            && describes(validator_set, header, &self.bundle)
    }

    /// The same, if it was prepared again and has got another envelope.
    pub fn stands_for(&self, validator_set: &ValidatorSet, header: &Header) -> bool {
        // Rules without mail prepare a bare body.
        let is_bare = header.mail.as_ref().is_some_and(|it| it.body == Mail::hash_of(&self.bundle));
        let is_met = |opened: Opened| {
            Asked::of(&opened).is_met_by(header)
                && opened.envelope.verify(validator_set, &header.chain).is_ok()
        };
        self.head.is_none_or(|head| head == header.head)
            && (is_bare || Opened::new(&self.bundle).is_ok_and(is_met))
    }
}

fn vet_size(bundle: &[u8], limit: u32) -> Result<(), Problem> {
    let too_large = || Code::TooLarge.because(format!("a bundle may have at most {limit} bytes"));
    (bundle.len() <= limit as usize).then_some(()).ok_or_else(too_large)
}

impl Gateway {
    /// That the chain is unknown is said only on the network's present word.
    pub(super) async fn terms(&self) -> Result<ChainInfo, Problem> {
        if self.ledger.borrow().terms.is_err()
            && let Ok(Err(error)) =
                timeout(DENIAL_TIME, self.client.polling().certain_chain(&self.chain)).await
            && error.code() == Some(Code::UnknownChain)
        {
            return Err(error.into());
        }
        self.ledger.borrow().terms.clone()
    }

    /// Must not be cancelled: the disk and the ledger change together.
    pub(super) async fn accept(self: &Arc<Self>, post: &mut Post) -> Result<BlockStatus, Problem> {
        match self.decide_surely(post).await {
            Err(problem) if problem.code.is_passing() => {
                self.unless_taken(problem, post.clone()).await
            }
            answer => answer,
        }
    }

    /// Anybody may have the producer's key, so a post takes a current look unless it has waived that.
    async fn decide_surely(self: &Arc<Self>, post: &mut Post) -> Result<BlockStatus, Problem> {
        // In an outage a new block is turned away whatever the tip is.
        if post.current.unwrap_or_else(|| self.ledger.borrow().freshness.is_moving()) {
            let prepared = async { Ok(self.prepare(post).await) };
            post.prepared = tokio::try_join!(self.confirm(post.arrived), prepared)?.1;
        } else if post.parent.is_some_and(|id| !self.ledger.borrow().knows(id)) {
            // Another producer may just have had it included.
            let _ = self.confirm(post.arrived).await;
        }
        let is_current = self.ledger.borrow().may_refuse(post.parent, post.arrived);
        let mut answer = self.decide(post).await;
        if let Err(refusal) = &answer
            && !is_current
            && self.looks_again(refusal, post.arrived).await?
        {
            answer = self.decide(post).await;
        }
        let is_blind = self.ledger.borrow().may_lack_first_try(post);
        let has_mail = lattice_mail::Envelope::is_before(&post.bundle);
        if let Err(refusal) = &answer
            && !(is_blind && refusal.code.is_passing())
            && self.finds_stored(refusal, post.parent, post.bundle.clone(), has_mail).await?
        {
            return self.decide(post).await;
        }
        answer
    }

    /// Runs the rules and signs while a post waits for its look. None of that leaves the gateway yet.
    async fn prepare(&self, post: &Post) -> Option<Draft> {
        let (terms, parent) = {
            let ledger = self.ledger.borrow();
            let terms = ledger.terms.clone().ok()?;
            let has_room = ledger.has_room(&terms).is_ok();
            let parent =
                ledger.newest(&terms).filter(|_| has_room && ledger.readiness().is_ok())?;
            (terms, parent)
        };
        if post.parent.is_some_and(|named| named != parent.id) {
            return None;
        }
        self.draft(&terms, parent, post.clone()).await.ok()
    }

    async fn decide(self: &Arc<Self>, post: &mut Post) -> Result<BlockStatus, Problem> {
        self.terms().await?;
        self.until(DOUBT_TIME, Ledger::is_settled).await;
        let _writing = tokio::select! {
            biased;
            writing = self.writing.lock() => writing,
            // A burial keeps the lock until it is on disk.
            _ = self.until(Duration::MAX, |ledger| ledger.disk_faults > 0) => return Err(disk_fails()),
        };
        let (terms, is_sure) = {
            let ledger = self.ledger.borrow();
            (ledger.terms.clone()?, ledger.is_sure_for(post))
        };
        let parent = self.parent(&terms, post.parent).await?;
        post.parent = post.parent.and(Some(parent.id));
        post.is_placed = is_sure && parent.number >= self.ledger.borrow().final_number();
        let post = post.clone();
        // A rival's child may have the next number. Until that is final, the parent may still win.
        let is_in_the_way =
            |next: &BlockStatus| next.parent == parent.id || next.stage == Stage::Final;
        if let Some(child) = self.child_of(parent).await?.filter(is_in_the_way) {
            return self.again(&terms, child, parent, post).await;
        }
        if let Err(problem) = self.may_build_on(&terms, parent) {
            let fate = timeout(DENIAL_TIME, self.fate(parent.id));
            let is_idle = || {
                let ledger = self.ledger.borrow();
                ledger.may_sign().is_ok() && ledger.newest(&terms) == ledger.finalized
            };
            if !problem.code.is_passing() {
                return Err(problem);
            }
            return Err(match fate.await {
                Ok(Ok(Some(Fate::Lost(winner)))) => leads_elsewhere(winner),
                Ok(Ok(Some(Fate::Failed))) => parent_failed("or an ancestor has failed"),
                Ok(Ok(Some(Fate::Twin(number)))) if number < parent.number && is_idle() => {
                    post_again_after(number)
                }
                _ => problem,
            });
        }
        if let Some(draft) = self.repeated(&terms, parent, post.clone()).await {
            return self.enqueue(draft).await;
        }
        let may_sign = self.ledger.borrow().may_sign();
        may_sign.map_err(|problem| self.turn_away(problem))?;
        if let Some(draft) = self.lost_under_outgoing_rules(&terms, parent, &post).await? {
            self.is_still_newest(parent)?;
            return self.enqueue(draft).await;
        }
        self.weigh_tip(&terms).await;
        self.may_take(&terms, is_sure, parent, &post)?;
        let draft = self.draft(&terms, parent, post).await?;
        let known = self.ledger.borrow().status(draft.id());
        if let Some(status) = known.filter(|status| status.stage == Stage::Invalid) {
            return Ok(status);
        }
        self.fits_the_gap(&draft).await?;
        let may_begin = self.ledger.borrow().may_begin(&terms, &draft.header.body);
        may_begin.map_err(|full| self.turn_away(full))?;
        self.is_still_newest(parent)?;
        self.change(|ledger| ledger.doomed.remove(&draft.id()));
        self.enqueue(draft).await
    }

    fn is_still_newest(&self, parent: Tip) -> Result<(), Problem> {
        let ledger = self.ledger.borrow();
        // Looks take no lock, so one may have found a child of the parent meanwhile.
        if !ledger.terms.as_ref().is_ok_and(|terms| ledger.newest(terms) == Some(parent)) {
            return Err(Code::Unavailable.because("the chain's tip has just moved"));
        }
        Ok(())
    }

    /// Writes a block down, and begins its delivery. The caller holds `writing`.
    pub(super) async fn enqueue(self: &Arc<Self>, draft: Draft) -> Result<BlockStatus, Problem> {
        self.note_exposure(&draft.header.body).await?;
        // The record of its drop must tell the next start the same.
        let is_slow = self.ledger.borrow().doomed.contains(&draft.id());
        let write = if is_slow { Disk::restore } else { Disk::accept };
        self.write_block(draft.clone(), write).await.map_err(|error| {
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
        self.note_line().await;
        let number = draft.header.body.number;
        tracing::debug!(target: "lattice::block", block = %draft.id(), number, "accepted");
        let status = BlockStatus::new(&draft.header.body, Stage::Received);
        let id = draft.id();
        let original = self.epoch.originals.lock().get(&id).copied().filter(|old| *old != id);
        // With its first number of validators, a block that is posted again gets its first id back.
        let revived = (self.twin_of(id) != id).then_some(id);
        let pairs = Twins::from_iter(original.into_iter().chain(revived).map(|old| (old, id)));
        let twins = (!pairs.is_empty()).then(|| self.epoch.twins_after(&pairs));
        if let Some(twins) = twins.clone() {
            // Without it, a restart knows the old id only once the twin is final.
            _ = self.on_disk(move |disk| disk.record_twins(&twins)).await;
        }
        self.change(|ledger| {
            if let Some(twins) = twins {
                self.epoch.twins.send_replace(twins);
            }
            ledger.add(draft.header.body.clone());
            ledger.counts.accepted += 1;
        });
        let _ = self.stages.send(status.clone());
        self.start_deliveries(Some(draft));
        Ok(status)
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
        let bundle = post.bundle.clone();
        self.restore_mail(&child, &bundle).await?;
        // A rival costs one hash, and only a repeat is encoded.
        let compare = move || {
            let has_its_body = has_body(&validator_set, &header, &post.bundle);
            let has_its_bundle = has_its_body && describes(&validator_set, &header, &post.bundle);
            let is_same = match has_its_bundle {
                true => post.head.is_none_or(|head| head == header.head),
                false => has_its_body && post.stands_for(&validator_set, &header),
            };
            (has_its_bundle, is_same, has_its_body)
        };
        let (has_its_bundle, is_same, has_its_body) = blocking(compare).await;
        if has_its_body && !follows(&child, parent) {
            return Err(self.unless_a_twin(parent).await);
        }
        if is_same {
            return self
                .keep(terms, &child.header, has_its_bundle.then_some(bundle))
                .await
                .map(|()| child);
        }
        let BlockStatus { id, stage, .. } = child;
        // The post may repeat the rival.
        if stage != Stage::Final && self.ledger.borrow().newest(terms).is_none() {
            return Err(doubt());
        }
        if self.ledger.borrow().doomed.contains(&id) {
            self.ledger.borrow().has_no_doomed_block()?;
        }
        Err(match (has_its_bundle, has_its_body) {
            (true, _) => has_another_head(&child),
            // Even without mail, since an upgrade to it may have been undone. `/prepare` then tells.
            (false, true) => has_another_envelope(&child.header),
            (false, false) => kept_out_by(&child),
        })
    }

    /// A repeat's 200 says as much as the first: the block is on disk. Its file may have been lost or
    /// damaged since, and the poster may be about to throw away the only other copy.
    async fn keep(
        &self,
        terms: &ChainInfo,
        header: &Header,
        bundle: Option<Bytes>,
    ) -> Result<(), Problem> {
        let (id, own) = (header.id(), header.clone());
        let is_alive = || self.ledger.borrow().alive(id).is_some();
        // It may become final, and lose its file for that reason, while the file is read.
        if !is_alive() || self.on_disk(move |disk| disk.confirm(&own)).await.is_ok() || !is_alive()
        {
            return Ok(());
        }
        let bundle = bundle.ok_or_else(|| in_doubt(&disk_fails(), header.parent))?;
        tracing::warn!(block = %id, "a queued block's file is lost or damaged, and is written again");
        let signed = SignedHeader::new(self.client.validator_set(), &self.key, header.clone());
        let draft = Draft { header: signed, bundle, chain_updates: None, key: None };
        let draft = draft.built_from(terms);
        self.write_block(draft, Disk::restore).await.map_err(|error| {
            tracing::error!(%error, "a block cannot be written");
            // A 503 would promise that it is not taken.
            Code::Internal.because(format!(
                "the disk failed, and block {id} may be kept or not: post it again with parent={}",
                header.parent
            ))
        })
    }

    fn turn_away(&self, problem: Problem) -> Problem {
        self.change(|ledger| ledger.counts.turned_away += 1);
        problem
    }

    /// Whether the chain's terms allow the gateway to sign `post`, and its queue has room.
    fn may_take(
        &self,
        terms: &ChainInfo,
        is_sure: bool,
        parent: Tip,
        post: &Post,
    ) -> Result<(), Problem> {
        // The terms of a gateway that was cut off or paused are old, so nothing is decided by them.
        if !is_sure {
            return Err(self.turn_away(terms_are_old()));
        }
        self.may_produce(terms)?;
        let limits = terms.choices(parent.number + 1).map(|it| it.limits.bundle_bytes);
        vet_size(&post.bundle, limits.max().unwrap_or(0))?;
        let has_room = self.ledger.borrow().has_room(terms);
        has_room.map_err(|full| self.turn_away(full))
    }

    /// `terms` have [only one set](crate::terms::under) of rules.
    pub(super) async fn draft_under(
        &self,
        terms: &ChainInfo,
        parent: Tip,
        post: Post,
    ) -> Result<Draft, Problem> {
        let (number, Post { bundle, head, work, .. }) = (parent.number + 1, post);
        let hash = terms.rules;
        vet_size(&bundle, terms.limits.bundle_bytes)?;
        let (opened, mail) = self.open_post(terms, parent, &bundle, work).await?.unzip();
        let head = match head {
            Some(head) => head,
            None => {
                let rules = self.rules_soon(number, hash).await?;
                let time = (work, terms.rules_at(number).cpu_ms);
                let (client, bundle) = (self.client.clone(), bundle.clone());
                let run = blocking(move || match opened {
                    Some(opened) => {
                        client.runner().run_opened_within(&rules, parent.head, &opened, time)
                    }
                    None => client.runner().run_within(&rules, parent.head, bundle, time),
                });
                run.await?.head
            }
        };
        let (validator_set, key, chain) =
            (self.client.validator_set().clone(), self.key.clone(), self.chain.clone());
        let sign = move || {
            Draft::new(&validator_set, &key, chain, parent, hash, head, bundle)
                .with_work(&validator_set, &key, work)
                .with_mail(&validator_set, &key, mail)
        };
        Ok(blocking(sign).await.built_from(terms))
    }
}
