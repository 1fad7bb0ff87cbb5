//! Blocks that were signed for one epoch, and must go on in a later one.
//!
//! The chunk root follows from the number of validators, and the id from the chunk root. So such a
//! block may become final as its *twin*: the same bundle on the same parent, or on that parent's twin,
//! under another id. A team that took its block for lost would send the contents again.

use crate::{
    Client, Code, Draft, Error, Progress, ProvenChain, Undelivered, begins_a_line, blocking,
    describes, draft,
};
use lattice_protocol::{
    AnyProof, BlockId, ChainInfo, ChainName, Header, Line, SignedHeader, SigningKey, Tip,
    ValidatorSet,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(100);
/// At most so many, if they are silent.
const ASKED: usize = 8;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// The header that `old` has in the epoch of `validator_set`, on `parent`.
pub fn twin(validator_set: &ValidatorSet, old: &Header, parent: Tip, bundle: &[u8]) -> Header {
    let chunk_root = draft::chunk_root(validator_set, bundle);
    let twin = Header { parent: parent.id, chunk_root, ..old.clone() };
    if validator_set.is_old() {
        Header { parent_line: Line::ZERO, line: Line::ZERO, ..twin }
    } else {
        twin.lined(parent.line, bundle)
    }
}

/// A chain that has arrived in a later epoch.
pub struct Crossing {
    pub client: Client,
    /// The same epoch. It may close in its turn, and the twins then cross again.
    asking: Client,
    /// The chain as it has arrived, unless this epoch does not know it.
    terms: Option<ChainInfo>,
    final_number: u64,
    /// Blocks that are known to have lost their numbers to rivals. Those with lines need no such record.
    losers: BTreeSet<BlockId>,
    /// Of the final tip and the blocks that have crossed, by their new ids, unless they are guesses.
    lines: BTreeMap<BlockId, Line>,
    /// From each old id to its twin's.
    pub twins: BTreeMap<BlockId, BlockId>,
}

impl Client {
    /// Waits until the chain is in this epoch, or in a later one. Nothing of it is pending in earlier ones then.
    pub async fn wait_arrival(self, chain: &ChainName) -> Crossing {
        tokio::select! {
            crossing = self.clone().arrival(chain) => crossing,
            rival = Box::pin(self.wait_rival()) => rival.arrival(chain).await,
        }
    }

    async fn arrival(mut self, chain: &ChainName) -> Crossing {
        let mut pause = PAUSE;
        let terms = loop {
            match self.any_tip(chain).await {
                Ok(proven) => break Some(proven.info),
                Err(error) if error.code() == Some(Code::UnknownChain) => break None,
                Err(_) => {}
            }
            tokio::select! {
                successor = self.wait_successor() => self = successor,
                () = sleep(pause) => pause = LONGEST_PAUSE.min(pause + pause / 4),
            }
        };
        let (asking, final_number) =
            (self.as_past(), terms.as_ref().map_or(0, |it| it.finalized.number));
        let lines = terms.iter().map(|it| (it.finalized.id, it.finalized.line)).collect();
        let (losers, twins) = Default::default();
        Crossing { client: self, asking, terms, final_number, losers, lines, twins }
    }

    /// Every tip of this epoch is past all that the earlier ones have finalized, so it need not be current.
    /// That spares the relay block which a nonce would wait for, and which a busy network may not give in time.
    async fn any_tip(&self, chain: &ChainName) -> Result<ProvenChain, Error> {
        let ask = |at| self.chain_at_least(at, chain, 0);
        let judge = |answer: Result<_, Error>| {
            answer.as_ref().err().is_none_or(|no| no.code().is_some()).then_some(answer)
        };
        match self.quorum_query((1, self.some(ASKED)), self.silence(), ask, judge).await {
            Some(Err(no)) if no.code() == Some(Code::UnknownChain) => {
                self.current_chain(chain).await
            }
            answer => answer.unwrap_or_else(|| Err(self.denials().undecided())),
        }
    }

    /// As [`Self::deliver`], also through changes of the validators, for a block whose parent is
    /// included. The proof may be its twin's.
    pub async fn deliver_across(
        &self,
        key: &SigningKey,
        draft: &Draft,
        on_progress: impl Fn(Progress),
    ) -> Result<AnyProof, Undelivered> {
        let (mut client, mut draft) = (self.clone(), draft.clone());
        loop {
            let chain = &draft.header.body.chain;
            let mut crossing = tokio::select! {
                ending = client.deliver(&draft, &on_progress) => return match ending {
                    Err(Undelivered::Twin(proof)) => Ok(AnyProof::Ruled(*proof)),
                    ending => ending,
                },
                crossing = async { client.wait_successor().await.wait_arrival(chain).await } => crossing,
            };
            draft = crossing.sign_again(key, draft).await;
            client = crossing.client;
        }
    }
}

impl Crossing {
    /// The block as the new epoch can take it, or has taken it. Give parents before their children.
    pub async fn sign_again(&mut self, key: &SigningKey, draft: Draft) -> Draft {
        let header = loop {
            match self.header_of(&draft).await {
                Ok(header) => break header,
                Err(error) => tracing::warn!(block = %draft.id(), %error, "it cannot cross yet"),
            }
            sleep(LONGEST_PAUSE).await;
        };
        let is_final = header.number <= self.final_number && header != draft.header.body;
        if is_final || !begins_a_line(&header) || self.lines.contains_key(&header.parent) {
            self.lines.insert(header.id(), header.tip().line);
        }
        if header != draft.header.body {
            self.twins.insert(draft.id(), header.id());
        }
        Draft { header: SignedHeader::new(self.client.validator_set(), key, header), ..draft }
    }

    /// A block that has ended keeps its header, so that its delivery finds that end.
    async fn header_of(&mut self, draft: &Draft) -> Result<Header, Error> {
        let (old, bundle) = (draft.header.body.clone(), draft.bundle.clone());
        let parent = self.twins.get(&old.parent).copied().unwrap_or(old.parent);
        let validator_set = self.client.validator_set().clone();
        if old.number <= self.final_number {
            let winner = match self.asking.final_block(&old.chain, old.number).await {
                Err(error) if error.code() == Some(Code::Expired) => return Ok(old),
                proof => proof?.header,
            };
            // The parent's twin is unknown if its proof has expired, or its file is lost.
            let may_share_parent = [old.parent, parent].contains(&winner.parent)
                || old.parent_head == winner.parent_head && !self.losers.contains(&old.parent);
            let is_alike = if old.is_old() { may_share_parent } else { old.line == winner.line };
            let is_twin = move |it: &Header| is_alike && describes(&validator_set, it, &bundle);
            let twin = blocking(move || Some(winner).filter(is_twin)).await;
            self.losers.extend(twin.is_none().then(|| old.id()));
            return Ok(twin.unwrap_or(old));
        }
        let rules = self.terms.as_ref().map_or(old.rules, |it| it.renamed(old.rules));
        let (header, stated) = (Header { rules, ..old.clone() }, old.parent_tip());
        // A guess is never passed on as a line. Each block above a gap begins its own, so that whoever
        // meets its header can tell.
        let guess = Tip::start(stated.number, parent, stated.head).line;
        let unknown = if begins_a_line(&old) { guess } else { stated.line };
        let line = self.lines.get(&parent).copied().unwrap_or(unknown);
        let parent = Tip { id: parent, line, ..stated };
        let twin = blocking(move || twin(&validator_set, &header, parent, &bundle)).await;
        // The relay chain bars a lapsed block only by its id. Any later one has a parent that it bars.
        let is_first = old.number == self.final_number + 1 && self.terms.is_some();
        Ok(if twin != old && is_first && self.is_barred(&old).await? { old } else { twin })
    }

    /// Bars cross with their chain. To deny a ruling instead would take every earlier epoch.
    async fn is_barred(&self, header: &Header) -> Result<bool, Error> {
        let path = format!("/v1/change/barred?chain={}&block={}", header.chain, header.id());
        self.asking.agreed(self.asking.certain(), |at| self.asking.get(at, &path)).await
    }
}
