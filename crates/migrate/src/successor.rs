//! R23: the successor that follows from some evidence. Everybody who has that evidence gets the same.

use crate::{
    account::{Account, named},
    evidence::{Block, Evidence},
    replay::{self, Closed, Heritage, Replay, Ruled},
};
use anyhow::{Context, ensure};
use lattice_protocol::{
    Awaited, BlockId, ChainName, Closing, Digest, FinalityCertificate, Finalization, Genesis,
    Handover, Header, Location, Machines, Opening, Params, Proof, RelayHeader, Ruling, RulingKind,
    Signed, Succession, ValidatorSet, format, merkle::Tree,
};
use lattice_relay::{Offence, State};
use std::{collections::BTreeMap, sync::Arc};

pub struct Successor {
    /// Without its closing.
    genesis: Genesis,
    /// The stopped epoch's last relay header. It is in no relay block: a quorum signs it instead.
    pub closing: RelayHeader,
    /// That header's, on the blocks that became final after the snapshot. Their own proofs may be on
    /// no disk, or only on a liar's.
    rulings: Vec<Final>,
    /// The chains whose tips are known only by their proofs, and when those were ruled final.
    leaps: BTreeMap<ChainName, u64>,
    pub account: Account,
    /// Where validators have moved. They are only hints, and each one's own word.
    pub locations: Vec<Signed<Location>>,
}

/// A block that the closing rules final.
pub struct Final {
    pub header: Header,
    pub ruling: Ruling,
    ruled_ms: u64,
    /// Otherwise its relay block is only notarized.
    pub is_sure: bool,
}

/// The stopped epoch's state, on its way to the successor's.
pub struct Revived {
    pub state: Box<dyn Replay>,
    pub finals: Vec<Final>,
    leaps: BTreeMap<ChainName, u64>,
    pub account: Account,
}

impl Revived {
    /// Verdicts name only serials, so a ruling under a real one could make an honest voter look guilty.
    /// It fits a double.
    const NO_SERIAL: u64 = (1 << 53) - 1;

    pub fn tip(&self, chain: &ChainName) -> (u64, BlockId) {
        self.state.tip(chain).unwrap_or((0, BlockId::ZERO))
    }

    fn leap_to(&mut self, old: &ValidatorSet, header: &Header) {
        let (chain, account) = (&header.chain, &mut self.account);
        account.without_owner.extend(self.state.tip(chain).is_none().then(|| chain.clone()));
        if !self.state.leap_to(old, header) && !account.without_rules.contains(chain) {
            account.without_rules.push(chain.clone());
        }
    }

    /// Makes a block final on which the relay chain has not ruled.
    pub fn rule(&mut self, old: &ValidatorSet, header: &Header) {
        self.leap_to(old, header);
        let (block, serial) = (header.id(), Self::NO_SERIAL);
        let ruling = Ruling { block, serial, kind: RulingKind::Final, dropped: 0 };
        self.finals.push(Final {
            header: header.clone(),
            ruling,
            ruled_ms: u64::MAX,
            is_sure: true,
        });
    }
}

fn ruled_ms(proof: &Proof) -> u64 {
    proof.finality_certificate.headers.first().map_or(0, |header| header.time_ms)
}

impl Evidence {
    /// The relay blocks from the snapshot up to the newest that is certified, if they are all here.
    ///
    /// One that is only notarized counts, since liars may hold its finalization back. Every block that
    /// was finalized is among the ancestors of each notarized block of a later view.
    pub fn path(&self) -> Vec<&Block> {
        let base = self.base().2;
        let paths =
            self.certificates.values().rev().map(|it| Vec::from_iter(self.ancestry(it.block)));
        let mut paths = paths.filter(|path| path.last().is_some_and(|it| it.header.parent == base));
        paths.next().unwrap_or_default().into_iter().rev().collect()
    }

    fn own_proofs(&self) -> impl Iterator<Item = &Proof> {
        // Retired keys could have signed those of earlier epochs.
        self.proofs.values().filter(|proof| proof.genesis == self.old.hash())
    }

    /// That with which [`Self::path`] begins.
    pub fn first_state(&self) -> anyhow::Result<Box<dyn Replay>> {
        match &self.snapshot {
            Some((_, bytes)) => Ok(replay::snapshot(&self.old, bytes)?.1),
            None => replay::genesis(&self.old),
        }
    }

    pub fn finalization(&self, header: &RelayHeader) -> Option<Finalization> {
        let certificate = self.certificates.get(&(header.view, true, header.digest()))?;
        Some(Finalization(certificate.bytes.slice(1..)))
    }

    /// The state after [`Self::path`], and the blocks that it made final.
    pub fn replay(&self) -> anyhow::Result<Revived> {
        let (mut state, path, mut finals) = (self.first_state()?, self.path(), Vec::new());
        let sure = path.iter().rposition(|it| self.finalization(&it.header).is_some());
        for (at, Block { header, entries }) in path.into_iter().enumerate() {
            let ruled = state.apply(&self.old, header, entries)?;
            let (ruled_ms, is_sure) = (header.time_ms, Some(at) <= sure);
            finals.extend(ruled.into_iter().map(|Ruled { header, ruling, .. }| Final {
                header,
                ruling,
                ruled_ms,
                is_sure,
            }));
        }
        self.arrival.iter().for_each(|whole| state.settle_by(&self.old, whole));
        Ok(Revived { state, finals, leaps: BTreeMap::new(), account: Account::default() })
    }

    /// All that the state knows of offences, with or without the proofs.
    pub fn offenders(&self) -> anyhow::Result<Vec<Offence>> {
        Ok(self.replay()?.state.heritage(&self.old, self.old.params().machines)?.offences)
    }

    /// Moves each tip to the block that a proof shows beyond it.
    fn leap(&self, revived: &mut Revived) {
        for proof @ Proof { header, .. } in self.own_proofs() {
            let (number, id) = revived.tip(&header.chain);
            if header.number < number || header.id() == id {
                continue;
            }
            // No ancestor is ruled later than its descendant. And a block that was only notarized may
            // have lost to one that nobody has kept.
            let is_behind =
                |it: &Final| it.header.number < header.number && it.ruled_ms <= ruled_ms(proof);
            let is_ancestor = |it: &Final| header.parent == id || it.is_sure && is_behind(it);
            revived.finals.retain(|it| it.header.chain != header.chain || is_ancestor(it));
            revived.leap_to(&self.old, header);
            revived.leaps.insert(header.chain.clone(), ruled_ms(proof));
        }
    }

    /// The state with every block that the successor keeps.
    pub fn revived(&self) -> anyhow::Result<Revived> {
        let mut revived = self.replay()?;
        self.leap(&mut revived);
        self.keep_promised(&mut revived);
        let lapsed = self.lapses.values().map(|it| &it.header).filter(|it| self.is_unruled(it));
        lapsed.for_each(|header| revived.state.bar(header));
        Ok(revived)
    }

    pub fn successor(&self, machines: Machines) -> anyhow::Result<Successor> {
        ensure!(self.closing.is_none(), Closed);
        let Revived { state, finals: rulings, leaps, mut account } = self.revived()?;
        let heritage = state.heritage(&self.old, machines)?;

        let last =
            self.path().last().map(|it| &it.header).or(self.snapshot.as_ref().map(|it| &it.0));
        let (height, view, parent) =
            last.map_or(self.base(), |it| (it.height, it.view, it.digest()));
        let sealed = self.own_proofs().flat_map(|it| it.finality_certificate.headers.first());
        let known = Vec::from_iter(sealed.chain(last));
        let highest =
            |of: fn(&RelayHeader) -> u64| known.iter().map(|it| of(it)).max().unwrap_or(0);
        // No mailbox's time may fall.
        let mailed = rulings.iter().filter_map(|it| Some(it.header.mail.as_ref()?.time_ms));
        let arrived = self.arrival.iter().flat_map(|it| &it.seal.headers).map(|it| it.time_ms);
        let time_ms = mailed.chain(arrived).fold(highest(|it| it.time_ms), u64::max);
        let height_known = highest(|it| it.height);
        let genesis = self.genesis(&heritage, machines, (height_known, time_ms));
        // Each key signs once, so nobody may sign what could not start.
        State::genesis(&*ValidatorSet::new(genesis.clone())?).context(
            "the successor cannot take the chains. If they do not fit its machines, state better ones \
             with --cores, --link-mbit or --blocks-per-s",
        )?;
        let closing = RelayHeader {
            height: height_known + 1,
            view: highest(|it| it.view) + 1,
            parent,
            time_ms,
            entries: Digest::ZERO,
            state: Closing::root(genesis.hash(), Handover::of_revival().digest()),
            rulings: tree(&rulings).root(),
        };
        let is_open =
            |it: &&Header| heritage.tips.get(&it.chain).is_some_and(|tip| it.number > tip.0);
        let open = heritage.pending.iter().filter(is_open);
        account.pending =
            open.filter(|it| !self.lapses.contains_key(&it.id())).map(named).collect();
        let unconnected = self.blocks.values().map(|it| it.header.height);
        (account.height, account.highest_known) =
            (height, unconnected.fold(height_known, u64::max));
        let has_later = self.certificates.last_key_value().is_some_and(|(key, _)| key.0 > view);
        account.lacks_relay_blocks |= has_later || height_known > height;
        account.tips = heritage.tips;
        Ok(Successor { genesis, closing, rulings, leaps, account, locations: heritage.locations })
    }

    /// The same validators, to which every chain is handed over at once.
    fn genesis(
        &self,
        heritage: &Heritage,
        machines: Machines,
        (height, time_ms): (u64, u64),
    ) -> Genesis {
        let old = &self.old;
        let awaited = Awaited {
            records: Awaited::hash_of(&heritage.records),
            disabled: heritage.disabled.clone(),
            absences: 0,
            randomness: heritage.randomness,
            retention_ms: old.params().retention_ms,
            links: old.links_with(heritage.closing.as_ref()),
        };
        let opening = Opening { height, time_ms, awaited: Some(awaited), ..Opening::default() };
        let forebear = old.forebear_of_revival().filter(|it| it.until_ms > time_ms);
        let same = Succession::after(old, old.thresholds().indices().map(Some).collect());
        Genesis {
            version: format::GENESIS.version,
            params: Params { machines, ..old.params().clone() },
            chains: Vec::new(),
            follows: Some(Succession {
                opening,
                records: heritage.records.clone(),
                forebear,
                shares: old.genesis().follows.as_ref().and_then(|it| it.shares.clone()),
                ..same
            }),
            ..old.genesis().clone()
        }
    }
}

fn tree(rulings: &[Final]) -> Tree {
    Tree::new(rulings.iter().map(|it| it.ruling.leaf()).collect())
}

impl Successor {
    /// The new network, and the proofs that the closing gives.
    pub fn closed_by(
        &self,
        finalization: Finalization,
    ) -> anyhow::Result<(Arc<ValidatorSet>, Vec<Proof>)> {
        let seal = FinalityCertificate { headers: vec![self.closing.clone()], finalization };
        let (mut genesis, tree) = (self.genesis.clone(), tree(&self.rulings));
        let follows = genesis.follows.as_mut().expect("it is a successor");
        follows.revival = Some(seal.clone());
        let proof = |(Final { header, ruling, .. }, index): (&Final, u32)| Proof {
            version: Proof::version_for(header),
            genesis: follows.predecessor,
            header: header.clone(),
            ruling: *ruling,
            index,
            path: tree.path(index as usize),
            finality_certificate: seal.clone(),
            links: Vec::new(),
            anchor: None,
        };
        let proofs = self.rulings.iter().zip(0..).map(proof).collect();
        Ok((ValidatorSet::new(genesis)?, proofs))
    }

    /// Whether the block of a finality proof can be its chain's tip or an ancestor of that. It is not
    /// if the proof came late, or if validators went on from backups and forked the chain.
    pub fn may_keep(&self, proof: &Proof) -> bool {
        self.may_keep_ruled_at(&proof.header, ruled_ms(proof))
    }

    fn may_keep_ruled_at(&self, header: &Header, ruled_ms: u64) -> bool {
        let ((number, id), block) = (
            self.account.tips.get(&header.chain).copied().unwrap_or((0, BlockId::ZERO)),
            header.id(),
        );
        let own = || self.rulings.iter().filter(|it| it.header.chain == header.chain);
        let is_rival = |it: &Final| {
            it.header.number == header.number && it.ruling.block != block
                || it.header.number == header.number + 1 && it.header.parent != block
        };
        block == id
            || header.number < number
                && self.leaps.get(&header.chain).is_none_or(|tips_ms| ruled_ms <= *tips_ms)
                && !own().any(is_rival)
    }

    /// Its account, with what `all` proves final and it does not keep.
    pub fn account_given(&self, all: &Evidence) -> Account {
        let ruled = all.proven.values().map(|it| (&it.header, ruled_ms(it)));
        let proven = ruled.chain(all.quick.values().map(|it| (&it.header, 0)));
        let lost = proven.filter(|(header, ruled_ms)| !self.may_keep_ruled_at(header, *ruled_ms));
        Account {
            reverted: lost.map(|(header, _)| named(header)).collect(),
            ..self.account.clone()
        }
    }
}
