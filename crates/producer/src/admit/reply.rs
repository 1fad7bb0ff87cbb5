//! The reply to a post that is in the queue, or has ended.

use super::{Arrival, Queued, Reply, plan::disk_fails};
use crate::{
    Producer,
    event::{Ask, Post},
    log::Written,
    record::PostId,
    view::End,
};
use lattice_http::{Code, Problem, wire::Stage};

/// How long the first post under new terms waits to be included.
const HOLD_MS: u64 = 30_000;

/// A 429 or 503 would say that it is not taken.
fn in_doubt(why: &str, parent: lattice_protocol::BlockId) -> Problem {
    let why =
        format!("{why}, so this post may be taken or not: post it again with parent={parent}");
    Code::Internal.because(why).retry_in(1000)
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
        if let Some(end) = entry.end {
            return Some(self.reply_by_end(end, &arrival.post));
        }
        let (newest, parent) = (entry.newest().written, entry.newest().signed.header.parent);
        let written = match written.map(Ok).or_else(|| self.keep_bundle(arrival, post))? {
            Ok(written) => written,
            Err(why) => return Some(Err(in_doubt(why, parent))),
        };
        arrival.queued = Some(Queued { post, written: Some(written) });
        let Some(durable) = self.log.durable(written.max(newest)) else {
            return self.log.is_failing().then(|| Err(in_doubt(&disk_fails().detail, parent)));
        };
        let standing = self.standing(post)?;
        if standing.stage < Stage::Included && self.may_be_undone(post) {
            let why = "an order could still replace its terms";
            return self.is_due(arrival.at.ms() + HOLD_MS).then(|| Err(in_doubt(why, parent)));
        }
        if standing.stage.is_end() {
            let code = if standing.stage.is_dead() { Code::BlockFailed } else { Code::Dropped };
            let block = self.status(standing.block).map(Box::new);
            return Some(Err(Problem {
                block,
                ..code.because(format!("it is {}", standing.stage))
            }));
        }
        self.agrees(standing.block, &arrival.post).map(|()| self.receipt(post, durable)).transpose()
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
                Ok(_) => Ok(block.written),
                Err(_) if block.signed.bundle == arrival.post.bundle.hash() => {
                    Ok(self.write_bundle(&block.signed, &arrival.post.bundle))
                }
                Err(_) => Err("the disk has lost this body's first envelope"),
            },
        )
    }

    /// No 200 may rest on terms that an order can take away.
    fn may_be_undone(&self, post: PostId) -> bool {
        let Some(proven) = self.view.proven() else { return false };
        let Some(block) = self.path.block_of(post).and_then(|id| self.view.header(id)) else {
            return self.path.offers(post) && proven.chain.schedule.len() > 1;
        };
        !proven.chain.is_firm(block)
    }
}
