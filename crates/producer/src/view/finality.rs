//! The two ends of a post. Only this module can make them, and only from a finality proof.
//!
//! A line covers all bodies up to its block. So the final block with a post's number either has the
//! post's line, and is that post, or has another, and then the post can never be final.

use crate::record::PostId;
use lattice_http::{Code, Problem};
use lattice_protocol::{BlockId, Header, Proof, RulingKind, Tip};

/// Whether a twin of its parent may have another line than it says. Blocks of versions 1 to 3 have
/// none, so the first one above them begins its line with an id. So does each one of them that has
/// crossed without an ancestor, since only all its ancestors' bodies give its true line.
pub fn begins_a_line(header: &Header) -> bool {
    let parent = header.parent_tip();
    parent.number > 0 && parent == Tip::start(parent.number, parent.id, parent.head)
}

/// A finality proof that the edge has verified.
pub(crate) struct Finality {
    proof: Proof,
    tip: Tip,
}

/// Shows that a post is final as this block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Win(BlockId);

/// Shows that this final block has taken the place of a post, or of an ancestor. Nothing else lets a
/// team send a body again on another parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Loss(Tip);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum End {
    Final(Win),
    Lost(Loss),
    /// It has had one of the two, and nothing is left that tells which.
    Expired,
}

impl Finality {
    pub fn new(proof: Proof) -> Option<Self> {
        (proof.ruling.kind == RulingKind::Final).then(|| Self { tip: proof.header.tip(), proof })
    }

    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// The end of a post with this block's number.
    pub fn end_of(&self, post: PostId) -> End {
        assert_eq!(post.number, self.tip.number);
        if post.line == self.tip.line {
            End::Final(Win(self.tip.id))
        } else if self.proof.header.is_old() {
            // Before version 4 a block had no line, so it may have this very body.
            End::Expired
        } else {
            End::Lost(Loss(self.tip))
        }
    }
}

impl End {
    /// Its ruling has expired. A quick proof or a final descendant may still show the block in its place.
    pub(super) fn without_ruling(post: PostId, implied: Option<&Header>) -> Self {
        implied
            .filter(|it| PostId::of(it) == post)
            .map_or(Self::Expired, |it| Self::Final(Win(it.id())))
    }

    /// What it means for the post's children, if anything.
    pub fn passed_on(self) -> Option<Self> {
        matches!(self, Self::Lost(_)).then_some(self)
    }
}

impl Win {
    pub fn block(self) -> BlockId {
        self.0
    }
}

impl Loss {
    pub fn winner(self) -> Tip {
        self.0
    }

    pub fn reason(self) -> String {
        let Tip { number, id, .. } = self.0;
        format!(
            "it has lost to block {id}, which is final with number {number}, and chains do not fork"
        )
    }

    pub fn refusal(self) -> Problem {
        let lost_to = Some(self.0.id.into());
        Problem { lost_to, ..Code::WrongParent.because(self.reason()) }
    }
}
