//! The reply to a post that is in the queue, or has ended.

use super::{Arrival, PATIENCE_MS, Queued, Reply, disk_fails};
use crate::{
    Producer,
    event::{Ask, Post},
    log::Written,
    queue::Receipt,
    record::PostId,
    view::End,
};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_protocol::BlockId;

/// How long the first post under new terms waits to be included.
pub(super) const HOLD_MS: u64 = 20_000;

/// By then the edge has tried a failed write again.
const RETRY_MS: u64 = 1000;

/// A 429 or 503 would say that it is not taken.
pub fn in_doubt(why: &str, parent: BlockId) -> Problem {
    Code::Internal.because(format!(
        "{why}, so this post or an earlier one may be taken: post it again with parent={parent}"
    ))
}

/// The answer to a post whose block has failed or was dropped.
pub fn failed(status: BlockStatus) -> Problem {
    let code = if status.stage.is_dead() { Code::BlockFailed } else { Code::Dropped };
    let reason = status.reason.as_deref().unwrap_or_default();
    let problem = code.because(format!("the block is {}: {reason}", status.stage));
    Problem { block: Some(status.into()), ..problem }
}

impl Producer {
    pub(super) fn reply_by_end(&self, end: End, post: &Post) -> Reply {
        let expired =
            || Code::Expired.because("it may be final, but no proof that would tell is left");
        match end {
            End::Final(win) if self.agrees(win.block(), post).is_err() => Err(Code::WrongHead
                .because(format!("its body is final as {}, with another head", win.block()))),
            End::Final(win) => self.final_receipt(win).ok_or_else(expired),
            End::Lost(loss) => Err(loss.refusal()),
            End::Expired => Err(expired()),
        }
    }

    pub(super) fn reply_to_queued(&mut self, arrival: &mut Arrival) -> Option<Reply> {
        let Queued { post, written } = arrival.queued?;
        let entry = self.queue.get(post).expect("nothing is forgotten while posts wait");
        let (newest, parent) = (entry.newest().written, entry.newest().signed.header.parent);
        // Without that proof, a restart would offer the block of a post that was refused.
        if matches!(entry.end, Some(End::Lost(_)))
            && self.log.durable(*arrival.loss.get_or_insert(self.log.newest())).is_none()
        {
            return self.doubt_if_unwritten(arrival, parent);
        } else if let Some(end) = entry.end {
            return Some(self.reply_by_end(end, &arrival.post));
        }
        let written = match written.map(Ok).or_else(|| self.keep_bundle(arrival, post))? {
            Ok(written) => written.max(self.note_wishes(post, &arrival.post)),
            Err(why) => return Some(Err(in_doubt(why, parent))),
        };
        arrival.queued = Some(Queued { post, written: Some(written) });
        let Some(durable) = self.log.durable(written.max(newest)) else {
            return self.doubt_if_unwritten(arrival, parent);
        };
        let is_current = self.has_looked_for(arrival);
        let is_decided = self.final_number() >= post.number;
        // In an outage its stage can have come no further. A start cannot tell that yet.
        let may_learn = self.view.is_moving(self.now.ms()) || self.view.proven().is_none();
        if (is_decided || !is_current && may_learn) && !self.is_due(arrival.at.ms() + PATIENCE_MS) {
            return None;
        } else if is_decided {
            let why = "a block with its number is final, and no validator gives that proof";
            return Some(Err(in_doubt(why, parent).retry_in(1000)));
        }
        let standing = self.standing(post)?;
        if standing.stage < Stage::Included && self.may_be_undone(post) {
            let why = "it has new rules or limits, under which no block is included yet";
            return self
                .is_due(arrival.at.ms() + HOLD_MS.max(arrival.post.hold_ms))
                .then(|| Err(in_doubt(why, parent)));
        } else if standing.stage.is_end() {
            return self.status_of(post).map(failed).map(Err);
        }
        let receipt = self.receipt(post, durable);
        let receipt = if is_current { receipt } else { receipt.map(Receipt::at_least) };
        self.agrees(standing.block, &arrival.post).map(|()| receipt).transpose()
    }

    fn doubt_if_unwritten(&mut self, arrival: &Arrival, parent: BlockId) -> Option<Reply> {
        let has_failed = self.log.is_failing() && self.is_due(arrival.at.ms() + RETRY_MS);
        has_failed.then(|| Err(in_doubt(&disk_fails().detail, parent)))
    }

    /// A repeat's 200 says as much as the first, and its team may be about to throw the bundle away. So
    /// the first copy is read, and written again if that fails.
    fn keep_bundle(
        &mut self,
        arrival: &Arrival,
        post: PostId,
    ) -> Option<Result<Written, &'static str>> {
        let block = self.queue.get(post)?.newest().clone();
        if self.log.durable(block.written).is_none() {
            return self.log.is_failing().then_some(Ok(block.written));
        }
        Some(
            match self.asks.want(Ask::Bundle(block.signed.bundle_key(), Some(arrival.ticket)))? {
                // It may be a copy that is not synced yet.
                Ok(_) => Ok(self.log.newest()),
                Err(_) => {
                    let (posted, blocks) = (&arrival.post.bundle, &self.queue.get(post)?.blocks);
                    let own = blocks.iter().rfind(|it| it.signed.bundle == posted.hash()).cloned();
                    let own = own.ok_or("the disk has lost this body's first envelope");
                    own.map(|it| self.mend(it.signed, posted))
                }
            },
        )
    }

    /// No 200 may rest on terms that an order can take away.
    fn may_be_undone(&self, post: PostId) -> bool {
        let Some(proven) = self.view.proven() else {
            return self.queue.get(post).is_some_and(|it| it.newest().signed.is_early);
        };
        let Some(block) = self.path.block_of(post).and_then(|id| self.view.header(id)) else {
            return self.path.offers(post) && proven.chain.schedule.len() > 1;
        };
        !proven.chain.is_firm(block)
    }
}
