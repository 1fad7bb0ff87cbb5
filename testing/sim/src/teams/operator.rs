//! The operator, who uses `--force-block` as `docs/operating.md` says: as a last resort.
//!
//! It never forces past a stored block or missing lists, so a needless wait for those is still a failure.

use super::Yard;
use lattice_client::{Code, Problem, wire::BlockStatus};
use lattice_protocol::BlockId;
use parking_lot::Mutex;

/// So many posts in a row have waited in vain for the same thing.
const COMPLAINTS: u32 = 3;

/// Each gateway's last complaint, and how often it has come.
#[derive(Default)]
pub(super) struct Operator(Mutex<[(String, u32); 2]>);

fn word_after<'a>(text: &'a str, start: &str) -> Option<&'a str> {
    text.split_once(start)?.1.split([' ', ',']).next()
}

impl Operator {
    pub fn hear(&self, yard: &Yard, at: usize, reply: Option<&Result<BlockStatus, Problem>>) {
        let Some(Err(Problem { code, detail, rival, .. })) = reply else { return };
        // Its poster may be a stranger, who never brings it again.
        let lost_rival = rival.as_ref().filter(|_| detail.contains("which its disk lacks"));
        if *code != Code::NotSynced && lost_rival.is_none() {
            return;
        }
        let (last, count) = &mut self.0.lock()[at];
        *count = if last == detail { *count + 1 } else { 1 };
        last.clone_from(detail);
        let awaited =
            word_after(detail, "waits for block ").and_then(|it| it.parse::<BlockId>().ok());
        let awaited = lost_rival.map(|it| it.id).or(awaited);
        let is_hopeless = detail.contains("is damaged")
            || awaited.is_some_and(|id| !yard.posts.lock().is_certified(id));
        if *count >= COMPLAINTS && is_hopeless {
            *count = 0;
            yard.gateways[at].kill();
            yard.gateways[at]
                .start_with(word_after(detail, "--force-block ").and_then(|it| it.parse().ok()));
        }
    }
}
