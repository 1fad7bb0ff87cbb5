//! Chains as commands and gateways give them. Tips and terms are proven, and backers are not.

use crate::{
    Client, Error, ProvenChain,
    sizes::Size,
    wire::{ChainInfo, MAX_TEAM},
};
use futures::{StreamExt, stream};
use lattice_protocol::{ChainName, Tip, ValidatorIndex};

/// Up to this many validators, asking them all is cheap, and quicker than a relay block.
const MOST_VOUCHING: usize = 100;
/// Chains whose proofs are fetched at a time.
const CHAINS_AT_ONCE: usize = 32;

impl Client {
    /// One validator's word on a chain.
    pub async fn chain_at(&self, at: ValidatorIndex, name: &ChainName) -> Result<ChainInfo, Error> {
        let info: ChainInfo =
            self.get_state(Size::Short, at, &format!("/v1/chains/{name}?")).await?;
        let thresholds = self.validator_set().thresholds();
        let is_group = |group: &[ValidatorIndex]| {
            group.len() <= MAX_TEAM && group.iter().all(|&backer| thresholds.contains(backer))
        };
        let sound = info.name == *name && is_group(&info.backers) && is_group(&info.spare_backers);
        sound.then_some(info).ok_or_else(|| Error::lie("that is not the chain"))
    }

    /// A chain's terms and tips. They are proven, and miss nothing that was final at this call,
    /// unless the client is [polling](Self::polling). Its backers are the word of a few, if they agree.
    pub async fn certain_chain(&self, name: &ChainName) -> Result<ChainInfo, Error> {
        let group = async { Ok(self.ask_group(name).await.unwrap_or_default()) };
        let (proven, (backers, spare_backers, _)) =
            tokio::try_join!(self.proven_chain(name), group)?;
        Ok(self.with_proven_tip(ChainInfo { backers, spare_backers, ..proven.info }))
    }

    /// The relay chain's final tip is only "at least". A quick proof's ruling may have come since the look.
    fn with_proven_tip(&self, info: ChainInfo) -> ChainInfo {
        let proven = self.memory().borrow().final_tip(&info.name);
        let at_least = |tip: Tip| proven.filter(|it| it.number > tip.number).unwrap_or(tip);
        ChainInfo { finalized: at_least(info.finalized), included: at_least(info.included), ..info }
    }

    pub(crate) fn is_small(&self) -> bool {
        self.validator_set().thresholds().size() <= MOST_VOUCHING
    }

    async fn proven_chain(&self, name: &ChainName) -> Result<ProvenChain, Error> {
        if self.takes_hints() {
            self.first(|at| self.chain_at_least(at, name, 0)).await
        } else if self.is_small() {
            self.vouched_chain(name, None).await
        } else {
            self.current_chain(name).await
        }
    }

    /// Every chain by name, each as [`Self::certain_chain`] gives it, or `None` if nobody proves it.
    /// The names and the backers are the word of a third and one.
    pub async fn certain_chains(&self) -> Result<Vec<(ChainName, Option<ChainInfo>)>, Error> {
        let ask = |at| async move {
            let all: Vec<ChainInfo> = self.get_state(Size::Long, at, "/v1/chains?").await?;
            let unproven = |it: ChainInfo| (it.name, it.backers, it.spare_backers);
            let is_short = all.len() <= self.0.config.most_chains;
            let list = is_short.then(|| Vec::from_iter(all.into_iter().map(unproven)));
            list.ok_or_else(|| Error::lie("that is no list of chains"))
        };
        let listed = self.agreed(self.certain(), ask).await?;
        let least = match listed.first().filter(|_| !self.takes_hints()) {
            Some((name, ..)) => self.current_chain(name).await?.height,
            None => 0,
        };
        let prove = |(name, backers, spare_backers)| async move {
            let proven = self.first(|at| self.chain_at_least(at, &name, least)).await.ok();
            let info = proven.map(|it| ChainInfo { backers, spare_backers, ..it.info });
            (name, info.map(|it| self.with_proven_tip(it)))
        };
        Ok(stream::iter(listed).map(prove).buffered(CHAINS_AT_ONCE).collect().await)
    }
}
