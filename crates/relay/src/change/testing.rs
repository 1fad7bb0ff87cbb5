//! Changes of validators with every key at hand.

use crate::{State, testing::Net};
use lattice_protocol::{
    Arrival, Change, Digest, Endorsement, Entry, FinalityCertificate, Genesis, KeySigned, Params,
    READY_HEIGHT, RelayHeader, Seed, Signed, Tickets, ValidatorIndex, ValidatorKeys, ValidatorSet,
    deal_charter, finalize_as,
    turn::{Act, Decree, Request, Step, Wish},
};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

/// A charter, and its validators' keys.
pub type Chartered = (Genesis, Vec<ValidatorKeys>);

impl Net {
    /// A charter in which those `staying` keep their keys. There is a new key for each of `coming`,
    /// which names the validator that it replaces, if any.
    pub fn charter(
        &self,
        staying: impl IntoIterator<Item = ValidatorIndex>,
        coming: &[Option<ValidatorIndex>],
        params: Params,
    ) -> Chartered {
        let rng =
            &mut ChaCha20Rng::from_seed(Digest::of("charter", &(self.state.root(), coming)).0);
        let stayer = |was: ValidatorIndex| (self.keys[usize::from(was)].seed.clone(), Some(was));
        let mut seats = Vec::from_iter(staying.into_iter().map(stayer));
        seats.extend(coming.iter().map(|was| (Seed::random(rng), *was)));
        let new = deal_charter(rng, &self.validator_set, seats, params, |at| {
            (String::new(), format!("{at}"))
        });
        (new.genesis, new.validators)
    }

    pub fn endorsement(
        &self,
        validator: ValidatorIndex,
        charter: Option<&Genesis>,
        absences: u16,
    ) -> Entry {
        let (number, proposal) = (self.state.height(), charter.and_then(Genesis::proposal));
        let body = Endorsement { validator, number, proposal, absences };
        let signed = Signed::new(&self.validator_set, &self.identity(validator), body);
        Change::Endorsement(signed).into()
    }

    pub fn request(&self, validator: ValidatorIndex, wish: Wish) -> Entry {
        let number = self.state.roll().standing(validator).number + 1;
        let body = Request { validator, number, wish };
        Step::Request(Signed::new(&self.validator_set, &self.identity(validator), body)).into()
    }

    pub fn decree(&self, act: Act) -> Entry {
        let body = Decree { number: self.state.roll().decrees + 1, act };
        Step::Decree(KeySigned::new(&self.validator_set, &self.registrar, body)).into()
    }

    /// Disables a validator without a dispute.
    pub fn disable(&mut self, validator: ValidatorIndex) {
        self.state.disabled.insert(validator);
    }

    /// Lets this much steady time pass at once.
    pub fn skip(&mut self, ms: u64) {
        self.state.now.steady_ms += ms;
        self.step(&[]);
    }

    /// Everybody endorses the charter.
    #[track_caller]
    pub fn adopt(&mut self, charter: &Genesis, absences: u16) {
        let all = self.everyone().map(|one| self.endorsement(one, Some(charter), absences));
        self.step(&Vec::from_iter(all));
    }

    /// The adopted successor, at its genesis.
    #[track_caller]
    pub fn successor(&self, (charter, keys): &Chartered) -> Self {
        let genesis = charter.clone().opened(self.state.frozen_opening().expect("an adoption"));
        let validator_set = ValidatorSet::new(genesis.expect("an opening")).expect("a genesis");
        let tickets = |(index, keys)| Tickets::new(validator_set.clone(), keys, index);
        Self {
            state: State::genesis(&validator_set).expect("chains that fit"),
            tickets: (0..).zip(keys).map(tickets).collect(),
            keys: keys.clone().into(),
            validator_set,
            ..self.clone()
        }
    }

    /// Puts the signals that are due on this relay chain, and gives the newest for the predecessor's.
    #[track_caller]
    pub fn signal(&mut self) -> Entry {
        let due = self.state.awaited_signals().map(|height| Entry::Beacon(self.beacon(height)));
        self.step(&Vec::from_iter(due));
        Change::Signal(self.state.signal(&self.validator_set).expect("it is ready")).into()
    }

    /// All that this closed epoch has handed over by now.
    #[track_caller]
    pub fn arrival(&self) -> Arrival {
        let (height, zero) = (self.state.height(), Digest::ZERO);
        let header = RelayHeader {
            height,
            view: height,
            parent: zero,
            time_ms: self.state.time_ms(),
            entries: zero,
            state: self.state.root(),
            rulings: zero,
        };
        let finalization = finalize_as(&self.validator_set, &self.keys, &header).expect("the keys");
        let seal = FinalityCertificate { headers: vec![header], finalization };
        self.state.arrival(seal).expect("it has closed")
    }

    /// Adopts the charter, and closes. Gives the successor, to which no chain has come yet.
    #[track_caller]
    pub fn close(&mut self, chartered: &Chartered) -> Self {
        self.adopt(&chartered.0, 0);
        let mut new = self.successor(chartered);
        new.step(&new.commitments_due());
        assert_eq!(new.state.awaited_beacons(&new.validator_set), [READY_HEIGHT]);
        self.step(&[new.signal()]);
        new
    }

    /// The same, and all chains without pending blocks move.
    #[track_caller]
    pub fn hand_over(&mut self, chartered: &Chartered) -> Self {
        let mut new = self.close(chartered);
        new.step(&[Change::Arrival(self.arrival()).into()]);
        new.validator_set.learn_closing(&self.arrival().closing()).expect("it is genuine");
        new
    }
}

/// No module that this version admits can show this, so one is put into the old state by hand.
#[cfg(test)]
#[test]
fn a_refused_module_stops_only_its_chain_and_stays_its_owners() {
    use crate::{
        Refusal, Registered, Rejection,
        testing::{chain, rules},
    };
    use lattice_protocol::{ChainUpdate, Rules};
    let mut old = Net::new(4, 2);
    let refused = Rules { module: "no module".into(), ..rules(0) };
    old.state.edit_chain(&chain(0)).schedule =
        crate::schedule::Schedule::new(Registered::new(refused, 800).into());
    let mut new = old.hand_over(&old.charter(0..4, &[None], old.validator_set.params().clone()));
    assert!(new.state.is_settled() && new.state.chain(&chain(0)).unwrap().has_rules());
    assert_eq!(new.state.admit(&new.sign(new.header(&chain(0), 0))), Err(Refusal::Suspended));
    new.include(&chain(1));
    let upgrade = ChainUpdate::upgrade(chain(0), 0, rules(0), Some(1));
    let seizure = new.try_step(&[new.chain_update(&new.registrar, upgrade.clone())]);
    assert_eq!(seizure.err(), Some(Rejection::Unauthorised("owner")));
    let resume = ChainUpdate::SetSuspended { chain: chain(0), sequence: 0, suspended: false };
    new.step(&[new.chain_update(&new.producer, upgrade), new.chain_update(&new.registrar, resume)]);
    new.include(&chain(0));
}
