//! Chains as commands and gateways give them. Tips and terms are proven, and backers are not.

use crate::{
    Client, Doubt, Error, LockSurvey, ProvenChain,
    quorum_query::Care,
    sizes::Size,
    wire::{ChainInfo, MAX_TEAM},
};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use lattice_protocol::{ChainName, Tip, ValidatorIndex};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{sleep, timeout};

/// Up to this many validators, asking them all is cheap, and quicker than a relay block.
const MOST_VOUCHING: usize = 100;
/// Chains whose proofs are fetched at a time.
const CHAINS_AT_ONCE: usize = 32;
/// A list waits so long for one chain's ruling.
const RULING_TIME: Duration = Duration::from_secs(2);

/// A chain's name, its backers and its spare ones.
type Listed = (ChainName, Vec<ValidatorIndex>, Vec<ValidatorIndex>);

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
        let chain = async {
            let mut survey = self.lock_survey();
            if self.1 == Care::Thorough && self.0.busy_chain.lock().as_ref() == Some(name) {
                survey.begin();
            }
            let proven = self.proven_chain(name).await?;
            let is_busy = proven.info.included != proven.info.finalized;
            *self.0.busy_chain.lock() = is_busy.then(|| name.clone());
            self.past_quick_proofs(proven, survey).await
        };
        let (proven, (backers, spare_backers, _)) = tokio::try_join!(chain, group)?;
        Ok(self.with_proven_tip(ChainInfo { backers, spare_backers, ..proven.info }))
    }

    /// The `current` chain, or a later one, which misses no quick proof from before the `survey`.
    async fn past_quick_proofs(
        &self,
        current: ProvenChain,
        survey: LockSurvey,
    ) -> Result<ProvenChain, Error> {
        let (chain, last) = (&current.info.name.clone(), current.info.included.number);
        let next_number = |it: &ProvenChain| {
            let proven = self.memory().borrow().final_tip(chain).map_or(0, |it| it.number);
            proven.max(it.info.finalized.number) + 1
        };
        let doubt = |it: &ProvenChain| {
            let (height, number) = (it.height, next_number(it));
            let is_pending = number <= last.min(it.info.included.number);
            (is_pending && self.1 == Care::Thorough).then_some(Doubt { height, chain, number })
        };
        let later = async |old: ProvenChain| {
            let (mut memory, number) = (self.memory().subscribe(), next_number(&old));
            let is_proven =
                |it: &crate::Memory| it.quick.get(chain).is_some_and(|it| it.number >= number);
            let client = self.hasty();
            let (height, pause) =
                (old.height + 1, Duration::from_millis(self.0.config.first_pause_ms));
            tokio::select! {
                new = client.first(|at| client.chain_at_least(at, chain, height)) => match new {
                    Ok(new) => new,
                    Err(_) => sleep(pause).map(|()| old).await,
                },
                () = memory.wait_for(is_proven).map(drop) => old,
            }
        };
        survey.outwait(current, doubt, later).await
    }

    /// The relay chain's final tip is only "at least". A quick proof's ruling may have come since the look.
    fn with_proven_tip(&self, mut info: ChainInfo) -> ChainInfo {
        let proven = self.memory().borrow().final_tip(&info.name);
        let at_least = |tip: Tip| proven.filter(|it| it.number > tip.number).unwrap_or(tip);
        let (finalized, included) = (at_least(info.finalized), at_least(info.included));
        // The terms in force are told from the block after the final one.
        let next = info.finalized.number.saturating_add(1);
        if let Some(in_force) = info.schedule.iter_mut().find(|it| it.from_number == next) {
            in_force.from_number = finalized.number.saturating_add(1);
        }
        ChainInfo { finalized, included, ..info }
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
    /// Nobody proves one that is still on its way from the last epoch.
    /// The names and the backers are the word of a third and one.
    pub async fn certain_chains(&self) -> Result<Vec<(ChainName, Option<ChainInfo>)>, Error> {
        let (listed, away) = match self.listed("/v1/chains?ruled=true&").await {
            Ok(listed) => (listed, Vec::new()),
            Err(refusal) => {
                // In this order, no chain is missed that arrives between the two questions.
                let away = self.away_chains(&refusal).await.ok_or(refusal)?;
                (self.listed("/v1/chains?ruled=true&arrived=true&").await?, away)
            }
        };
        let least = match listed.first().filter(|_| !self.takes_hints()) {
            Some((name, ..)) => self.current_chain(name).await?.height,
            None => 0,
        };
        let prove = |(name, backers, spare_backers)| async move {
            let proven = self.first(|at| self.chain_at_least(at, &name, least)).await.ok();
            (name, backers, spare_backers, proven)
        };
        let all: Vec<_> = stream::iter(listed).map(prove).buffered(CHAINS_AT_ONCE).collect().await;
        let certain = |(name, backers, spare_backers, current): (_, _, _, Option<ProvenChain>)| async move {
            let proven = async {
                let certain = self.past_quick_proofs(current?, self.lock_survey());
                timeout(RULING_TIME, certain).await.ok()?.ok()
            };
            let info = proven.await.map(|it| ChainInfo { backers, spare_backers, ..it.info });
            (name, info.map(|it| self.with_proven_tip(it)))
        };
        let mut by_name = BTreeMap::from_iter(away.into_iter().map(|name| (name, None)));
        by_name.extend(join_all(all.into_iter().map(certain)).await);
        Ok(Vec::from_iter(by_name))
    }

    async fn listed(&self, path: &str) -> Result<Vec<Listed>, Error> {
        let ask = |at| async move {
            let all: Vec<ChainInfo> = self.get_state(Size::Long, at, path).await?;
            let unproven = |it: ChainInfo| (it.name, it.backers, it.spare_backers);
            let is_short = all.len() <= self.0.config.most_chains;
            let list = is_short.then(|| Vec::from_iter(all.into_iter().map(unproven)));
            list.ok_or_else(|| Error::lie("that is no list of chains"))
        };
        self.agreed(self.certain(), ask).await
    }

    /// The chains whose absence may explain a refusal of the whole list. One's trial can last minutes.
    async fn away_chains(&self, refusal: &Error) -> Option<Vec<ChainName>> {
        if self.validator_set().epoch() == 1 || refusal.is_lasting() {
            return None;
        }
        let away = self.change(None, |info| info.arrivals.map(|it| it.away)).await;
        away.ok()?.filter(|away| !away.is_empty())
    }
}
