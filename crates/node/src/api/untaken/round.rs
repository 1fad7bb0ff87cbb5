//! One round for one sender: ask the receivers' mailboxes what they have taken, and read the rest from
//! the sender's bundles.

use super::{
    Api, Duty, ROUNDS,
    file::{self, Kept},
};
use crate::api::{problems, reads::registered};
use lattice_client::{Client, blocking, past::is_absent};
use lattice_consensus::Finalized;
use lattice_http::{
    Code, Problem,
    server::{Caller, Reads},
};
use lattice_mail::{Depot, Finality, Firm, Mailbox, Opened, keepers};
use lattice_protocol::{BlockId, ChainName, ChainTag, Proof, window};
use lattice_relay::Chain;
use parking_lot::Mutex;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// Senders that are worked on at once. Each has its file in memory.
const AT_ONCE: usize = 4;

pub(super) struct Keeper {
    pub folder: PathBuf,
    pub peers: Client,
    pub old: Option<Client>,
    /// Each validator draws its own, so that they do not all rebuild bundles at once.
    pub round_ms: u64,
    turns: Semaphore,
    moment: Mutex<Option<Arc<Moment>>>,
}

/// A final state that all senders' rounds share, so that each receiver's bundle is rebuilt only once.
struct Moment {
    height: Arc<Finalized>,
    /// What each receiver has taken from the senders that this validator keeps.
    taken: Mutex<BTreeMap<ChainName, BTreeMap<ChainName, u64>>>,
}

/// `None` if it has expired.
fn if_there<T>(answer: Result<T, Problem>) -> Result<Option<T>, Problem> {
    match answer {
        Err(no) if is_absent(no.code) => Ok(None),
        answer => answer.map(Some),
    }
}

async fn open(api: &Api, id: BlockId) -> Result<Opened, Problem> {
    let bundle = api.bundle(id, Caller::current()).await?;
    blocking(move || Opened::new(&bundle)).await.map_err(|flaw| Code::Internal.because(flaw))
}

/// A depot during a round.
#[derive(Default)]
pub(super) struct Filling {
    pub depot: Depot,
    pub room: usize,
    /// What was in the file or came from another keeper's.
    pub firm: Firm,
}

impl Filling {
    fn trim(&mut self) {
        self.depot.trim_beside(self.room, &self.firm);
    }

    /// Work that takes some milliseconds for a full depot.
    pub async fn change(&mut self, work: impl FnOnce(&mut Self) + Send + 'static) {
        let mut own = std::mem::take(self);
        *self = blocking(move || {
            work(&mut own);
            own
        })
        .await;
    }
}

impl Keeper {
    pub fn new(api: &Api) -> Option<Self> {
        let longest_ms = 2 * api.depots.life_ms / ROUNDS;
        Some(Self {
            folder: api.depots.folder.clone()?,
            peers: Client::of_past(api.validator.validator_set().clone()),
            old: api.predecessor.client.as_ref().map(Client::apart),
            round_ms: rand::random_range(longest_ms / 2..=longest_ms),
            turns: Semaphore::new(AT_ONCE),
            moment: Mutex::default(),
        })
    }

    pub async fn load(&self, name: &ChainName) -> Result<Option<Kept>, Problem> {
        let _turn = self.turns.acquire().await;
        Kept::read(file::path(&self.folder, name)).await
    }

    pub async fn has_file(&self, name: &ChainName) -> bool {
        let path = file::path(&self.folder, name);
        blocking(move || path.exists()).await
    }

    fn moment(&self, api: &Api, name: &ChainName) -> Result<Arc<Moment>, Problem> {
        let height = api.readiness().map(|()| api.newest.borrow().clone())?;
        let (height, mut last) = (height.ok_or_else(problems::not_synced)?, self.moment.lock());
        last.take_if(|it| {
            let state = &it.height.state;
            height.state.time_ms() >= state.time_ms() + self.round_ms / 2
                || state.chain(name).is_none_or(|chain| chain.mailbox.is_none())
        });
        Ok(last.get_or_insert_with(|| Moment { height, taken: Mutex::default() }.into()).clone())
    }

    /// Gives the relay time up to which the file is whole. If that fails, the file has what was found.
    pub async fn round(&self, api: &Api, name: &ChainName) -> Result<u64, Problem> {
        let _turn = self.turns.acquire().await;
        let (moment, path) = (self.moment(api, name)?, file::path(&self.folder, name));
        let depot = Kept::read(path.clone()).await?.unwrap_or_default().depot;
        let (state, room) = (&moment.height.state, api.depots.room);
        let (peers, moves) = (self.peers.clone(), state.locations().values().cloned().collect());
        blocking(move || peers.note_locations(moves)).await;
        let mut filling = blocking(move || Filling { firm: depot.firm(), depot, room }).await;
        let gathered = self.gather(api, &moment, name, &mut filling).await;
        filling.change(Filling::trim).await;
        let whole_ms = gathered.is_ok().then_some(state.time_ms());
        let kept = Kept { whole_ms, depot: filling.depot }.write(path).await?;
        match &gathered {
            Ok(()) => api.depots.note(name, &kept),
            // The state may be too old, as when a chain has left its idle mailbox behind.
            Err(_) => drop(self.moment.lock().take_if(|it| Arc::ptr_eq(it, &moment))),
        }
        gathered.map(|()| state.time_ms())
    }

    async fn gather(
        &self,
        api: &Api,
        moment: &Moment,
        name: &ChainName,
        filling: &mut Filling,
    ) -> Result<(), Problem> {
        let chain = registered(&moment.height.state, name)?;
        // Without it, or the tip's proof, nothing can be proven, and what is kept stays as it is.
        let Some(mailbox) = self.mailbox(api, chain).await? else { return Ok(()) };
        let (mut counts, mut outcome) = (Vec::new(), Ok(()));
        for to in mailbox.rows.keys().filter(|to| mailbox.sent(to) > 0) {
            match self.taken(api, moment, (name, to)).await {
                Ok(taken) => counts.push((to.clone(), taken)),
                // One receiver must not hold up the others.
                Err(problem) => outcome = Err(problem),
            }
        }
        // That receiver may have taken what is kept for it, and the sender have used the room again.
        if outcome.is_err() {
            filling.room *= 2;
        }
        if counts.is_empty() {
            return outcome;
        }
        let tip = api.final_block(name, chain.finalized.number, Duration::ZERO).await;
        let Some(tip) = if_there(tip)? else { return outcome };
        let finality = finality(api, &moment.height, tip);
        filling
            .change(move |Filling { depot, .. }| {
                for (to, taken) in counts {
                    let source = mailbox.source(&to, finality.clone()).expect("it has that row");
                    depot.follow(&to, source, taken);
                }
            })
            .await;
        if read_back(api, (name, chain.finalized.number), filling).await? {
            api.depots.set(name, Duty::Missing);
            self.copy(api, name, filling).await?;
            let depot = &mut filling.depot;
            depot.unsought().keys().for_each(|to| depot.note_sought(to));
        }
        outcome
    }

    /// That of a chain's final tip, unless it is nowhere.
    async fn mailbox(&self, api: &Api, chain: &Chain) -> Result<Option<Mailbox>, Problem> {
        let Some(root) = chain.mailbox else { return Ok(Some(Mailbox::default())) };
        if let Some(mailbox) = api.idle_mailboxes.kept(root).await {
            return Ok(Some(mailbox));
        }
        match if_there(open(api, chain.finalized.id).await)? {
            Some(opened) => Ok(Some(opened.mailbox)),
            None if api.idle_mailboxes.is_given_up(root) => Ok(None),
            None => Ok(Some(self.peers.hasty().idle_mailbox(root).await?)),
        }
    }

    async fn taken(
        &self,
        api: &Api,
        moment: &Moment,
        (from, to): (&ChainName, &ChainName),
    ) -> Result<u64, Problem> {
        if !moment.taken.lock().contains_key(to) {
            let mailbox = self.mailbox(api, registered(&moment.height.state, to)?).await?;
            let (own, index) = (api.validator.validator_set().clone(), api.validator.index());
            let rows = mailbox.unwrap_or_default().rows.into_iter();
            let kept = rows.filter(move |(from, _)| keepers(&own, from).contains(&index));
            let counts = blocking(|| kept.map(|(from, row)| (from, row.received)).collect()).await;
            moment.taken.lock().insert(to.clone(), counts);
        }
        Ok(moment.taken.lock()[to].get(from).copied().unwrap_or(0))
    }
}

/// A proof of this epoch, unless that has closed. Its successor needs none.
fn finality(api: &Api, height: &Finalized, tip: Proof) -> Finality {
    let (epoch, header) = (api.validator.validator_set().epoch(), tip.header.clone());
    let own = Finality::of_block(tip);
    if own.is_fit(&(epoch..=epoch)) || height.state.moved_to().is_some() {
        return own;
    }
    let proof = api.chain_proofs.of(height, &header.chain, None);
    proof.map_or(own, |proof| Finality::of_tip(epoch, header, proof))
}

/// Adds the unsought messages of the blocks up to `last`. Returns whether some of those have expired.
async fn read_back(
    api: &Api,
    (name, last): (&ChainName, u64),
    filling: &mut Filling,
) -> Result<bool, Problem> {
    let (unsought, room) = (filling.depot.unsought(), filling.room);
    let mut tags = BTreeMap::from_iter(unsought.keys().map(|to| (to.clone(), to.tag())));
    let (mut has_a_gap, mut gone_in_a_row, mut bytes, mut outcome) = (false, 0, 0, Ok(()));
    for number in (1..=last).rev() {
        // Only blocks that were on their way together can expire out of order.
        if tags.is_empty() || gone_in_a_row > window(1) {
            break;
        }
        let letters = match if_there(letters(api, (name, number), &tags).await) {
            Ok(Some(letters)) => letters,
            failed => {
                (has_a_gap, gone_in_a_row) = (true, gone_in_a_row + 1);
                outcome = outcome.and(failed.map(drop));
                continue;
            }
        };
        gone_in_a_row = 0;
        for (to, letter) in &letters {
            bytes += letter.messages.iter().map(|it| it.len() + 64).sum::<usize>();
            if letter.numbers().start <= unsought[to] {
                tags.remove(to);
                if !has_a_gap {
                    filling.depot.note_sought(to);
                }
            }
        }
        let is_full = bytes > room;
        bytes = if is_full { 0 } else { bytes };
        if !letters.is_empty() {
            filling
                .change(move |filling| {
                    letters.iter().for_each(|(to, letter)| filling.depot.add(to, letter));
                    is_full.then(|| filling.trim());
                })
                .await;
        }
    }
    outcome.map(|()| !filling.depot.unsought().is_empty())
}

/// What a final block has sent to these receivers. Its header says whether its bundle is needed.
async fn letters(
    api: &Api,
    (name, number): (&ChainName, u64),
    receivers: &BTreeMap<ChainName, ChainTag>,
) -> Result<Vec<(ChainName, lattice_mail::Letter)>, Problem> {
    let proof = api.final_block(name, number, Duration::ZERO).await?;
    let tags = proof.header.mail.as_ref().map_or(&[][..], |mail| &mail.to);
    if !receivers.values().any(|tag| tags.contains(tag)) {
        return Ok(Vec::new());
    }
    let (opened, finality) = (open(api, proof.ruling.block).await?, Finality::of_block(proof));
    let wanted = opened.envelope.receivers().filter(|to| receivers.contains_key(to));
    Ok(wanted.filter_map(|to| Some((to.clone(), opened.letter(to, finality.clone())?))).collect())
}
