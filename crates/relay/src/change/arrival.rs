//! R15 and R16: a successor starts with every chain *away*, says when it is ready, and takes each
//! chain once.
//!
//! A chain that is away is not among the state's chains, so nothing can be said or proven of its tip.

use super::{COSTLY_IN_A_BLOCK, Stopwatch, record, scaled_ms};
use crate::{
    Chain, Event, Registered, Rejection, State,
    draft::Draft,
    modules::Chains,
    shared::{Commit, Shared, commit_whole, write},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    Arrival, ArrivalsInfo, BadSignature, Beacon, ChainName, Closing, Digest, READY_HEIGHT,
    RECEIPT_HEIGHT, Signal, Signers, Tip, ValidatorIndex, ValidatorSet,
};
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Progress {
    /// The hashes of the modules that this version does not admit.
    refused: BTreeSet<Digest>,
    pub is_ready: bool,
    /// By their heights.
    signals: [Option<Beacon>; 2],
    /// From the first arrival.
    closing: Option<Closing>,
    /// Where each chain was when it arrived.
    tips: BTreeMap<ChainName, Tip>,
    settled: Option<Stopwatch>,
}

commit_whole!(Progress);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Arrivals {
    /// As the opening has them.
    #[borsh(
        serialize_with = "crate::modules::write_chains",
        deserialize_with = "crate::modules::read_chains"
    )]
    away: Chains,
    progress: Shared<Progress>,
}

impl Commit for Arrivals {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self { away, progress } = self;
        write(out, &(away.hash(), progress.hash()));
    }
}

/// The validators who bear the punishment of one of the predecessor's `disabled`.
fn heirs(validator_set: &ValidatorSet, disabled: &Signers) -> Vec<ValidatorIndex> {
    let seats = (0..).zip(validator_set.seats().into_iter().flat_map(|seats| &seats.was));
    seats.filter(|(_, was)| was.is_some_and(|was| disabled.contains(was))).map(|it| it.0).collect()
}

impl State {
    /// Takes over an opening whose chains are yet to arrive. They must fit this epoch's settings.
    pub(crate) fn await_chains(&mut self, validator_set: &ValidatorSet) -> Result<(), Rejection> {
        if validator_set.seats().is_none() {
            return Ok(());
        }
        let (awaited, records) = validator_set.genesis().awaited().ok_or(Rejection::NoRecords)?;
        self.disabled = heirs(validator_set, &awaited.disabled).into_iter().collect();
        let (disabled, most) = (self.disabled.len(), validator_set.thresholds().faulty());
        Rejection::at_most("the most disabled validators", disabled as u64, most as u64)?;

        let (away, rest) = record::thaw(validator_set, records)?;
        self.inherit_roll(validator_set, rest)?;
        let mut full = self.clone();
        for (name, chain) in away.iter() {
            full.vet_registration(validator_set, &chain.registration())?;
            full.chains.edit().insert(name.clone(), chain.clone());
        }
        let rules = away.values().flat_map(|chain| chain.all_rules());
        let rules = BTreeMap::from_iter(rules.map(|it| (it.module_hash, it)));
        let refused = rules
            .into_iter()
            .filter(|(_, it)| !it.rules.module.is_empty() && it.admit(None).is_err());
        let progress =
            Progress { refused: refused.map(|it| it.0).collect(), ..Progress::default() };
        self.changes.arrivals = Some(Arrivals { away, progress: Shared::new(progress) });
        Ok(())
    }

    fn progress(&self) -> Option<&Progress> {
        self.changes.arrivals.as_ref().map(|arrivals| &*arrivals.progress)
    }

    pub(super) fn edit_progress(&mut self) -> &mut Progress {
        self.changes.arrivals.as_mut().expect("this epoch awaits chains").progress.edit()
    }

    /// The rules of the chains that are away, so that they can be compiled before those come.
    pub fn awaited_rules(&self) -> impl Iterator<Item = &Arc<Registered>> {
        let away = self.changes.arrivals.iter().flat_map(|arrivals| arrivals.away.values());
        away.flat_map(|chain| chain.all_rules())
    }

    pub fn is_away(&self, chain: &ChainName) -> bool {
        self.changes.arrivals.as_ref().is_some_and(|arrivals| arrivals.away.contains_key(chain))
    }

    /// Whether this state can tell if such a chain exists. A closed predecessor registers no more.
    pub fn knows_of(&self, chain: &ChainName) -> bool {
        self.is_settled() || self.closing().is_some() && !self.is_away(chain)
    }

    /// As if every chain had arrived. Their allowances are frozen, so their room is known.
    pub(crate) fn with_away_chains(&self) -> Cow<'_, Self> {
        let mut whole = Cow::Borrowed(self);
        for (name, chain) in self.changes.arrivals.iter().flat_map(|it| it.away.iter()) {
            whole.to_mut().chains.edit().insert(name.clone(), chain.clone());
        }
        whole
    }

    /// Whether this epoch has all its chains.
    pub fn is_settled(&self) -> bool {
        self.progress().is_none_or(|progress| progress.settled.is_some())
    }

    /// How long ago the last chain arrived, at least.
    pub fn settled_age_ms(&self) -> Option<u64> {
        Some(self.progress()?.settled?.age_ms(self))
    }

    /// The predecessor's closing, once an arrival has shown it.
    pub fn closing(&self) -> Option<&Closing> {
        self.progress()?.closing.as_ref()
    }

    /// Where each chain was when it arrived. Earlier epochs have proven the blocks up to there.
    pub fn arrived_tips(&self) -> Option<&BTreeMap<ChainName, Tip>> {
        self.progress().map(|progress| &progress.tips)
    }

    /// The newest of ready and the receipt, for the predecessor's relay chain.
    pub fn signal(&self, validator_set: &ValidatorSet) -> Option<Signal> {
        let beacon = *self.progress()?.signals.iter().flatten().last()?;
        let (successor, apis) = (validator_set.hash(), validator_set.genesis().apis());
        Some(Signal { successor, beacon, apis })
    }

    /// The heights of the signals that are due. Validators release their shares for no others.
    pub(crate) fn awaited_signals(&self) -> impl Iterator<Item = u64> {
        let due = self.progress().into_iter().flat_map(|it| {
            let due = [(READY_HEIGHT, it.is_ready), (RECEIPT_HEIGHT, it.settled.is_some())];
            due.into_iter().zip(it.signals).filter(|((_, is_due), made)| *is_due && made.is_none())
        });
        due.map(|((height, _), _)| height)
    }

    pub(crate) fn awaits_signal(&self, beacon: &Beacon) -> bool {
        self.awaited_signals().any(|height| height == beacon.height)
    }

    /// A validator shows that it is there by committing to its tickets.
    fn absent(&self, validator_set: &ValidatorSet) -> Vec<ValidatorIndex> {
        let all = validator_set.thresholds().indices();
        all.filter(|&validator| !self.has_filed(validator)).collect()
    }

    pub(super) fn arrivals_info(&self, validator_set: &ValidatorSet) -> Option<ArrivalsInfo> {
        let Arrivals { away, progress } = self.changes.arrivals.as_ref()?;
        Some(ArrivalsInfo {
            absent: if progress.is_ready { Vec::new() } else { self.absent(validator_set) },
            is_ready: progress.is_ready,
            away: away.keys().cloned().collect(),
            settled_age_ms: self.settled_age_ms(),
        })
    }

    /// A settled epoch takes none, so retired keys can disable nobody.
    pub(super) fn vet_arrival(&self, arrival: &Arrival) -> Result<(), Rejection> {
        let leaves = &arrival.leaves;
        let progress = self.progress().filter(|it| it.settled.is_none());
        let progress = progress.ok_or(Rejection::Obsolete)?;
        if !leaves.is_sorted_by(|one, next| one.chain < next.chain) {
            Err(Rejection::OutOfRange("the order of an arrival's chains"))
        } else if !progress.is_ready && !arrival.is_revival() {
            Err(Rejection::Awaits("this epoch to be ready"))
        } else if progress.closing.is_some() && !leaves.iter().any(|it| self.is_away(&it.chain)) {
            Err(Rejection::Duplicate)
        } else {
            Ok(())
        }
    }
}

impl Draft<'_> {
    pub fn own_signal(&mut self, beacon: &Beacon) -> Result<(), Rejection> {
        beacon.check(self.validator_set)?;
        if beacon.height == READY_HEIGHT {
            self.state.groups.observe(beacon);
        }
        self.state.edit_progress().signals[beacon.height as usize] = Some(*beacon);
        Ok(())
    }

    /// Chains that have arrived before are passed over.
    pub(super) fn arrive(&mut self, arrival: &Arrival) -> Result<(), Rejection> {
        self.state.vet_arrival(arrival)?;
        if self.costly_changes == COSTLY_IN_A_BLOCK {
            return Err(Rejection::BlockFull);
        }
        if !arrival.is_for(self.validator_set) {
            return Err(BadSignature("arrival").into());
        }
        let state = &mut self.state;
        let Arrivals { away, progress } = state.changes.arrivals.as_mut().expect("it was vetted");
        let new = arrival.leaves.iter().filter_map(|leaf| Some((leaf, away.get(&leaf.chain)?)));
        let chains: Option<Vec<_>> = new
            .map(|(leaf, awaited)| record::arrived(self.validator_set, &leaf.record, awaited))
            .collect();
        let mut chains = chains.ok_or(Rejection::OutOfRange("an arriving chain's record"))?;
        // R23. The predecessor had stopped, so the opening has every chain as it was left.
        if arrival.is_revival() {
            chains = away.values().map(|chain| Chain::clone(chain)).collect();
            progress.edit().is_ready = true;
        }

        self.costly_changes += 1;
        // The predecessor's time may be ahead of the clocks, and no mailbox's may fall.
        if let Some(sealed) = arrival.seal.headers.first() {
            state.time_ms = state.time_ms.max(sealed.time_ms);
        }
        let progress = progress.edit();
        progress.closing.get_or_insert_with(|| arrival.closing());
        for mut chain in chains {
            // Nobody could judge a block under such a module, and emptying it would let the registrar
            // install any rules.
            if chain.all_rules().any(|rules| progress.refused.contains(&rules.module_hash)) {
                chain.suspended_after = Some(chain.finalized.number);
            }
            away.edit().remove(&chain.name);
            progress.tips.insert(chain.name.clone(), chain.finalized);
            self.events.push(Event::Arrived { chain: chain.name.clone() });
            state.chains.edit().insert(chain.name.clone(), Shared::new(chain));
        }
        for validator in heirs(self.validator_set, &arrival.handover.disabled) {
            if state.disabled.insert(validator) {
                state.ballots.forget(validator);
                self.events.push(Event::Disabled { validator });
            }
        }
        Ok(())
    }

    pub(super) fn advance_arrivals(&mut self) {
        let (state, validator_set) = (&mut self.state, self.validator_set);
        let Some(Arrivals { away, progress }) = &state.changes.arrivals else { return };
        let (now_ms, clock_ms) = (state.now.steady_ms, state.clock_ms());
        if !progress.is_ready {
            // Closing cannot be undone, and a bare quorum may hold liars who then fall silent.
            let awaited = validator_set.opening().and_then(|opening| opening.awaited.as_ref());
            let has_waited = now_ms >= scaled_ms(validator_set.params(), 120_000, 5000);
            let allowed = awaited.filter(|_| has_waited).map_or(0, |it| usize::from(it.absences));
            let thresholds = validator_set.thresholds();
            let allowed = allowed.min(thresholds.size() - thresholds.quorum());
            if state.absent(validator_set).len() <= allowed {
                state.edit_progress().is_ready = true;
            }
        } else if progress.settled.is_none() && progress.closing.is_some() && away.is_empty() {
            state.edit_progress().settled = Some(Stopwatch::Set(clock_ms));
            self.events.push(Event::Settled);
        } else if let Some(running) = progress.settled.and_then(|since| since.started(clock_ms)) {
            state.edit_progress().settled = Some(running);
        }
    }
}
