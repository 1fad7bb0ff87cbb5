//! The entries that a leader has been sent, and the relay block that it makes of them.
//!
//! Nothing is verified on the way in. Instead each sender has room of its own, so a forgery can
//! displace only its sender's entries. What does not fit is dropped: senders repeat themselves.

use crate::{Applied, MAX_CANDIDATES, MAX_CHAINS, Rejection, Standing, State, draft::Draft};
use lattice_protocol::{
    Candidate, Digest, Entry, SavedCertificate, SignedChainUpdate, ValidatorIndex, ValidatorSet,
};
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// An entry that is still early after this many heights makes room.
const KEEP_HEIGHTS: u64 = 64;

/// A sender that was caught with a forgery is not heard, on that kind, for this many heights.
const BAN_HEIGHTS: u64 = 256;

/// In the order in which they go into a block: each may rest on those before it. Chain updates come
/// last, so that they get only the room that nothing else needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Nonce,
    Beacon,
    Book,
    Votes,
    Claim,
    Approval,
    Candidate,
    ChainUpdate,
}

const KINDS: usize = Kind::ChainUpdate as usize + 1;

impl Kind {
    /// How many entries one sender may have waiting.
    fn room(self) -> usize {
        match self {
            Self::Nonce => 1,
            Self::Book => 4,
            // One for each owner and one for the registrar, so owners cannot fill it.
            Self::ChainUpdate => 2 * MAX_CHAINS,
            Self::Beacon | Self::Votes | Self::Candidate => 64,
            Self::Claim | Self::Approval => 256,
        }
    }
}

/// Entries of one sender and kind that have the same key say the same, and the newer one is kept.
type Key = (u64, u64);

fn classify(entry: &Entry) -> (Kind, Key) {
    let mark = |signature| (0, Digest::of("pooled", signature).number());
    match entry {
        Entry::Nonce(_) => (Kind::Nonce, (0, 0)),
        Entry::Beacon(beacon) => (Kind::Beacon, (beacon.height, 0)),
        Entry::ChainUpdate(chain_update) => {
            (Kind::ChainUpdate, (chain_update.body.place().number(), 0))
        }
        Entry::Book(book) => (Kind::Book, (book.body.number, book.body.validator.into())),
        Entry::Votes(votes) => (Kind::Votes, mark(&votes.signature)),
        Entry::Claim(claim) => (Kind::Claim, (claim.serial, claim.validator.into())),
        Entry::Approval(one) => (Kind::Approval, (one.serial, one.validator.into())),
        Entry::Candidate(candidate) => (Kind::Candidate, mark(&candidate.header.signature)),
    }
}

#[derive(Clone)]
struct Waiting {
    entry: Arc<Entry>,
    since_height: u64,
}

type Room = Arc<BTreeMap<Key, Waiting>>;

fn candidate(entry: &Entry) -> Option<&Candidate> {
    if let Entry::Candidate(candidate) = entry { Some(candidate) } else { None }
}

/// The highest block of the chain that has most. An honest backer sends whatever it has saved, and
/// a producer can have it save any number of blocks whose parents never come.
fn surplus_candidate(room: &BTreeMap<Key, Waiting>) -> Option<Key> {
    let mut chains = BTreeMap::<_, Vec<_>>::new();
    for (&key, waiting) in room {
        let header = &candidate(&waiting.entry)?.header.body;
        chains.entry(&header.chain).or_default().push((header.number, key));
    }
    let (_, key) = chains.into_values().max_by_key(Vec::len)?.into_iter().max()?;
    Some(key)
}

/// Clones are cheap, so a block can be built on a worker.
#[derive(Clone)]
pub struct Pool {
    validator_set: Arc<ValidatorSet>,
    rooms: [BTreeMap<ValidatorIndex, Room>; KINDS],
    /// For each sender and kind, the height until which it is banned. Clones share it, which is
    /// how the pool learns what a build on a worker found.
    banned: Arc<[[AtomicU64; KINDS]]>,
    dropped: u64,
}

impl Pool {
    pub fn new(validator_set: Arc<ValidatorSet>) -> Self {
        let banned = validator_set.thresholds().indices().map(|_| Default::default()).collect();
        Self { validator_set, rooms: Default::default(), banned, dropped: 0 }
    }

    pub fn len(&self) -> usize {
        self.rooms.iter().flat_map(BTreeMap::values).map(|room| room.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many entries were dropped for lack of room, or because their sender was banned.
    pub fn dropped(&self) -> u64 {
        self.dropped
    }

    /// `from` must be the authenticated sender, who answers for the entry's signatures.
    pub fn add(&mut self, state: &State, from: ValidatorIndex, entry: Entry) {
        let (kind, key) = classify(&entry);
        let room = self.rooms[kind as usize].get(&from);
        let full = room.is_some_and(|room| room.len() >= kind.room() && !room.contains_key(&key));
        if full && kind != Kind::Candidate || self.is_banned(state, from, kind as usize) {
            self.dropped += 1;
            return;
        }
        if matches!(state.standing(&self.validator_set, &entry), Standing::Spent(_)) {
            return;
        }
        if let Entry::ChainUpdate(chain_update) = &entry
            && !self.takes_chain_update(state, from, key, chain_update)
        {
            return;
        }
        let waiting = Waiting { entry: Arc::new(entry), since_height: state.height() };
        let room = Arc::make_mut(self.rooms[kind as usize].entry(from).or_default());
        room.insert(key, waiting);
        if full && let Some(surplus) = surplus_candidate(room) {
            room.remove(&surplus);
            self.dropped += 1;
        }
    }

    /// Chain updates are large, so they are verified on the way in, and all senders share one for
    /// each place.
    fn takes_chain_update(
        &mut self,
        state: &State,
        from: ValidatorIndex,
        key: Key,
        chain_update: &SignedChainUpdate,
    ) -> bool {
        if self.rooms[Kind::ChainUpdate as usize].values().any(|room| room.contains_key(&key)) {
            return false;
        }
        let genuine = chain_update.check(&self.validator_set).is_ok();
        if !genuine {
            self.ban(state, from, Kind::ChainUpdate as usize);
        }
        genuine
    }

    /// Drops what is spent, stale or forged. `state` should be final.
    pub fn prune(&mut self, state: &State) {
        for kind in 0..KINDS {
            let mut rooms = std::mem::take(&mut self.rooms[kind]);
            rooms.retain(|&from, room| {
                Arc::make_mut(room).retain(|_, waiting| {
                    match state.standing(&self.validator_set, &waiting.entry) {
                        Standing::Ready => true,
                        Standing::Early => state.height() < waiting.since_height + KEEP_HEIGHTS,
                        Standing::Spent(_) => false,
                    }
                });
                !room.is_empty() && !self.is_banned(state, from, kind)
            });
            self.rooms[kind] = rooms;
        }
    }

    /// Whether a block on top of `state` would do something. Timers and token buckets move only
    /// with the relay chain, so waiting for either is work too.
    pub fn has_work(&self, state: &State) -> bool {
        let has_use = |kind, from, entry| {
            !self.is_banned(state, from, kind)
                && matches!(state.vet(&self.validator_set, entry), Ok(()) | Err(Rejection::TooFast))
        };
        state.awaits_a_timer()
            || (0..KINDS).any(|kind| self.waiting(kind).any(|(from, e)| has_use(kind, from, e)))
    }

    /// The best valid block on top of `state`, and its result. A `time_ms` before the state's own
    /// is taken as that.
    pub fn build(&self, state: &State, time_ms: u64) -> (Vec<Entry>, Applied) {
        let mut draft = Draft::new(&self.validator_set, state, time_ms);
        let (mut entries, mut reserves) = (Vec::new(), Vec::new());
        for kind in 0..KINDS {
            let mut waiting: Vec<_> = self.waiting(kind).collect();
            if kind == Kind::Candidate as usize {
                self.prepare_candidates(&draft.state, &mut waiting);
            } else if kind == Kind::Votes as usize {
                self.prepare_votes(&draft.state, &mut waiting);
            } else if kind == Kind::ChainUpdate as usize {
                waiting.sort_by_cached_key(|(_, entry)| match entry {
                    Entry::ChainUpdate(chain_update) => state.chain_update_rank(&chain_update.body),
                    _ => None,
                });
            }
            for (from, entry) in waiting {
                let surplus = matches!(entry, Entry::Votes(votes) if draft.is_surplus(&votes.body));
                if surplus || self.is_banned(state, from, kind) {
                    continue;
                }
                if let Entry::Claim(claim) = entry
                    && draft.state.is_reserve(&self.validator_set, claim)
                {
                    match draft.state.is_forged(&self.validator_set, claim) {
                        true => self.ban(state, from, kind),
                        false => reserves.push(&**claim),
                    }
                    continue;
                }
                match draft.push(entry) {
                    Ok(()) => entries.push(entry.clone()),
                    Err(rejection) if rejection.is_forgery() => self.ban(state, from, kind),
                    Err(_) => {}
                }
            }
        }
        for claim in draft.state.call_reserves(&self.validator_set, reserves) {
            let entry = Entry::Claim(Box::new(claim.clone()));
            entries.extend(draft.push(&entry).is_ok().then_some(entry));
        }
        (entries, draft.finish())
    }

    /// Puts each sender's longest votes first, which mostly leave its others with nothing to add,
    /// and checks those as one batch.
    fn prepare_votes(&self, state: &State, waiting: &mut [(ValidatorIndex, &Entry)]) {
        waiting.sort_by_key(|&(from, entry)| match entry {
            Entry::Votes(votes) => (from, Reverse(votes.body.verdicts.len())),
            _ => (from, Reverse(0)),
        });
        let counts = |&&(from, entry): &&(_, &Entry)| {
            !self.is_banned(state, from, Kind::Votes as usize)
                && state.vet(&self.validator_set, entry).is_ok()
        };
        let senders = waiting.chunk_by(|a, b| a.0 == b.0);
        let longest = senders.filter_map(|own| own.iter().find(counts));
        Entry::check_ahead(&self.validator_set, longest.map(|&(_, entry)| entry));
    }

    /// Puts parents first and suspects last, and checks the saved certificates as one batch. The
    /// fullest certificates go first: they tend to have the same signers, and so to share a pairing.
    fn prepare_candidates(&self, state: &State, waiting: &mut [(ValidatorIndex, &Entry)]) {
        waiting.sort_by_cached_key(|(_, entry)| {
            let Candidate { header, saved, .. } = candidate(entry)?;
            let chain = state.chain(&header.body.chain)?;
            let ahead = header.body.number.saturating_sub(chain.included.number);
            Some((chain.is_suspect(&header.key), ahead, Reverse(saved.signers.len())))
        });
        let mut batch = BTreeMap::new();
        for &(from, entry) in &*waiting {
            if let Some(candidate) = candidate(entry)
                && batch.len() < MAX_CANDIDATES
                && !self.is_banned(state, from, Kind::Candidate as usize)
                && let Ok(id) = state.vet_candidate(&self.validator_set, candidate)
            {
                batch.entry(&candidate.header.body.chain).or_insert((id, &candidate.saved));
            }
        }
        // If the batch fails, each is checked alone as it goes in.
        let _ =
            SavedCertificate::check_each(&self.validator_set, &Vec::from_iter(batch.into_values()));
    }

    fn waiting(&self, kind: usize) -> impl Iterator<Item = (ValidatorIndex, &Entry)> {
        let rooms = self.rooms[kind].iter();
        rooms.flat_map(|(&from, room)| room.values().map(move |waiting| (from, &*waiting.entry)))
    }

    /// Senders outside the validator set always are.
    fn is_banned(&self, state: &State, from: ValidatorIndex, kind: usize) -> bool {
        let until = self.banned.get(usize::from(from));
        until.is_none_or(|until| until[kind].load(Relaxed) > state.height())
    }

    fn ban(&self, state: &State, from: ValidatorIndex, kind: usize) {
        self.banned[usize::from(from)][kind].store(state.height() + BAN_HEIGHTS, Relaxed);
    }
}
