//! R26: the roll takes validators' requests and the registrar's decrees, and crosses into the next epoch.

use super::{COSTLY_IN_A_BLOCK, DAY_MS, scaled_ms};
use crate::{Rejection, State, draft::Draft, shared::Shared, state::known};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    BadSignature, KeySigned, MAX_VALIDATORS, Params, PublicKey, Signed, ValidatorIndex,
    ValidatorSet, decode, encode,
    turn::{
        Act, Admission, Card, Decree, MAX_SETTINGS_BYTES, Plan, Request, Roll, Settings, Standing,
        Terms, Wish,
    },
};

/// A validator may make so many requests at once, and then one for each price.
const REQUEST_BURST: u64 = 8;

fn request_price_ms(params: &Params) -> u64 {
    scaled_ms(params, 10 * 60_000, 1000)
}

/// For how long an admission is public before it counts, so that validators can hold turns up.
fn notice_ms(params: &Params) -> u64 {
    scaled_ms(params, DAY_MS, 1000)
}

/// For how long a dismissed validator may speak up. No hostile leaders keep it out for a minute.
fn answer_ms(params: &Params) -> u64 {
    scaled_ms(params, 2 * DAY_MS, 60_000)
}

pub(super) fn usual_least(validator_set: &ValidatorSet) -> u16 {
    validator_set.thresholds().two_thirds().max(4) as u16
}

/// The roll as an opening has it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Frozen {
    roll: Roll,
    now_ms: u64,
    registrar: PublicKey,
    /// Those of the newest attempt. The successor may be another's, so it compares them with its own.
    terms: Option<Terms>,
}

impl State {
    pub(super) fn roll(&self) -> &Roll {
        &self.changes.turns.roll
    }

    /// The steady time for which the roll has been open, over all epochs.
    pub(super) fn roll_ms(&self) -> u64 {
        self.changes.turns.began_ms.saturating_add(self.changes.turns.open_ms)
    }

    /// Of the validators that are not disabled.
    pub(super) fn standings(&self) -> impl Iterator<Item = (ValidatorIndex, &Standing)> {
        let all = self.roll().standings.iter().map(|(validator, it)| (*validator, it));
        all.filter(|(validator, _)| !self.is_disabled(*validator))
    }

    pub(super) fn is_held(&self, validator_set: &ValidatorSet) -> bool {
        self.standings().filter(|(_, it)| it.holds).count() > validator_set.thresholds().faulty()
    }

    pub(super) fn vet_request(
        &self,
        validator_set: &ValidatorSet,
        request: &Request,
    ) -> Result<(), Rejection> {
        let Request { validator, number, wish } = request;
        known(validator_set, *validator)?;
        if self.is_disabled(*validator) {
            return Err(Rejection::Disabled(*validator));
        }
        match wish {
            Wish::Rotate(card) => {
                let own = validator_set.member(*validator).map(|it| it.identity);
                vet_card(validator_set, card, own)?;
            }
            Wish::Accept(Some(Terms { settings, least })) => {
                let most = MAX_SETTINGS_BYTES as u64;
                Rejection::at_most("the most bytes of settings", settings.len() as u64, most)?;
                Rejection::at_least("the least number of validators", *least, 4)?;
            }
            _ => {}
        }
        let Some(last) = self.roll().standings.get(validator) else { return Ok(()) };
        let credit_ms = (REQUEST_BURST - 1) * request_price_ms(validator_set.params());
        if *number <= last.number {
            Err(Rejection::Duplicate)
        } else if last.paid_ms > self.roll_ms() + credit_ms && last.dismissed_ms.is_none() {
            Err(Rejection::Awaits("this validator's earlier requests to be some minutes old"))
        } else {
            Ok(())
        }
    }

    pub(super) fn vet_decree(
        &self,
        validator_set: &ValidatorSet,
        signed: &KeySigned<Decree>,
    ) -> Result<(), Rejection> {
        if signed.key != validator_set.genesis().registrar {
            return Err(Rejection::Unauthorised("registrar"));
        }
        if signed.body.number <= self.roll().decrees {
            return Err(Rejection::Duplicate);
        }
        match &signed.body.act {
            Act::Admit(card) => {
                vet_card(validator_set, card, None)?;
                let waiting = self.roll().admissions.len() as u64 + 1;
                Rejection::at_most("the most admissions", waiting, MAX_VALIDATORS as u64)
            }
            Act::Dismiss(key) if validator_set.index_of(key).is_none() => {
                Err(Rejection::OutOfRange("the dismissed key, which must be a validator's,"))
            }
            Act::Dismiss(_) | Act::Revoke(_) => Ok(()),
        }
    }

    pub(super) fn frozen_roll(&self, validator_set: &ValidatorSet) -> Vec<u8> {
        let (roll, registrar) = (self.roll().clone(), validator_set.genesis().registrar);
        let terms = self.changes.turns.attempt.as_ref().and_then(|it| it.terms.clone());
        encode(&Frozen { roll, now_ms: self.roll_ms(), registrar, terms })
    }

    /// Takes over what the change of validators has left undone.
    pub(super) fn inherit_roll(
        &mut self,
        validator_set: &ValidatorSet,
        frozen: Option<&[u8]>,
    ) -> Result<(), Rejection> {
        let Some((frozen, seats)) = frozen.zip(validator_set.seats()) else { return Ok(()) };
        let Frozen { mut roll, now_ms, registrar, terms } =
            decode(frozen).map_err(|_| Rejection::OutOfRange("the opening's roll"))?;
        let genesis = validator_set.genesis();
        let enacted = terms.filter(|it| it.settings() == Some(Settings::of(genesis)));
        // The last registrar's key may have been stolen.
        let decrees_stand = registrar == genesis.registrar;

        let old = std::mem::take(&mut roll.standings);
        for ((validator, member), was) in (0..).zip(&genesis.validators).zip(&seats.was) {
            let Some(mut standing) = was.and_then(|was| old.get(&was)).cloned() else { continue };
            if matches!(&standing.plan, Plan::Rotate(it) if it.replaces != Some(member.identity)) {
                standing.plan = Plan::Stay;
            }
            standing.accepts.take_if(|(terms, _)| Some(&*terms) == enacted.as_ref());
            standing.dismissed_ms.take_if(|_| !decrees_stand);
            // Signatures cover the genesis hash, so numbers can begin anew.
            let standing = Standing { number: 0, paid_ms: 0, ..standing };
            let is_blank =
                standing == Standing { planned_ms: standing.planned_ms, ..<_>::default() };
            roll.standings.extend((!is_blank).then_some((validator, standing)));
        }
        let is_waiting = |it: &Admission| validator_set.index_of(&it.card.identity).is_none();
        roll.admissions.retain(|it| decrees_stand && is_waiting(it));
        roll.decrees = 0;
        if let Some(terms) = enacted {
            roll.least = terms.least;
        } else if genesis.validators.len() > seats.predecessor_keys.len() {
            roll.least = roll.least.max(usual_least(validator_set));
        }
        (self.changes.turns.roll, self.changes.turns.began_ms) = (Shared::new(roll), now_ms);
        Ok(())
    }
}

fn vet_card(
    validator_set: &ValidatorSet,
    card: &Card,
    replaces: Option<PublicKey>,
) -> Result<(), Rejection> {
    if card.replaces != replaces {
        Err(Rejection::OutOfRange("the key that the card replaces"))
    } else if validator_set.index_of(&card.identity).is_some() {
        Err(Rejection::OutOfRange("the card's key, which has a seat already,"))
    } else {
        card.flaw().map_or(Ok(()), |what| Err(Rejection::OutOfRange(what)))
    }
}

impl Draft<'_> {
    /// The last check of its entry, since it counts against the block.
    fn check_card(&mut self, card: &Card) -> Result<(), Rejection> {
        if self.costly_changes == COSTLY_IN_A_BLOCK {
            return Err(Rejection::BlockFull);
        }
        card.is_genuine().then_some(()).ok_or(BadSignature("card"))?;
        self.costly_changes += 1;
        Ok(())
    }

    pub(super) fn request(&mut self, signed: &Signed<Request>) -> Result<(), Rejection> {
        signed.check(self.validator_set)?;
        let Request { validator, number, wish } = signed.body.clone();
        if let Wish::Rotate(card) = &wish {
            self.check_card(card)?;
        }
        let now_ms = self.state.roll_ms();
        let own = self.state.changes.turns.roll.edit().standings.entry(validator).or_default();
        own.number = number;
        // An answer is free, or the registrar could use up the requests that hold its admissions up.
        if own.dismissed_ms.take().is_none() || wish != Wish::Here {
            own.paid_ms = own.paid_ms.max(now_ms) + request_price_ms(self.validator_set.params());
        }
        // Whoever repeats a wish keeps its place in the queue.
        let mut plan = |plan| {
            if own.plan != plan {
                (own.plan, own.planned_ms) = (plan, now_ms);
            }
        };
        match wish {
            Wish::Stay => plan(Plan::Stay),
            Wish::Leave => plan(Plan::Leave),
            Wish::Rotate(card) => plan(Plan::Rotate(card)),
            Wish::Hold(holds) => own.holds = holds,
            Wish::Accept(terms) if terms.as_ref() != own.accepts.as_ref().map(|it| &it.0) => {
                own.accepts = terms.map(|terms| (terms, now_ms));
            }
            Wish::Accept(_) | Wish::Here => {}
        }
        if self.state.is_held(self.validator_set) {
            self.state.end_attempt();
        }
        Ok(())
    }

    pub(super) fn decree(&mut self, signed: &KeySigned<Decree>) -> Result<(), Rejection> {
        let (validator_set, Decree { number, act }) = (self.validator_set, &signed.body);
        signed.check(validator_set)?;
        if let Act::Admit(card) = act {
            self.check_card(card)?;
        }
        let (now_ms, params) = (self.state.roll_ms(), validator_set.params());
        let Roll { standings, admissions, decrees, .. } = self.state.changes.turns.roll.edit();
        *decrees = *number;
        match act {
            Act::Admit(card) if admissions.iter().any(|it| it.card == **card) => {}
            Act::Admit(card) => {
                admissions.retain(|it| it.card.identity != card.identity);
                let from_ms = now_ms + notice_ms(params);
                admissions.push(Admission { card: Card::clone(card), from_ms });
            }
            Act::Dismiss(key) => {
                let own = standings.entry(validator_set.index_of(key).expect("it was vetted"));
                own.or_default().dismissed_ms.get_or_insert(now_ms + answer_ms(params));
            }
            Act::Revoke(key) => {
                admissions.retain(|it| it.card.identity != *key);
                if let Some(own) = validator_set.index_of(key).and_then(|it| standings.get_mut(&it))
                {
                    own.dismissed_ms = None;
                }
            }
        }
        Ok(())
    }
}
