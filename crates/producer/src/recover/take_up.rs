//! Bringing a listed block back into the queue. It is rebuilt and run first, since backers spread a
//! block before they have judged it. From then on it is a post like any other.

use super::Held;
use crate::{
    Producer,
    event::{Answer, Ask, Job, Output, Run},
    path::Parent,
    record::{Bundle, PostId, Record, Signed, Wish, Wishes},
    terms,
    view::Proven,
};
use lattice_http::Code;
use lattice_protocol::Header;

/// Siblings that are fetched and run at once. A producer may have left thousands.
const REBUILDS: usize = 16;

enum Finding {
    Sound(Bundle),
    /// Too few hold it.
    Void,
    /// It can never be final.
    Flawed,
    UnderWay,
    /// Nobody can tell just now.
    Unknown,
}

impl Producer {
    /// Those that could still be included. A block that only a retired key has signed may be a thief's, and
    /// to wait for it would let the thief stop the chain.
    pub(super) fn held_children<'a>(
        &'a self,
        proven: &'a Proven,
        parent: PostId,
    ) -> impl Iterator<Item = &'a Held> {
        let is_allowed = |Held { header, key, .. }: &&Held| {
            let tip = header.parent_tip();
            proven.chain.producers.contains(key)
                && terms::allows(&proven.chain, Parent { tip, rules: None }, header)
        };
        self.recovery.held.get(&parent).into_iter().flatten().filter(is_allowed)
    }

    /// Returns whether the top of the path has got a child. Of several siblings any will do, since the
    /// relay chain decides between them.
    pub(super) fn take_up_a_child(&mut self, proven: &Proven) -> bool {
        let may_sign = terms::may_sign(&proven.chain, self.key.public()).is_ok();
        let Some(top) = self.path.top.map(|top| top.post).filter(|_| may_sign) else {
            return false;
        };
        // Those that are found void make room for more in the same pass.
        let mut tried = 0;
        for held in Vec::from_iter(self.held_children(proven, top).cloned()) {
            let is_it = |it: &Held| (it.epoch, it.id) == (held.epoch, held.id);
            match self.examine(&held) {
                Finding::Sound(bundle) => {
                    self.enqueue(proven, held, bundle);
                    return true;
                }
                Finding::Flawed => {
                    self.recovery.flawed.insert((held.header.number, held.id));
                    self.strike(&held.header, is_it);
                }
                Finding::Void => self.strike(&held.header, is_it),
                Finding::Unknown if held.is_stray => self.strike(&held.header, is_it),
                Finding::UnderWay => tried += 1,
                Finding::Unknown => {
                    self.put_last(&held);
                    tried += 1;
                }
            }
            if tried == REBUILDS {
                break;
            }
        }
        false
    }

    fn examine(&mut self, Held { epoch, id, header, .. }: &Held) -> Finding {
        let bundle = match self.asks.want(Ask::Stored(*epoch, *id)) {
            Some(Ok(Answer::Bundle(bundle))) => bundle,
            Some(Err(why)) if [Code::InvalidBlock, Code::BlockFailed].contains(&why.code) => {
                return Finding::Flawed;
            }
            Some(Err(why)) if !why.code.is_passing() => return Finding::Void,
            Some(_) => return Finding::Unknown,
            None => return Finding::UnderWay,
        };
        if !bundle.has_the_line_of(header) {
            return Finding::Flawed;
        }
        match self.jobs.want(Job::Rules(Run::of(header, bundle.clone(), false))) {
            Some(Ok(Output::Head(found, _))) if found == header.head => Finding::Sound(bundle),
            // Its backers may have been faster than this machine. If not, its delivery will drop it.
            Some(Err(why)) if why.code == Code::TooSlow => Finding::Sound(bundle),
            Some(Err(why)) if why.code.is_passing() => Finding::Unknown,
            Some(_) => Finding::Flawed,
            None => Finding::UnderWay,
        }
    }

    fn enqueue(&mut self, proven: &Proven, Held { epoch, header, .. }: Held, bundle: Bundle) {
        let wishes = Wishes { cpu_ms: header.cpu_ms, parts: header.parts, ..Wishes::default() };
        let signed = Signed { epoch, ..self.new_turn(proven, header, &bundle, wishes) };
        let Signed { turn, ref header, .. } = signed;
        if header.mail.is_some() {
            let (post, wish) = (PostId::of(header), Wish::PerhapsHead(header.head));
            self.write(Record::Wished { post, turn, wish });
        }
        self.write_post(signed, &bundle);
    }

    /// A post is taken up once in a run, so one that is dropped frees its parent.
    pub(crate) fn note_queued(&mut self, header: &Header) {
        self.strike(header, |it| it.header.line == header.line);
    }

    fn strike(&mut self, header: &Header, is_it: impl Fn(&Held) -> bool) {
        if let Some(siblings) = self.recovery.held.get_mut(&PostId::parent_of(header)) {
            siblings.retain(|it| !is_it(it));
        }
    }

    /// Siblings whose holders are silent must not keep the others from their turns.
    fn put_last(&mut self, held: &Held) {
        let siblings = self.recovery.held.entry(PostId::parent_of(&held.header)).or_default();
        if let Some(at) = siblings.iter().position(|it| (it.epoch, it.id) == (held.epoch, held.id))
        {
            let moved = siblings.remove(at);
            siblings.extend(moved.map(|it| Held { is_elusive: true, ..it }));
        }
    }
}
