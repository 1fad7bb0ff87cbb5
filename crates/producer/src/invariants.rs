//! What must hold after every event, whatever validators and teams have sent. A gateway that breaks one
//! stops, and a restart reads its log again.

use crate::{Producer, record::PostId};
use lattice_protocol::window;

/// What must never go back.
#[derive(Clone, Copy, Default)]
pub(crate) struct Marks {
    age: (u32, u64),
    final_number: u64,
}

impl Producer {
    pub(crate) fn check(&mut self) {
        for (post, entry) in self.queue.open() {
            assert!(self.view.finality(post.number).is_none(), "{post:?} has outlived its proof");
            assert!(post.number >= self.horizon, "the log may have forgotten {post:?}");
            assert_eq!(entry.parent.number + 1, post.number);
        }
        assert!(self.wake_ms > self.now.ms(), "it would spin");
        let Some(proven) = self.view.proven() else {
            return assert_eq!(self.deliveries.blocks().next(), None, "it delivers before a look");
        };
        let (finalized, included) = (self.view.final_tip(proven), self.view.included_tip(proven));
        let marks = Marks { age: proven.age(), final_number: finalized.number };
        let before = std::mem::replace(&mut self.marks, marks);
        assert!(before.age <= marks.age, "the view has gone back");
        // Only a successor that operators have revived can lack a final block.
        assert!(
            before.final_number <= marks.final_number || before.age < marks.age,
            "a final block is forgotten"
        );

        let (mut parent, mut parent_id) = (PostId::from(included), Some(included.id));
        for (post, block) in self.path.offered() {
            assert!(self.queue.is_live(post), "{post:?} is offered after its end");
            assert_eq!(
                self.queue.get(post).map(|it| it.parent),
                Some(parent),
                "the path has a gap"
            );
            if let Some(block) = block {
                let header = self.view.header(block).expect("an offered block has its header");
                assert_eq!((PostId::of(header), Some(header.parent)), (post, parent_id));
            }
            (parent, parent_id) = (post, block);
        }
        let last = finalized.number + window(proven.chain.interval_ms);
        for (number, block) in self.deliveries.blocks().filter(|it| it.0 > included.number) {
            let header = self.view.header(block).expect("a delivered block has its header");
            let entry = self.queue.get(PostId::of(header)).expect("a delivered block is queued");
            let own =
                entry.candidates().find(|it| it.id == block && it.signed.epoch == proven.epoch());
            assert!(
                own.is_some_and(|it| self.log.durable(it.written).is_some()),
                "{block} is not on disk"
            );
            assert!(self.path.block_of(PostId::of(header)) == Some(block) && number <= last);
        }
    }
}
