//! Making a post's block. The bundle is encoded while its rules run.

use crate::{
    Producer,
    event::{Job, Output, Run},
    record::{Bundle, PostId, Signed, Wishes},
    timing::Declared,
    view::Proven,
};
use lattice_http::{Code, Problem};
use lattice_protocol::{Head, Header, Mail, RulesInfo, Tip};

#[derive(Clone)]
pub(crate) struct Draft {
    pub turn: u64,
    pub post: PostId,
    pub parent: Tip,
    pub terms: RulesInfo,
    pub bundle: Bundle,
    pub wishes: Wishes,
    /// Without it, the rules are run.
    pub head: Option<Head>,
    pub declared: Declared,
    pub mail: Option<Box<Mail>>,
}

impl Producer {
    /// It needs no parent, so posts that wait for their turn can have it done meanwhile.
    pub(crate) fn encode(
        &mut self,
        proven: &Proven,
        bundle: &Bundle,
    ) -> Option<Result<Output, Problem>> {
        let validators = proven.validator_set.thresholds().size();
        self.jobs.want(Job::Encode { bundle: bundle.clone(), validators })
    }

    /// `None` while its jobs are under way.
    pub(crate) fn sign(
        &mut self,
        proven: &Proven,
        draft: Draft,
    ) -> Option<Result<Signed, Problem>> {
        let Draft { turn, post, parent, terms, bundle, wishes, head, declared, mail } = draft;
        let rules = terms.hash;
        let (number, Wishes { cpu_ms, parts, .. }) = (post.number, wishes);
        let encoded = self.encode(proven, &bundle);
        let head = head.filter(|_| matches!(declared, Declared::Fixed(_)));
        let ran = head.map(|head| Ok(Output::Head(head, 0))).or_else(|| {
            let (bundle, parent_head) = (bundle.clone(), parent.head);
            let (has_mail, is_suspect) = (mail.is_some(), false);
            let run =
                Run { bundle, number, rules, parent_head, cpu_ms, parts, has_mail, is_suspect };
            self.jobs.want(Job::Rules(run))
        });
        let (head, took_ms, chunk_root) = match (ran?, encoded?) {
            (Ok(Output::Head(head, ms)), Ok(Output::ChunkRoot(root))) => (head, ms, root),
            (Err(why), _) | (_, Err(why)) => return Some(Err(why)),
            _ => panic!("the edge has given the output of another job"),
        };
        if wishes.head.is_some_and(|wished| wished != head) {
            let why = format!("wrong head: the chain's rules give {head}");
            return Some(Err(Code::InvalidBlock.because(why)));
        }
        let cpu_ms = match declared {
            Declared::Fixed(cpu_ms) => cpu_ms,
            Declared::Measured => self.timing.declare(proven, number, &terms, took_ms),
        };
        let header = Header {
            chain: self.chain.clone(),
            number,
            parent: parent.id,
            parent_head: parent.head,
            parent_line: parent.line,
            head,
            line: post.line,
            rules,
            bundle_bytes: bundle.bytes().len().try_into().unwrap_or(u32::MAX),
            chunk_root,
            cpu_ms,
            parts,
            mail,
        };
        Some(Ok(Signed { turn, ..self.new_turn(proven, header, &bundle, wishes) }))
    }

    /// The record of a block with which a post joins the queue.
    pub(crate) fn new_turn(
        &self,
        proven: &Proven,
        header: Header,
        bundle: &Bundle,
        wishes: Wishes,
    ) -> Signed {
        Signed {
            turn: self.queue.next_turn(),
            epoch: proven.epoch(),
            bundle: bundle.hash(),
            module: proven.chain.rules_of(&header).module,
            wishes,
            is_on_own: self.queue.get(PostId::parent_of(&header)).is_some(),
            is_early: proven.chain.schedule.first().is_some_and(|it| it.hash != header.rules),
            header,
        }
    }
}
