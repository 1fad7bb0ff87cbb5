//! What is said of a post.

use crate::{
    Action, Producer,
    log::Durable,
    record::{Cause, PostId},
    view::{End, Win},
};
use lattice_http::wire::{BlockStatus, Stage};
use lattice_protocol::{BlockId, Header, RulingKind};

/// The answer to a post that is taken. It can be made only from a synced record or a finality proof.
#[derive(Debug)]
pub struct Receipt(BlockStatus);

impl Receipt {
    pub fn status(self) -> BlockStatus {
        self.0
    }

    /// For a repeat that no look has confirmed.
    pub(crate) fn at_least(Self(status): Self) -> Self {
        let next = status.waiting_for.as_ref().map(|next| format!("; as last heard, for {next}"));
        let why = "the validators to answer, so it may have come further";
        let waiting_for = Some(format!("{why}{}", next.unwrap_or_default()));
        Self(BlockStatus { at_least: true, waiting_for, ..status })
    }
}

/// As much of a status as is cheap to work out and compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Standing {
    pub block: BlockId,
    pub stage: Stage,
}

impl Cause {
    pub(crate) fn stage(&self) -> Stage {
        match self {
            Self::Flaw(_) => Stage::Refused,
            Self::Ruled(RulingKind::Invalid) => Stage::Invalid,
            Self::Ruled(_) | Self::FailedAncestor => Stage::Orphaned,
            Self::Barred(_) | Self::Slow(_) | Self::BarredAncestor => Stage::Dropped,
        }
    }

    fn reason(&self) -> Option<String> {
        match self {
            Self::Flaw(why) | Self::Barred(why) | Self::Slow(why) => Some(why.clone()),
            Self::Ruled(RulingKind::Lapsed) => Some(lattice_http::wire::LAPSED.into()),
            Self::BarredAncestor => Some("an ancestor is dropped".into()),
            Self::Ruled(_) | Self::FailedAncestor => None,
        }
    }
}

impl Producer {
    /// The status of the post that has had a block with this id, if it is remembered.
    pub fn status(&self, id: BlockId) -> Option<BlockStatus> {
        let status = self.status_of(PostId::of(self.view.header(id)?))?;
        Some(BlockStatus { replaces: Some(id).filter(|id| *id != status.id), ..status })
    }

    pub(crate) fn receipt(&self, post: PostId, _: Durable) -> Option<Receipt> {
        self.status_of(post).map(Receipt)
    }

    pub(crate) fn final_receipt(&self, win: Win) -> Option<Receipt> {
        Some(Receipt(BlockStatus::new(self.view.header(win.block())?, Stage::Final)))
    }

    /// A team builds on the id that it is given. So that is one which a restart can find: on the relay
    /// chain, or on this disk.
    pub(crate) fn standing(&self, post: PostId) -> Option<Standing> {
        let entry = self.queue.get(post)?;
        let plain = |block, stage| Standing { block, stage };
        match (entry.end, self.path.included_as(post)) {
            (Some(End::Final(win)), _) => return Some(plain(win.block(), Stage::Final)),
            (None, Some(block)) => return Some(plain(block, Stage::Included)),
            _ => {}
        }
        let durable = entry.blocks.iter().filter(|it| self.log.durable(it.written).is_some());
        let offered = self.path.block_of(post);
        let block = durable.max_by_key(|it| Some(it.id) == offered)?.id;
        Some(match (entry.end, self.queue.cause(post)) {
            (Some(End::Lost(loss)), _) if loss.winner().number < post.number => {
                plain(block, Stage::Orphaned)
            }
            (Some(End::Lost(_)), _) => plain(block, Stage::Refused),
            (Some(_), _) => plain(block, Stage::Expired),
            (None, Some(cause)) => plain(block, cause.stage()),
            (None, None) if self.path.is_stranded(post) => plain(block, Stage::Dropped),
            _ if self.deliveries.is_stored(post.number, block) => plain(block, Stage::Backed),
            _ => plain(block, Stage::Received),
        })
    }

    pub(crate) fn status_of(&self, post: PostId) -> Option<BlockStatus> {
        let (entry, Standing { block, stage }) = (self.queue.get(post)?, self.standing(post)?);
        let header = self.view.header(block)?;
        let mut status = if stage == Stage::Backed {
            BlockStatus::stored(header)
        } else {
            BlockStatus::new(header, stage)
        };
        match (entry.end, self.queue.cause(post)) {
            (Some(End::Lost(loss)), _) => {
                (status.reason, status.lost_to) = (Some(loss.reason()), Some(loss.winner().id));
            }
            (Some(_), _) => {}
            _ if stage == Stage::Included => {}
            (None, Some(cause)) => status.reason = cause.reason().or(status.reason),
            (None, None) if stage == Stage::Dropped => {
                status.reason = Some("an ancestor is neither included nor in this queue".into());
            }
            (None, None) => status.waiting_for = self.obstacle(post).or(status.waiting_for),
        }
        Some(status)
    }

    /// What holds the post of this block up, whatever its place in the queue.
    pub fn hitch(&self, block: &Header) -> Option<String> {
        self.hitch_of(PostId::of(block))
    }

    fn hitch_of(&self, post: PostId) -> Option<String> {
        // No backer is asked about a stored block, so none would name this.
        let is_stored =
            self.path.block_of(post).is_some_and(|it| self.deliveries.is_stored(post.number, it));
        if is_stored && self.view.proven().is_some_and(|it| it.chain.suspended) {
            return Some("the registrar, who has suspended its chain".into());
        }
        let lacks_a_block = self.path.offers(post) && self.path.block_of(post).is_none();
        let why = self.path.hitch.as_ref().filter(|_| lacks_a_block)?;
        Some(format!("the gateway to be able to sign it: {}", why.detail))
    }

    fn obstacle(&self, post: PostId) -> Option<String> {
        if self.lacks_bundle_of(post) {
            Some("its bundle, which this disk has lost, to be posted again".into())
        } else if self.path.above_a_gap().contains(&post) {
            Some("an ancestor, which this disk has lost, to be posted again".into())
        } else if self.view.proven().is_some() && !self.path.offers(post) {
            Some("the proof that tells whether it or a rival is final".into())
        } else if let Some(why) = self.hitch_of(post) {
            Some(why)
        } else if self.view.proven().is_some_and(|it| it.chain.awaits_turn(post.number)) {
            Some(lattice_http::wire::SHORTAGE_IN_WORDS.into())
        } else {
            let overdue_since_ms = self.now.ms().checked_sub(self.config.longest_pause_ms)?;
            self.deliveries.obstacle(post.number, overdue_since_ms)
        }
    }

    /// Tells the edge of each of these posts whose standing has changed.
    pub(crate) fn tell(&mut self, posts: impl IntoIterator<Item = PostId>) {
        for post in posts {
            let standing = self.standing(post);
            let told = self.queue.get_mut(post).map(|it| std::mem::replace(&mut it.told, standing));
            if told != Some(standing) {
                self.actions.extend(self.status_of(post).map(Action::Tell));
            }
        }
    }
}
