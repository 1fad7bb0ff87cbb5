//! Posting an earlier release's queue to the core.

use super::{Wait, path, write_end, write_twin};
use crate::{Gateway, edge::Reply, fates::if_known};
use lattice_client::{Client, blocking, has_body};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_producer::{Bundle, Post, Purpose, Wishes};
use lattice_protocol::{BlockId, Header, SignedHeader, Tip};
use std::{collections::BTreeMap, convert::Infallible, time::Duration};

const RETRY: Duration = Duration::from_millis(500);

/// Why a block is still to be posted.
enum Hitch {
    /// It or an ancestor has a rival, so the chain may go on without it.
    Contested,
    Waits(Wait),
}

fn ended(header: &Header, stage: Stage, why: &Problem) -> BlockStatus {
    let lost_to = why.lost_to.as_deref().copied();
    BlockStatus { reason: Some(why.detail.clone()), lost_to, ..BlockStatus::new(header, stage) }
}

impl Gateway {
    pub(crate) async fn post_inherited(&self, mut forced: Option<u64>) -> Infallible {
        while self.inheritance.first_queued().is_some() {
            self.until(Duration::MAX, |state| state.core.has_surveyed()).await;
            let mut wait = None;
            for (block, header) in self.inheritance.queued() {
                match Box::pin(self.inherit(block, header)).await {
                    Ok(()) | Err(Hitch::Contested) => {}
                    Err(Hitch::Waits(Wait::Gap(number, _))) if forced == Some(number) => {
                        self.give_up_from(number).await;
                        break;
                    }
                    Err(Hitch::Waits(it)) => {
                        wait = Some(it);
                        break;
                    }
                }
            }
            forced.take_if(|_| !matches!(wait, Some(Wait::Posting)));
            self.inheritance.wait.send_replace(wait);
            self.change(|_| ());
            tokio::time::sleep(RETRY).await;
        }
        self.inheritance.wait.send_replace(None);
        std::future::pending().await
    }

    async fn inherit(
        &self,
        (number, id): (u64, BlockId),
        header: Option<Header>,
    ) -> Result<(), Hitch> {
        let later = |_| Hitch::Waits(Wait::Posting);
        let top = self.state.borrow().core.top().ok_or(Hitch::Waits(Wait::Posting))?;
        let Some((old, bundle)) = header.zip(self.inherited_bundle(id).await) else {
            if number > top.number {
                return Err(Hitch::Waits(Wait::Gap(
                    top.number + 1,
                    (number == top.number + 1).then_some(id),
                )));
            }
            self.forget_inherited(number, id).await;
            return Ok(());
        };
        // Another gateway can make a dropped parent final, so then the chain decides.
        let is_open = |parent: &BlockStatus| {
            number > self.final_number() + u64::from(!parent.stage.is_dead())
        };
        let end = match self.inheritance.status(self.heir_of(old.parent)) {
            Some(parent) if !parent.stage.is_end() => return Err(Hitch::Contested),
            Some(parent) if parent.stage > Stage::Expired && is_open(&parent) => {
                let stage = if parent.stage.is_dead() { Stage::Orphaned } else { Stage::Dropped };
                BlockStatus { lost_to: parent.lost_to, ..BlockStatus::new(&old, stage) }
            }
            _ if number > top.number + 1 => {
                let lost = (number == top.number + 2).then_some(old.parent);
                return Err(Hitch::Waits(Wait::Gap(top.number + 1, lost)));
            }
            _ if number > self.final_number() && self.has_failed(&old).await.map_err(later)? => {
                self.client.block(id).await.map_err(|it| later(it.into()))?
            }
            _ => self.post_old(&old, bundle.clone()).await?,
        };
        if end.stage > Stage::Final {
            self.insist(end.clone(), write_end).await;
            self.inheritance.books.lock().dead.insert(id, end.clone());
        } else if end.id != id {
            self.note_twin(id, end.id).await;
        }
        if !end.stage.is_dead() && end.stage.is_end() {
            self.preserve(vec![old], &bundle, &end).await;
        }
        self.forget_inherited(number, id).await;
        Ok(())
    }

    /// The relay chain bars a lapsed block only by its id. Any later one has a parent that it bars.
    async fn has_failed(&self, old: &Header) -> Result<bool, Problem> {
        let path = format!("/v1/change/barred?chain={}&block={}", old.chain, old.id());
        let (client, is_first) = (&self.client, old.number == self.final_number() + 1);
        Ok(is_first && client.agreed(client.certain(), |at| client.get(at, &path)).await?)
    }

    /// The status with which it goes on, or its end.
    async fn post_old(&self, old: &Header, bundle: bytes::Bytes) -> Result<BlockStatus, Hitch> {
        let later = || Hitch::Waits(Wait::Posting);
        let parent = self.present_parent(old).await.map_err(|_| later())?;
        let rules = self.state.borrow().terms().map_err(|_| later())?.renamed(old.rules);
        let head = (old.number > self.final_number()).then_some(old.head);
        let wishes = Wishes { head, rules: Some(rules), cpu_ms: old.cpu_ms, parts: old.parts };
        let post = blocking(move || Post::new(Bundle::new(bundle), Some(parent))).await;
        let post = Post { wishes, purpose: Purpose::Inherited, is_current: false, ..post };
        let reply = self.hand_over(post.clone(), Box::new(())).await;
        Ok(match self.with_history(&post, reply).await {
            Ok(Reply::Taken(status)) => status,
            Err(why) if why.code == Code::Contested => return Err(Hitch::Contested),
            Err(why)
                if why.code.is_passing()
                    || [Code::Internal, Code::Suspended, Code::UnknownProducer]
                        .contains(&why.code) =>
            {
                tracing::debug!(block = %old.id(), %why, "an inherited block cannot be posted yet");
                return Err(later());
            }
            Err(why) if why.lost_to.is_some() => {
                let is_sibling = self
                    .final_header(old.number)
                    .await
                    .is_ok_and(|it| it.is_some_and(|winner| winner.parent == parent));
                ended(old, if is_sibling { Stage::Refused } else { Stage::Orphaned }, &why)
            }
            Err(why) if old.number <= self.final_number() => ended(old, Stage::Expired, &why),
            Err(why) => ended(old, Stage::Dropped, &why),
            Ok(Reply::Placed(_)) => return Err(later()),
        })
    }

    /// The id of its parent, or of the block that stands in that one's place.
    async fn present_parent(&self, old: &Header) -> Result<BlockId, Problem> {
        let (named, number) = (self.heir_of(old.parent), old.number - 1);
        let below = match self.state.borrow().core.top().filter(|top| top.number == number) {
            _ if number == 0 || named != old.parent => return Ok(named),
            top => top,
        };
        let below = match below {
            None if number <= self.final_number() => {
                self.final_header(number).await?.map(|it| it.tip())
            }
            below => below,
        };
        let Some(below) = below.filter(|it| it.id != named) else { return Ok(named) };
        Ok(if self.stands_for(&self.client, old, below).await? { below.id } else { named })
    }

    /// Whether `twin` is that of the parent of `child`. If nobody has that header, any block will do that
    /// leaves the same head, since no run can tell. A parent that was included has ended there.
    async fn stands_for(
        &self,
        client: &Client,
        child: &Header,
        twin: Tip,
    ) -> Result<bool, Problem> {
        if (child.number, child.parent_head) != (twin.number + 1, twin.head) {
            return Ok(false);
        }
        let Some(old) = if_known(client.by_rulings().block(child.parent).await)? else {
            return Ok(true);
        };
        let Some(bundle) = if_known(self.bundle_of(twin.id).await)? else { return Ok(false) };
        let epoch = self.client.validator_set().clone();
        Ok(old.stage < Stage::Included
            && blocking(move || has_body(&epoch, &old.header, &bundle)).await)
    }

    /// What the blocks that an `epoch` of versions 1 to 3 holds would be in this one.
    pub(crate) async fn with_lines(
        &self,
        epoch: &Client,
        mut listed: Vec<SignedHeader>,
    ) -> Result<Vec<SignedHeader>, Problem> {
        let terms = self.state.borrow().terms()?.clone();
        let (tip, own) = (terms.finalized, self.client.validator_set());
        let (mut tips, mut all) = (BTreeMap::from([(tip.id, tip)]), Vec::new());
        listed.sort_by_key(|it| it.body.number);
        for SignedHeader { body: old, .. } in listed {
            let parent = match tips.get(&old.parent) {
                Some(parent) => *parent,
                None if self.stands_for(epoch, &old, tip).await? => tip,
                None => continue,
            };
            // One that was included has ended there, and its team may have sent its contents again.
            let status = if_known(epoch.block(old.id()).await)?;
            let is_open = status.is_some_and(|it| it.stage < Stage::Included);
            let Some(bundle) = if_known(epoch.bundle(old.id()).await)?.filter(|_| is_open) else {
                continue;
            };
            let (set, header) =
                (own.clone(), Header { rules: terms.renamed(old.rules), ..old.clone() });
            let twin = blocking(move || lattice_client::twin(&set, &header, parent, &bundle)).await;
            self.note_twin(old.id(), twin.id()).await;
            tips.insert(old.id(), twin.tip());
            all.push(SignedHeader::new(own, &self.key, twin));
        }
        Ok(all)
    }

    pub(super) async fn note_twin(&self, old: BlockId, new: BlockId) {
        self.insist((old, new), |folder, (old, new)| write_twin(folder, *old, *new)).await;
        self.inheritance.books.lock().twins.insert(old, new);
    }

    async fn give_up_from(&self, first: u64) {
        let why = Code::Dropped.because("an operator has given its place to another block");
        for ((number, id), header) in
            self.inheritance.queued().into_iter().filter(|it| it.0.0 >= first)
        {
            tracing::warn!(block = %id, number, "an inherited block is given up");
            if let Some(end) = header.map(|it| ended(&it, Stage::Dropped, &why)) {
                self.insist(end.clone(), write_end).await;
                self.inheritance.books.lock().dead.insert(id, end);
            }
            self.forget_inherited(number, id).await;
        }
    }

    async fn forget_inherited(&self, number: u64, id: BlockId) {
        self.insist(path(&self.folder.root, "queue", number, id), |folder, it| folder.remove(it))
            .await;
        self.inheritance.books.lock().queue.remove(&(number, id));
    }
}
