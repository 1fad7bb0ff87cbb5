//! Chains as a third and one of the validators vouch for them.
//!
//! A busy chain's tips move while hundreds are asked, so whole answers would never agree. The terms
//! and each tip are counted apart, and tips that move too fast even for that are checked one by one.

use crate::{
    Client, Error,
    quorum_query::Denials,
    sizes::Size,
    wire::{ChainInfo, MAX_TEAM, Stage},
};
use futures::{StreamExt, stream};
use lattice_protocol::{BlockId, ChainName, Digest, Head, Tip, ValidatorIndex};
use std::{cmp::Reverse, collections::BTreeMap};

/// Included tips that are checked, the most often named first. Liars can invent only a few that are
/// named more often than a true one.
const TIPS_CHECKED: usize = 8;
/// Chains whose tips are checked at a time.
const CHAINS_AT_ONCE: usize = 4;
const NO_TIP: Tip = Tip { number: 0, id: BlockId::ZERO, head: Head::ZERO };

/// One of a chain's tips, as each validator gave it.
#[derive(Default)]
struct Tips {
    all: Vec<Tip>,
    agreed: Option<Tip>,
}

impl Tips {
    fn votes(&self, tip: &Tip) -> usize {
        self.all.iter().filter(|other| *other == tip).count()
    }

    fn add(&mut self, tip: Tip, certain: usize) {
        self.all.push(tip);
        if self.votes(&tip) == certain {
            self.agreed = Some(tip);
        }
    }

    /// The least number that is surely not behind every honest validator's.
    fn recent_number(&self, certain: usize) -> u64 {
        let mut numbers: Vec<_> = self.all.iter().map(|tip| tip.number).collect();
        *numbers.select_nth_unstable(certain - 1).1
    }
}

/// The answers that give the same terms. Their tips are counted only with each other, because the
/// terms hold the rules only of the blocks after the final one.
#[derive(Default)]
struct Alike {
    /// Kept only once a third and one have given them, so that liars' terms take no memory.
    terms: Option<ChainInfo>,
    finalized: Tips,
    included: Tips,
}

/// The answers about one chain, by the hash of their terms.
#[derive(Default)]
struct Tally(BTreeMap<Digest, Alike>);

impl Tally {
    fn add(&mut self, info: ChainInfo, certain: usize) {
        let (finalized, included) = (info.finalized, info.included);
        let mut terms = ChainInfo { finalized: NO_TIP, included: NO_TIP, ..info };
        // The first rules are said to begin after the final tip, so that number moves too.
        terms.schedule.iter_mut().take(1).for_each(|rules| rules.from_number = 0);
        let json = serde_json::to_vec(&terms).unwrap_or_default();
        let alike = self.0.entry(Digest::of("terms", &json)).or_default();
        alike.finalized.add(finalized, certain);
        alike.included.add(included, certain);
        if alike.finalized.all.len() == certain {
            alike.terms = Some(terms);
        }
    }

    fn commonest(&self) -> Option<&Alike> {
        self.0.values().filter(|alike| alike.terms.is_some()).max_by_key(|it| it.included.all.len())
    }

    /// Whether to stop asking: the tips are agreed, or so many differ that liars cannot be the cause.
    fn is_ripe(&self, certain: usize) -> bool {
        self.commonest().is_some_and(|Alike { finalized, included, .. }| {
            finalized.agreed.and(included.agreed).is_some() || included.all.len() >= 2 * certain - 1
        })
    }
}

/// `terms`, with all that follows from the tips.
fn with_tips(terms: &ChainInfo, finalized: Tip, included: Tip) -> ChainInfo {
    let included = if included.number > finalized.number { included } else { finalized };
    let mut info = ChainInfo { finalized, included, ..terms.clone() };
    let begun = info.schedule.iter().rposition(|rules| rules.from_number <= finalized.number);
    info.schedule.drain(..begun.unwrap_or(0));
    if let Some(first) = info.schedule.first_mut() {
        first.from_number = finalized.number.saturating_add(1);
    }
    let next = info.rules_at(included.number.saturating_add(1));
    ChainInfo { rules: next.hash, limits: next.limits, ..info }
}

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

    /// A chain's terms and tips. Each is true, and misses nothing that was final at this call,
    /// unless the client is [polling](Self::polling).
    pub async fn certain_chain(&self, name: &ChainName) -> Result<ChainInfo, Error> {
        let certain = self.certain();
        let (mut tally, mut denials) = (Tally::default(), Denials::new(certain));
        let judge = |answer| match answer {
            Ok(info) => {
                tally.add(info, certain);
                tally.is_ripe(certain).then_some(Ok(()))
            }
            Err(error) => denials.add(error).map(Err),
        };
        self.survey(certain, |at| self.chain_at(at, name), judge).await.transpose()?;
        self.settled(&tally).await.ok_or_else(|| denials.undecided())
    }

    /// Every chain by name, each as [`Self::certain_chain`] gives it, or `None` if too few agree.
    pub async fn certain_chains(&self) -> Result<Vec<(ChainName, Option<ChainInfo>)>, Error> {
        let ask = |at| async move {
            let all: Vec<ChainInfo> = self.get_state(Size::Long, at, "/v1/chains?").await?;
            // A chain that was listed twice would be counted twice.
            let is_list = all.is_sorted_by(|one, next| one.name < next.name);
            let is_sound = is_list && all.len() <= self.0.config.most_chains;
            is_sound.then_some(all).ok_or_else(|| Error::lie("that is no list of chains"))
        };
        let (certain, mut denials) = (self.certain(), Denials::new(usize::MAX));
        let mut tallies: BTreeMap<ChainName, Tally> = BTreeMap::new();
        let (mut lists, mut agreed) = (BTreeMap::<Vec<ChainName>, usize>::new(), None);
        let judge = |answer: Result<Vec<ChainInfo>, Error>| {
            let all = answer.map_err(|error| denials.add(error)).ok()?;
            let names: Vec<_> = all.iter().map(|info| info.name.clone()).collect();
            for info in all {
                tallies.entry(info.name.clone()).or_default().add(info, certain);
            }
            if *lists.entry(names.clone()).and_modify(|votes| *votes += 1).or_insert(1) == certain {
                agreed = Some(names);
            }
            agreed.as_ref()?.iter().all(|name| tallies[name].is_ripe(certain)).then_some(())
        };
        self.survey(certain, ask, judge).await;
        let names = stream::iter(agreed.ok_or_else(|| denials.undecided())?);
        let settle = |name: ChainName| {
            let tally = &tallies[&name];
            async move { (name, self.settled(tally).await) }
        };
        Ok(names.map(settle).buffered(CHAINS_AT_ONCE).collect().await)
    }

    async fn settled(&self, tally: &Tally) -> Option<ChainInfo> {
        let Alike { terms, finalized, included } = tally.commonest()?;
        let terms = terms.as_ref()?;
        let finalized = match finalized.agreed {
            Some(tip) => tip,
            None => {
                let number = finalized.recent_number(self.certain());
                self.final_block(&terms.name, number).await.ok()?.header.tip()
            }
        };
        let included = match included.agreed {
            Some(tip) => tip,
            None if included.recent_number(self.certain()) <= finalized.number => finalized,
            None => self.checked_tip(&terms.name, included).await?,
        };
        Some(with_tips(terms, finalized, included))
    }

    /// One of the recent tips whose block a third and one have seen included.
    async fn checked_tip(&self, name: &ChainName, tips: &Tips) -> Option<Tip> {
        let least = tips.recent_number(self.certain());
        let mut recent: Vec<_> = tips.all.iter().filter(|tip| tip.number >= least).collect();
        recent.sort_by_cached_key(|tip| (Reverse(tips.votes(tip)), tip.number, tip.id, tip.head));
        recent.dedup();
        for &tip in recent.into_iter().take(TIPS_CHECKED) {
            if let Ok(status) = self.unhurried().vouched_status(tip.id).await
                && (Stage::Included..=Stage::Final).contains(&status.stage)
                && (&status.chain, status.header.tip()) == (name, tip)
            {
                return Some(tip);
            }
        }
        None
    }
}
