//! Which terms a post is signed for, and when it may be confirmed.
//!
//! An order can overwrite the next terms until a block under them is included. So a post under them is
//! answered only then, and no order without a named block ever drops one that has got 200.

use crate::{
    Gateway, Ledger,
    accept::Post,
    crossing::as_asked,
    disk::{Disk, unsealed},
    ledger::{disk_fails, terms_are_old},
};
use lattice_client::{Draft, blocking, chosen};
use lattice_http::{
    Code, Problem,
    server::Reads,
    wire::{BlockStatus, ChainInfo, RulesInfo, Stage},
};
use lattice_protocol::{BlockId, ChainName, Digest, Header, Tip, decode, encode};
use serde::Deserialize;
use std::{fs, io::ErrorKind, sync::Arc, time::Duration};

/// How long a post waits for its block to be firm, unless it has asked for longer.
const FIRM_TIME: Duration = Duration::from_secs(20);
/// It has the highest block that was queued while one was under terms that were not in force.
const EXPOSED: &str = "exposed";
const FOREIGN_PAUSE: Duration = Duration::from_secs(2);

/// The rules that a post asks for.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Wanted {
    Newest,
    /// Of the terms, or of their module.
    Hash(Digest),
}

impl TryFrom<String> for Wanted {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.as_str() {
            "newest" => Ok(Self::Newest),
            _ => text.parse().map(Self::Hash).map_err(|_| "it is 64 hex digits, or `newest`"),
        }
    }
}

impl Wanted {
    pub fn hash(self) -> Option<Digest> {
        if let Self::Hash(hash) = self { Some(hash) } else { None }
    }
}

/// The chain as if it had only these terms, for all that runs or checks one block.
pub(crate) fn under(terms: &ChainInfo, rules: RulesInfo) -> ChainInfo {
    ChainInfo { rules: rules.hash, limits: rules.limits, schedule: vec![rules], ..terms.clone() }
}

fn is_in_force(terms: &ChainInfo, header: &Header) -> bool {
    terms.schedule.first().is_none_or(|first| first.hash == header.rules)
}

impl Ledger {
    /// The terms that a child of `parent` may have, newest first. There is at least one.
    pub(crate) fn choices(
        &self,
        terms: &ChainInfo,
        parent: Tip,
    ) -> Result<Vec<RulesInfo>, Problem> {
        let proven = || self.final_proof(&terms.name, parent.number).map(|it| &it.header);
        let rules = self.queued(parent.id).or_else(proven).map(|header| header.rules);
        let is_known = rules.is_some() || parent.number <= terms.included.number;
        let choices = terms.choices_after(parent.number, rules);
        // Either the terms lag behind the parent, or an order has overwritten the parent's own.
        (is_known && !choices.is_empty()).then_some(choices).ok_or_else(terms_are_old)
    }

    fn is_firm(&self, header: &Header, terms: &ChainInfo) -> bool {
        let included = terms.included;
        let is_above_the_tip = || {
            self.alive.get(&(included.number + 1)).is_some_and(|it| it.header.parent == included.id)
                && self.newest(terms).is_some_and(|newest| newest.number >= header.number)
        };
        terms.is_firm(header) && (is_in_force(terms, header) || is_above_the_tip())
    }

    /// Whether an order can still take this block's terms away, without naming a block.
    fn is_exposed(&self, id: BlockId) -> bool {
        let is_safe = |header| self.terms.as_ref().is_ok_and(|it| self.is_firm(header, it));
        !self.has_reached(id, Stage::Included) && !self.queued(id).is_some_and(is_safe)
    }

    /// A block that could not be confirmed in time is better not signed: its poster knows where it is.
    pub(crate) fn may_begin(&self, terms: &ChainInfo, header: &Header) -> Result<(), Problem> {
        let wait_ms = self.rate_wait_ms(terms).saturating_sub(FIRM_TIME.as_millis() as u64 / 2);
        if terms.is_firm(header) || wait_ms == 0 || self.gap().is_some() {
            return Ok(());
        }
        let why = "the first block under new rules or limits must wait for the queue before it; \
                   until then, a post can name the present ones with `rules`";
        Err(Code::Busy.because(why).retry_in(wait_ms.min(terms.interval_ms.into())))
    }
}

impl Gateway {
    /// Signs `post` for the terms that it names. By default those are the newest, unless only the old
    /// module gives its head: its producer has then built it before it knew of the upgrade.
    pub(crate) async fn draft(
        &self,
        terms: &ChainInfo,
        parent: Tip,
        post: Post,
    ) -> Result<Draft, Problem> {
        let choices = self.ledger.borrow().choices(terms, parent)?;
        let newest = chosen(choices.iter().copied(), post.rules.and_then(Wanted::hash))?;
        let is_same = |it: &&Draft| {
            it.header.body.extends(&parent) && it.chain_updates == Some(terms.chain_updates())
        };
        let is_newest = |it: &&Draft| it.header.body.rules == newest.hash;
        if let Some(prepared) = post.prepared.as_ref().filter(is_same).filter(is_newest) {
            return Ok(prepared.clone());
        }
        let is_open = post.rules.is_none() && choices.iter().any(|it| it.module != newest.module);
        if let Some(head) = post.head.filter(|_| is_open) {
            for rules in choices {
                let headless = Post { head: None, ..post.clone() };
                match self.draft_under(&under(terms, rules), parent, headless).await {
                    Ok(draft) if draft.header.body.head == head => return Ok(draft),
                    Err(problem) if problem.code.is_passing() => return Err(problem),
                    _ => {}
                }
            }
        }
        self.draft_under(&under(terms, newest), parent, post).await
    }

    /// Its own chain's comes from the ledger. Another's takes a round of the validators.
    pub(crate) async fn known_schedule(&self, name: &ChainName) -> Result<Vec<RulesInfo>, Problem> {
        if *name != self.chain {
            tokio::time::sleep(FOREIGN_PAUSE).await;
            return Reads::schedule(self, name).await;
        }
        self.ledger.borrow().terms.as_ref().map(|it| it.schedule.clone()).map_err(Clone::clone)
    }

    /// Call it before a block joins the queue. A restart may get its repeat before it knows the terms.
    pub(crate) async fn note_exposure(&self, header: &Header) -> Result<(), Problem> {
        if self.ledger.borrow().terms.as_ref().is_ok_and(|it| is_in_force(it, header)) {
            return Ok(());
        }
        let highest =
            self.ledger.borrow().alive.keys().fold(header.number, |it, other| it.max(*other));
        let path = self.epoch.folder.join(EXPOSED);
        let write = move |disk: &Disk| disk.write(&path, &encode(&highest));
        self.on_disk(write).await.map_err(|_| disk_fails())
    }

    /// As far as the disk tells. That of a later epoch does not tell it of the blocks that have crossed.
    async fn may_have_been_exposed(&self, id: BlockId) -> bool {
        let path = self.epoch.folder.join(EXPOSED);
        let highest = match blocking(move || fs::read(path)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Some(0),
            file => file.ok().and_then(|it| decode::<u64>(unsealed(&it)?).ok()),
        };
        highest.is_none_or(|number| number > self.ledger.borrow().final_number())
            || self.epoch.twins.borrow().values().any(|twin| *twin == id)
    }

    /// The status of an accepted block, once it is firm or has ended.
    pub(crate) async fn firm(
        self: &Arc<Self>,
        status: BlockStatus,
        wait: Duration,
    ) -> Result<BlockStatus, Problem> {
        let id = status.id;
        if self.ledger.borrow().status(id).is_none() {
            // It repeats a block that is on the relay chain.
            return Ok(status);
        }
        if self.ledger.borrow().terms.is_err() && !self.may_have_been_exposed(id).await {
            return Ok(status);
        }
        let later = self.across(|it| async move {
            let present = it.present_id(id).await;
            it.until(Duration::MAX, |ledger| !ledger.is_exposed(present)).await;
            it.ledger.borrow().status(present).map(|status| as_asked(status, id))
        });
        let later = tokio::time::timeout(wait.max(FIRM_TIME), later).await;
        let later = later.ok().flatten().ok_or_else(|| unconfirmed(&status))?;
        Ok(if later.stage > status.stage { later } else { status })
    }
}

/// A 503 would promise that it is not taken.
pub(crate) fn unconfirmed(BlockStatus { id, parent, .. }: &BlockStatus) -> Problem {
    Code::Internal.because(format!(
        "block {id} has new rules or limits, under which no block is included yet, so it may be taken \
         or not: post it again with parent={parent}"
    ))
}
