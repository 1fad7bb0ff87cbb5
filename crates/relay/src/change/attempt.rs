//! R27: the relay chain puts an attempt's dealings in order, and sees that each player has acked its
//! share or had it revealed. It does none of their arithmetic, so that blocks do not wait for that.

use super::scaled_ms;
use crate::{
    Rejection, State,
    draft::Draft,
    lists::read_limited,
    shared::{Commit, Shared, write},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    Beacon, BlsKey, Digest, KeySigned, Params, PublicKey, Signed, Signers, Thresholds,
    ValidatorIndex, ValidatorSet, encode,
    turn::{Acks, AttemptInfo, Dealing, Dealt, Reveal, SCALAR_BYTES, Terms, part_digest},
};

fn attempt_ms(params: &Params) -> u64 {
    scaled_ms(params, 2 * 3600 * 1000, 120_000)
}

/// Ranks open one by one, so that no leader is sent many dealings at once.
fn rank_ms(params: &Params) -> u64 {
    scaled_ms(params, 500, 100)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Part(Bytes);

impl Part {
    fn of(value: &impl BorshSerialize) -> Shared<Self> {
        Shared::new(Self(encode(value).into()))
    }
}

impl Commit for Part {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, self);
    }

    fn digest(&self) -> Digest {
        part_digest(&self.0)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Filed {
    dealer: ValidatorIndex,
    dealing: Shared<Part>,
    since_ms: u64,
    acked: Signers,
    reveal: Option<Shared<Part>>,
}

impl Commit for Filed {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self { dealer, dealing, since_ms, acked, reveal } = self;
        write(out, &(dealer, dealing.hash(), since_ms, acked, reveal.as_ref().map(Shared::hash)));
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Attempt {
    pub number: u32,
    pub terms: Option<Terms>,
    next: Shared<Part>,
    players: Vec<PublicKey>,
    /// That of the call. Its beacon cannot be known before, so no caller can choose the ranks.
    height: u64,
    ends_ms: u64,
    /// The validators by rank, and since when.
    ranks: Option<(Vec<ValidatorIndex>, u64)>,
    /// The height of the newest dealing.
    dealt_at: u64,
    /// First those that have ended, in the order of their reveals.
    #[borsh(deserialize_with = "read_limited")]
    filed: Vec<Filed>,
}

impl Commit for Attempt {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self { number, terms, next, players, height, ends_ms, ranks, dealt_at, filed } = self;
        write(out, &(number, terms, next.hash(), players, height, ends_ms, ranks, dealt_at));
        filed.commit(out);
    }
}

impl Attempt {
    fn thresholds(&self) -> Thresholds {
        Thresholds::new(self.players.len())
    }

    fn dealers(&self, params: &Params, now_ms: u64) -> &[ValidatorIndex] {
        let Some((ranks, since_ms)) = &self.ranks else { return &[] };
        &ranks[..ranks.len().min(1 + ((now_ms - since_ms) / rank_ms(params)) as usize)]
    }

    fn by(&self, dealer: ValidatorIndex) -> Option<&Filed> {
        self.filed.iter().find(|it| it.dealer == dealer)
    }
}

impl State {
    pub(super) fn begin_attempt(&mut self, validator_set: &ValidatorSet, number: u32) {
        let (next, _) = self.next(validator_set, number);
        self.changes.turns.attempt = Some(Shared::new(Attempt {
            number,
            players: next.players(validator_set).iter().map(|it| it.member.identity).collect(),
            next: Part::of(&next),
            terms: next.terms,
            height: self.height(),
            ends_ms: self.now.steady_ms + attempt_ms(validator_set.params()),
            ranks: None,
            dealt_at: 0,
            filed: Vec::new(),
        }));
    }

    /// For good, since the roll that it was called from may not stand when turns go on.
    pub(super) fn end_attempt(&mut self) {
        self.changes.turns.attempt.iter_mut().for_each(|it| it.edit().ends_ms = 0);
    }

    fn edit_attempt(&mut self) -> &mut Attempt {
        self.changes.turns.attempt.as_mut().expect("it was vetted").edit()
    }

    /// Once a successor is adopted, its attempt stays for those who come late.
    pub(super) fn live_attempt(&self) -> Option<&Attempt> {
        self.changes
            .turns
            .attempt
            .as_deref()
            .filter(|it| self.vet_roll_is_here().is_err() || self.now.steady_ms < it.ends_ms)
    }

    fn named_attempt(&self, name: Digest) -> Result<&Attempt, Rejection> {
        self.live_attempt().filter(|it| it.next.hash() == name).ok_or(Rejection::Obsolete)
    }

    /// The height whose beacon is to rank the dealers.
    pub(crate) fn awaited_ranks(&self) -> Option<u64> {
        self.changes.turns.attempt.as_ref().filter(|it| it.ranks.is_none()).map(|it| it.height)
    }

    pub(crate) fn rank_dealers(&mut self, validator_set: &ValidatorSet, beacon: &Beacon) {
        if self.awaited_ranks() == Some(beacon.height) {
            let (thresholds, now_ms) = (validator_set.thresholds(), self.now.steady_ms);
            let ranks = thresholds.draw(&Digest::of("dealers", &beacon.seed()), thresholds.size());
            self.edit_attempt().ranks = Some((ranks, now_ms));
        }
    }

    pub(super) fn vet_dealing(
        &self,
        validator_set: &ValidatorSet,
        new: &Dealing,
    ) -> Result<(), Rejection> {
        let attempt = self.named_attempt(new.attempt)?;
        let players = attempt.thresholds();
        if self.is_disabled(new.dealer) {
            Err(Rejection::Disabled(new.dealer))
        } else if attempt.by(new.dealer).is_some() {
            Err(Rejection::Duplicate)
        } else if new.commitment.len() != players.quorum() * size_of::<BlsKey>()
            || new.shares.len() != players.size() * SCALAR_BYTES
        {
            Err(Rejection::OutOfRange("the length of a dealing"))
        } else if !attempt.dealers(validator_set.params(), self.now.steady_ms).contains(&new.dealer)
        {
            Err(Rejection::Awaits("the dealer's rank to open"))
        } else {
            Ok(())
        }
    }

    pub(super) fn vet_acks(
        &self,
        validator_set: &ValidatorSet,
        signed: &KeySigned<Acks>,
    ) -> Result<(), Rejection> {
        let (attempt, Acks { player, dealers, subject }) =
            (self.live_attempt().ok_or(Rejection::Obsolete)?, &signed.body);
        if attempt.players.get(usize::from(*player)) != Some(&signed.key) {
            return Err(Rejection::Unauthorised("player"));
        }
        if !dealers.fits(validator_set.thresholds()) {
            return Err(Rejection::OutOfRange("the list of dealers"));
        }
        let mut named =
            Vec::from_iter(attempt.filed.iter().filter(|it| dealers.contains(it.dealer)));
        if named.iter().all(|it| it.reveal.is_some() || it.acked.contains(*player)) {
            return Err(Rejection::Duplicate);
        }
        named.sort_by_key(|it| it.dealer);
        let digests = Vec::from_iter(named.iter().map(|it| it.dealing.hash()));
        let is_true = named.len() == dealers.len()
            && *subject == Acks::subject_of(attempt.next.hash(), &digests);
        is_true.then_some(()).ok_or(Rejection::Obsolete)
    }

    pub(super) fn vet_reveal(&self, new: &Reveal) -> Result<(), Rejection> {
        let attempt = self.named_attempt(new.attempt)?;
        let filed = attempt.by(new.dealer).ok_or(Rejection::Awaits("its dealing"))?;
        let (players, count) = (attempt.thresholds(), new.players.len());
        if filed.reveal.is_some() {
            Err(Rejection::Duplicate)
        } else if !new.players.fits(players)
            || count > players.size() - players.quorum()
            || new.shares.len() != count * SCALAR_BYTES
        {
            Err(Rejection::OutOfRange("the length of a reveal"))
        } else if !players.indices().all(|it| filed.acked.contains(it) || new.players.contains(it))
        {
            Err(Rejection::Awaits("the other players' acks"))
        } else {
            Ok(())
        }
    }

    pub(super) fn attempt_info(&self, validator_set: &ValidatorSet) -> Option<AttemptInfo> {
        let (attempt, now_ms) = (self.live_attempt()?, self.now.steady_ms);
        let dealt = |it: &Filed| Dealt {
            dealer: it.dealer,
            dealing: it.dealing.hash(),
            age_ms: now_ms - it.since_ms,
            acked: it.acked.clone(),
            reveal: it.reveal.as_ref().map(Shared::hash),
        };
        Some(AttemptInfo {
            next: attempt.next.hash(),
            dealers: attempt.dealers(validator_set.params(), now_ms).to_vec(),
            dealt: attempt.filed.iter().map(dealt).collect(),
            is_open: self.vet_roll_is_here().is_ok(),
        })
    }

    /// A part of the newest attempt, by its [`part_digest`].
    pub fn turn_part(&self, digest: &Digest) -> Option<Bytes> {
        let attempt = self.changes.turns.attempt.as_ref()?;
        let filed = attempt.filed.iter().flat_map(|it| it.reveal.iter().chain([&it.dealing]));
        filed.chain([&attempt.next]).find(|it| it.hash() == *digest).map(|it| it.0.clone())
    }
}

impl Draft<'_> {
    /// One in a relay block, since it is far larger than all else there.
    pub(super) fn deal(&mut self, signed: &Signed<Dealing>) -> Result<(), Rejection> {
        let (height, since_ms) = (self.state.height(), self.state.now.steady_ms);
        if self.state.changes.turns.attempt.iter().any(|it| it.dealt_at == height) {
            return Err(Rejection::Awaits("the next relay block"));
        }
        signed.check(self.validator_set)?;
        let (dealer, dealing) = (signed.body.dealer, Part::of(&signed.body));
        let attempt = self.state.edit_attempt();
        attempt.filed.push(Filed {
            dealer,
            dealing,
            since_ms,
            acked: <_>::default(),
            reveal: None,
        });
        attempt.dealt_at = height;
        Ok(())
    }

    pub(super) fn ack(&mut self, signed: &KeySigned<Acks>) -> Result<(), Rejection> {
        signed.check(self.validator_set)?;
        let Acks { player, dealers, .. } = &signed.body;
        let all = self.state.edit_attempt().filed.iter_mut();
        all.filter(|it| dealers.contains(it.dealer)).for_each(|it| _ = it.acked.insert(*player));
        Ok(())
    }

    pub(super) fn reveal(&mut self, signed: &Signed<Reveal>) -> Result<(), Rejection> {
        signed.check(self.validator_set)?;
        let filed = &mut self.state.edit_attempt().filed;
        let place =
            filed.iter().position(|it| it.dealer == signed.body.dealer).expect("it was vetted");
        let ended = filed.partition_point(|it| it.reveal.is_some());
        filed[place].reveal = Some(Part::of(&signed.body));
        filed[ended..=place].rotate_right(1);
        Ok(())
    }
}
