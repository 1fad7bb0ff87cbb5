//! Getting expired messages from other keepers, after a lost disk, a long absence or a change of validators.

use super::{
    Api,
    round::{Filling, Keeper},
};
use crate::config::MOST_UNTAKEN_MIB;
use futures::{StreamExt, stream};
use lattice_client::Client;
use lattice_http::{Code, Problem};
use lattice_mail::{Depot, keepers};
use lattice_protocol::ChainName;

/// With the hashes, and a proof for each receiver.
const MOST_BYTES: usize = (3 * MOST_UNTAKEN_MIB) << 20;
const AT_ONCE: usize = 4;

/// What one epoch's keepers have said.
#[derive(Default)]
struct Heard {
    keepers: usize,
    answers: usize,
    whole: usize,
}

impl Heard {
    /// One of them is honest then.
    fn has_a_whole_copy(&self) -> bool {
        self.whole > self.keepers.saturating_sub(1) / 3
    }
}

impl Keeper {
    /// Succeeds once nobody is left who could have more.
    pub async fn copy(
        &self,
        api: &Api,
        name: &ChainName,
        filling: &mut Filling,
    ) -> Result<(), Problem> {
        let peers = copy_from(&self.peers, name, filling).await;
        if peers.has_a_whole_copy() {
            return Ok(());
        }
        // It stays until a quorum here has its copies, so it is asked also when it is overdue.
        if let Some(old) = self.old.as_ref().or(api.predecessor.forebear()) {
            if copy_from(old, name, filling).await.has_a_whole_copy() {
                return Ok(());
            } else if !api.predecessor.has_retired() {
                return Err(Code::Unavailable.because("the last epoch's keepers do not answer"));
            }
        }
        // If all have missed the same blocks, they must not wait for each other.
        let silent = || Code::Unavailable.because("too few of the other keepers answer");
        (3 * peers.answers > 2 * peers.keepers).then_some(()).ok_or_else(silent)
    }
}

async fn copy_from(epoch: &Client, name: &ChainName, filling: &mut Filling) -> Heard {
    let all = keepers(epoch.validator_set(), name);
    let mut heard = Heard { keepers: all.len(), ..Heard::default() };
    let ask = async |at| match epoch.copy_of_untaken(at, name, MOST_BYTES).await {
        // An earlier release keeps none.
        Err(no) if no.code() == Some(Code::NoRoute) => Some((true, Depot::default())),
        copy => copy.ok(),
    };
    let mut copies = stream::iter(all).map(ask).buffer_unordered(AT_ONCE);
    while !heard.has_a_whole_copy()
        && let Some(answer) = copies.next().await
    {
        let Some((is_whole, copy)) = answer else { continue };
        (heard.answers, heard.whole) = (heard.answers + 1, heard.whole + usize::from(is_whole));
        filling.change(move |it| it.depot.adopt_firmly(copy, it.room, &mut it.firm)).await;
    }
    heard
}
