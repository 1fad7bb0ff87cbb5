//! Which posts may pass while an earlier release's queue is not posted whole.

use super::Wait;
use crate::{Gateway, edge::Reply, posts::trial};
use lattice_client::{blocking, chunk_root_among};
use lattice_http::{Code, Problem};
use lattice_producer::{Job, Output, Place, Post, Run, in_doubt};
use lattice_protocol::{BlockId, Digest, Header, Line, RulesInfo, Tip};
use std::time::Duration;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(10);

impl Wait {
    pub(super) fn problem(&self) -> Problem {
        Code::NotSynced.because(match self {
            Self::Posting => "the gateway is taking up the queue of its earlier release".into(),
            Self::Gap(number, id) => format!(
                "the gateway's queue lacks block {number}{}; post each lost block again, and name its \
                 parent. Restarted with --force-block {number} it would give up that block and all later ones",
                id.map(|id| format!(", which is {id}")).unwrap_or_default()
            ),
        })
    }
}

impl Gateway {
    /// Fails if `post` might take the place of a block that an earlier release has accepted.
    pub(crate) async fn may_pass(&self, post: &Post) -> Result<(), Problem> {
        let mut wait = self.inheritance.wait.subscribe();
        _ = timeout(PATIENCE, wait.wait_for(|it| !matches!(it, Some(Wait::Posting)))).await;
        let Some(wait) = wait.borrow().clone() else { return Ok(()) };
        let (Wait::Gap(number, lost), Some(_)) = (&wait, post.parent) else {
            let doubt =
                post.parent.map(|parent| in_doubt(&wait.problem().detail, parent).retry_in(1000));
            return Err(doubt.unwrap_or_else(|| wait.problem()));
        };
        let (parent, choices) = match self.hand_over(trial(post), Box::new(())).await {
            Ok(Reply::Placed(Place::Free(parent, choices))) => (parent, choices),
            // The core takes no new block from it.
            Ok(_) => return Ok(()),
            Err(no) if no.lost_to.is_some() || no.code == Code::Contested => return Err(no),
            Err(_) => {
                return Err(in_doubt(&wait.problem().detail, post.parent.unwrap_or(BlockId::ZERO))
                    .retry_in(1000));
            }
        };
        let Some(lost) = lost.filter(|_| parent.number + 1 == *number) else {
            return (parent.number + 1 == *number).then_some(()).ok_or_else(|| wait.problem());
        };
        for terms in choices {
            if self.was(lost, post, parent, terms).await? {
                return Ok(());
            }
        }
        Err(wait.problem())
    }

    /// Whether `post` was the block `lost` in some earlier epoch, or leaves the head on which its child begins.
    async fn was(
        &self,
        lost: BlockId,
        post: &Post,
        parent: Tip,
        terms: RulesInfo,
    ) -> Result<bool, Problem> {
        let (bundle, wishes, number) = (post.bundle.clone(), post.wishes, parent.number + 1);
        let (cpu_ms, parts, has_mail) = (wishes.cpu_ms, wishes.parts, post.mail.is_some());
        let (rules, parent_head) = (terms.hash, parent.head);
        let run = Run {
            bundle: bundle.clone(),
            number,
            rules,
            parent_head,
            cpu_ms,
            parts,
            has_mail,
            is_suspect: false,
        };
        let head = match wishes.head {
            Some(head) => head,
            None => match self.output(Job::Rules(run)).await {
                Ok(Output::Head(head, _)) => head,
                Err(why) if why.code.is_passing() => return Err(why),
                _ => return Ok(false),
            },
        };
        let mut children = self.inheritance.queued().into_iter().filter_map(|it| it.1);
        if children.any(|child| (child.parent, child.parent_head) == (lost, head)) {
            return Ok(true);
        }
        let mut parents = self.inheritance.originals(parent.id);
        parents.push(parent.id);
        let old = Header {
            chain: self.chain.clone(),
            number,
            parent: parent.id,
            parent_head,
            parent_line: Line::ZERO,
            head,
            line: Line::ZERO,
            rules: terms.terms().old_hash(),
            bundle_bytes: bundle.bytes().len() as u32,
            chunk_root: Digest::ZERO,
            cpu_ms,
            parts,
            mail: post.mail.clone(),
        };
        let own = self.client.validator_set().clone();
        let had_that_id = move || {
            own.ancestry().filter(|it| it.is_old()).any(|epoch| {
                let chunk_root = chunk_root_among(epoch.thresholds().size(), bundle.bytes());
                parents
                    .iter()
                    .any(|&parent| Header { parent, chunk_root, ..old.clone() }.id() == lost)
            })
        };
        Ok(blocking(had_that_id).await)
    }
}
