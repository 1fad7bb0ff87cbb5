//! One validator's part in one attempt.

use crate::{Context, Work, charter, dealer::Dealer, dealing::Parsed, memo::Memo, patience_ms};
use lattice_protocol::{
    Digest, Genesis, KeySigned, MAX_VALIDATORS, Member, Seed, Signed, Signers, Thresholds,
    ValidatorIndex, ValidatorSet, decode, encode,
    turn::{Acks, AttemptInfo, Dealt, Next, Reveal, Step, part_digest},
};
use rand_core::CryptoRng;
use std::{collections::BTreeMap, mem, sync::Arc};

/// A dealer holds back for so many patiences at most, while the others' dealings may yet be enough.
const HOLD_BACK: u64 = 3;

enum Own {
    /// With the time since which its rank is open.
    Waiting(Option<u64>),
    /// With the digest of its dealing.
    Dealing(Box<Dealer>, Digest),
    Revealing(Reveal),
    Done,
}

struct Checked {
    /// `None` if it is malformed.
    parsed: Option<Parsed>,
    /// Whether it holds a true share for this validator, once that has mattered.
    opens: Option<bool>,
}

pub struct Round {
    players: Vec<Member>,
    /// This validator among them.
    me: Option<(ValidatorIndex, Seed)>,
    draft: Result<Genesis, String>,
    dealings: Memo<Checked>,
    /// By [`ending`]. `None` is unsound.
    ended: Memo<Option<Arc<Parsed>>>,
    charters: Memo<Result<Arc<ValidatorSet>, String>>,
    own: Own,
}

/// Names a dealing with its reveal.
fn ending(dealt: &Dealt) -> Digest {
    Digest::of("ended", &(dealt.dealing, dealt.reveal))
}

/// The sound dealings by dealer, each with its [`ending`].
type Sound = BTreeMap<ValidatorIndex, (Digest, Arc<Parsed>)>;

impl Round {
    pub fn new(Context { old, seeds, .. }: &Context, next: &[u8]) -> Option<Self> {
        let is_ours = |it: &Next| it.after == old.hash() && it.cards.len() <= MAX_VALIDATORS;
        let next = decode(next).ok().filter(is_ours)?;
        let players = charter::players(old, &next);
        (4..=MAX_VALIDATORS).contains(&players.len()).then_some(())?;
        let draft = charter::draft(old, &next, &players);
        let players = Vec::from_iter(players.into_iter().map(|it| it.member));
        let me = seeds.iter().find_map(|seed| {
            let identity = seed.identity().public();
            Some((players.iter().position(|it| it.identity == identity)? as u16, seed.clone()))
        });
        let (dealings, ended, charters) = Default::default();
        Some(Self { players, me, draft, dealings, ended, charters, own: Own::Waiting(None) })
    }

    fn thresholds(&self) -> Thresholds {
        Thresholds::new(self.players.len())
    }

    pub fn step(&mut self, rng: &mut impl CryptoRng, info: &AttemptInfo, work: &mut Work) {
        self.dealings.age();
        self.ended.age();
        self.charters.age();
        work.todo.flaw = self.draft.as_ref().err().cloned();
        let (sound, chosen) = self.choose(rng, info, work);
        if let Some(chosen) = chosen {
            self.own = Own::Done;
            match self.charter(info.next, &Vec::from_iter(chosen.iter().map(|it| &sound[it]))) {
                Ok(charter) => work.todo.charter = Some(charter),
                Err(flaw) => work.todo.flaw = Some(flaw),
            }
        } else if info.is_open {
            self.ack(rng, info, work);
            self.deal(rng, (info, &sound), work);
        }
    }

    /// `None` until it has been fetched.
    fn checked(&mut self, dealing: Digest, work: &mut Work) -> Option<&mut Checked> {
        if self.dealings.get(&dealing).is_none() {
            let parsed = Parsed::new(&work.part(dealing)?, self.thresholds());
            self.dealings.get_or(dealing, || Checked { parsed, opens: None });
        }
        self.dealings.get(&dealing)
    }

    /// `None` until both of its parts have been fetched.
    fn ended(
        &mut self,
        rng: &mut impl CryptoRng,
        dealt: &Dealt,
        work: &mut Work,
    ) -> Option<Option<Arc<Parsed>>> {
        if self.ended.get(&ending(dealt)).is_none() {
            let (reveal, checked) = (work.part(dealt.reveal?), self.checked(dealt.dealing, work));
            let reveal = reveal?;
            let sound = checked?.parsed.as_ref().and_then(|it| it.ended_by(rng, &reveal));
            self.ended.get_or(ending(dealt), || sound.map(Arc::new));
        }
        self.ended.get(&ending(dealt)).cloned()
    }

    /// The dealers are those of the first moment at which there were enough, so later reveals change nothing.
    fn choose(
        &mut self,
        rng: &mut impl CryptoRng,
        info: &AttemptInfo,
        work: &mut Work,
    ) -> (Sound, Option<Vec<ValidatorIndex>>) {
        let (mut sound, mut has_gap) = (Sound::new(), false);
        for dealt in info.dealt.iter().take(MAX_VALIDATORS).take_while(|it| it.reveal.is_some()) {
            match self.ended(rng, dealt, work) {
                None => has_gap = true,
                Some(parsed) => sound.extend(parsed.map(|it| (dealt.dealer, (ending(dealt), it)))),
            }
            if !has_gap
                && let Some(chosen) =
                    work.context.needs.enough(&info.dealers, |it| sound.contains_key(&it))
            {
                return (sound, Some(chosen));
            }
        }
        (sound, None)
    }

    fn charter(
        &mut self,
        attempt: Digest,
        chosen: &[&(Digest, Arc<Parsed>)],
    ) -> Result<Arc<ValidatorSet>, String> {
        let (endings, dealings): (Vec<Digest>, Vec<&Parsed>) =
            chosen.iter().map(|it| (it.0, &*it.1)).unzip();
        let choice = Digest::of("choice", &(attempt, endings));
        let make = || {
            let genesis = charter::keyed(self.draft.clone()?, (attempt, choice), &dealings);
            ValidatorSet::new(genesis).map_err(|why| format!("the charter is unsound: {why}"))
        };
        self.charters.get_or(choice, make).clone()
    }

    /// A false share gets no ack, so its dealer must reveal the true one or be left out.
    fn ack(&mut self, rng: &mut impl CryptoRng, info: &AttemptInfo, work: &mut Work) {
        let Some((player, seed)) = self.me.clone() else { return };
        let (old, mut good) = (&work.context.old, BTreeMap::new());
        for dealt in info.dealt.iter().take(MAX_VALIDATORS).filter(|it| it.reveal.is_none()) {
            if let Some(Checked { parsed: Some(parsed), opens }) = self.checked(dealt.dealing, work)
                && !dealt.acked.contains(player)
                && old.thresholds().contains(dealt.dealer)
                && *opens.get_or_insert_with(|| parsed.opens_for(rng, info.next, (player, &seed)))
            {
                good.insert(dealt.dealer, dealt.dealing);
            }
        }
        if !good.is_empty() {
            let subject = Acks::subject_of(info.next, &Vec::from_iter(good.values().copied()));
            let acks = Acks { player, dealers: good.into_keys().collect(), subject };
            work.send(Step::Acks(KeySigned::new(old, &seed.identity(), acks)));
        }
    }

    fn deal(
        &mut self,
        rng: &mut impl CryptoRng,
        (info, sound): (&AttemptInfo, &Sound),
        work: &mut Work,
    ) {
        let Context { old, seat: Some((me, key)), needs, .. } = work.context else { return };
        let (patience_ms, now_ms) = (patience_ms(old.params()), work.now_ms);
        let is_due = |since_ms: u64| {
            let unended = info.dealt.iter().filter(|it| it.reveal.is_none()).map(|it| it.dealer);
            let hopeful = Signers::from_iter(unended.chain(sound.keys().copied()));
            now_ms.abs_diff(since_ms) >= HOLD_BACK * patience_ms
                || needs.enough(&info.dealers, |it| hopeful.contains(it)).is_none()
        };
        let is_over = |dealt: &Dealt| {
            let (acks, players) = (dealt.acked.len(), Thresholds::new(self.players.len()));
            acks == players.size() || acks >= players.quorum() && dealt.age_ms >= patience_ms
        };
        let filed = info.dealt.iter().find(|it| it.dealer == *me);
        self.own = match (mem::replace(&mut self.own, Own::Done), filed) {
            (Own::Waiting(since_ms), None) if info.dealers.contains(me) => {
                let since_ms = since_ms.unwrap_or(now_ms);
                if is_due(since_ms) {
                    let dealer = Dealer::new(rng, (info.next, *me), &self.players);
                    let digest = part_digest(&encode(&dealer.dealing));
                    Own::Dealing(dealer.into(), digest)
                } else {
                    Own::Waiting(Some(since_ms))
                }
            }
            // That one is from before a restart.
            (Own::Dealing(_, digest), Some(dealt)) if dealt.dealing != digest => Own::Done,
            (Own::Dealing(dealer, _), Some(dealt)) if is_over(dealt) => {
                Own::Revealing(dealer.reveal(&dealt.acked))
            }
            (own, _) => own,
        };
        match (&self.own, filed) {
            (Own::Dealing(dealer, _), None) => {
                work.send(Step::Dealing(Signed::new(old, key, dealer.dealing.clone())));
            }
            (Own::Revealing(reveal), Some(Dealt { reveal: None, .. })) => {
                work.send(Step::Reveal(Signed::new(old, key, reveal.clone())));
            }
            _ => {}
        }
    }
}
