//! What an epoch keeps for good of those before it: the proofs of idle chains' tips, and the evidence
//! against validators that were disabled.
//!
//! Neither is in the state that is handed over. So each validator fetches them from the old epoch, or
//! from its peers if that fails. All of it proves itself.

use super::Api;
use lattice_client::{Client, blocking, past::is_absent};
use lattice_files as files;
use lattice_http::{Code, Problem};
use lattice_protocol::{ChainName, Digest, Proof, Tip, ValidatorIndex, ValidatorSet};
use lattice_relay::{ProvenOffence, State};
use lattice_validator::{Handle, Missing};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

const FILE: &str = "inherited.json";
const PAUSE: Duration = Duration::from_secs(1);
/// Peers that lack something may yet get it, so their denial stands only for this long.
const DENIAL_LIFE: Duration = Duration::from_secs(30);
/// Tips are fetched after this share of the retention. By then most chains have a newer one.
const IDLE_SHARE: u64 = 48;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Kept {
    tips: BTreeMap<ChainName, Proof>,
    /// `None` until the whole list is here.
    offences: Option<Vec<ProvenOffence>>,
}

impl Kept {
    /// Nothing, if the file is missing or damaged.
    async fn read(path: Option<PathBuf>, own: Arc<ValidatorSet>) -> Self {
        let read = move || {
            let kept: Self = serde_json::from_slice(&std::fs::read(path?).ok()?).ok()?;
            kept.holds(&own).then_some(kept)
        };
        blocking(read).await.unwrap_or_default()
    }

    fn holds(&self, validator_set: &ValidatorSet) -> bool {
        let mut offences = self.offences.iter().flatten();
        self.tips.values().all(|proof| proof.verify(validator_set).is_ok())
            && offences.all(|it| it.offence.verify(validator_set, &it.proof).is_ok())
    }
}

#[derive(Default)]
struct Parts {
    tips: BTreeSet<ChainName>,
    offences: bool,
}

impl Parts {
    fn of(kept: &Kept) -> Self {
        Self { tips: kept.tips.keys().cloned().collect(), offences: kept.offences.is_some() }
    }
}

#[derive(Default)]
pub struct Heirlooms {
    kept: Mutex<Kept>,
    are_safe: AtomicBool,
    on_disk: Mutex<Parts>,
    /// What a quorum of this epoch lack too.
    lost: Mutex<Parts>,
}

impl Heirlooms {
    /// Whether all that the old epoch has to give is on this validator's disk.
    pub fn are_safe(&self) -> bool {
        self.are_safe.load(Ordering::Relaxed)
    }

    pub fn is_lost(&self, name: &ChainName) -> bool {
        self.lost.lock().tips.contains(name)
    }

    /// How many parts this disk lacks, and another of this epoch may have.
    pub fn missing(&self, own: &ValidatorSet, state: &State) -> u64 {
        let (here, lost) = (self.on_disk.lock(), self.lost.lock());
        let lacks = |(name, _): &(_, _)| !here.tips.contains(*name) && !lost.tips.contains(*name);
        let tips =
            if are_tips_due(own, state) { idle_tips(state).filter(lacks).count() } else { 0 };
        let has_an_estate = own.seats().is_some() && state.settled_age_ms().is_some();
        tips as u64 + u64::from(has_an_estate && !here.offences && !lost.offences)
    }

    pub fn tip_proof(&self, is_it: impl Fn(&Proof) -> bool) -> Option<Proof> {
        self.kept.lock().tips.values().find(|proof| is_it(proof)).cloned()
    }

    /// All the evidence from earlier epochs. Its indices are those of each proof's epoch.
    pub fn offences(
        &self,
        validator_set: &ValidatorSet,
        is_for_a_copy: bool,
    ) -> Result<Vec<ProvenOffence>, Problem> {
        if validator_set.seats().is_some() {
            let code = if is_for_a_copy { Code::NoRecord } else { Code::Unavailable };
            let lacking = || code.because("the last epoch's evidence is not here yet");
            return self.kept.lock().offences.clone().ok_or_else(lacking);
        }
        let carried = validator_set.opening().into_iter().flat_map(|opening| &opening.disabled);
        let carried: Result<_, _> = carried.map(|it| serde_json::from_str(&it.evidence)).collect();
        carried.map_err(|error| Code::Internal.because(error))
    }

    /// What the next epoch keeps of this one and those before, as its file would have it.
    pub async fn bequest(validator: &Handle, data: &Path) -> Option<Vec<u8>> {
        let (own, state) = (validator.validator_set(), validator.state());
        let mut kept = Kept::read(Some(data.join(FILE)), own.clone()).await;
        let carried = || Self::default().offences(own, false).unwrap_or_default();
        let offences = own_offences(validator, &state).await.ok()?;
        kept.offences.get_or_insert_with(carried).extend(offences);
        for (name, number) in
            Vec::from_iter(state.chains().map(|it| (&it.name, it.finalized.number)))
        {
            let proof = match validator.final_block(name, number).await {
                Ok(known) => known.proof.map(|proof| own.linked(proof)),
                Err(Missing::Expired | Missing::Unknown) => {
                    own.opening().and_then(|it| it.chain(name)?.proof.clone())
                }
                Err(_) => return None,
            };
            kept.tips.extend(proof.map(|proof| (name.clone(), proof)));
        }
        serde_json::to_vec(&kept).ok()
    }
}

/// The evidence against those whom this epoch has disabled.
pub async fn own_offences(
    validator: &Handle,
    state: &State,
) -> Result<Vec<ProvenOffence>, Missing> {
    let mut all: Vec<ProvenOffence> = Vec::new();
    for offence in state.offences().cloned().collect::<Vec<_>>() {
        let proof = match all.last().filter(|last| last.offence.serial == offence.serial) {
            Some(same) => same.proof.clone(),
            None => validator.evidence(offence.serial).await?,
        };
        all.push(ProvenOffence { offence, proof: validator.validator_set().linked(proof) });
    }
    Ok(all)
}

/// The chains that have had no block since they arrived.
pub fn idle_tips(state: &State) -> impl Iterator<Item = (&ChainName, &Tip)> {
    state.arrived_tips().into_iter().flatten().filter(|(name, tip)| {
        tip.number > 0 && state.chain(name).is_some_and(|chain| chain.finalized == **tip)
    })
}

fn are_tips_due(own: &ValidatorSet, state: &State) -> bool {
    let awaited = own.opening().and_then(|it| it.awaited.as_ref());
    awaited.is_some_and(|it| state.settled_age_ms() >= Some(it.retention_ms / IDLE_SHARE))
}

async fn is_evidence_lost(peers: &Client) -> bool {
    let ask = async |at| match peers.get::<IgnoredAny>(at, "/v1/offences?copy=true").await {
        Err(no) if no.code() == Some(Code::NoRecord) => Ok(()),
        _ => Err(Code::Unavailable.because("it may have the evidence").into()),
    };
    peers.agreed(peers.validator_set().thresholds().quorum(), ask).await.is_ok()
}

/// A liar can leave evidence out, so a third and one must name the same offenders.
async fn fetch_offences(source: &Client, own: &Arc<ValidatorSet>) -> Option<Vec<ProvenOffence>> {
    let list = async |at| {
        let mut all: Vec<ProvenOffence> = source.get(at, "/v1/offences").await?;
        all.retain(|it| it.proof.genesis != own.hash());
        Ok(all)
    };
    let names = |all: &[ProvenOffence]| -> Vec<(Digest, ValidatorIndex)> {
        all.iter().map(|it| (it.proof.genesis, it.offence.validator)).collect()
    };
    let agreed = source.agreed(source.certain(), async |at| list(at).await.map(|all| names(&all)));
    let agreed = agreed.await.ok()?;
    let anyone = rand::random_range(source.validator_set().thresholds().indices());
    let mut all = if agreed.is_empty() { Vec::new() } else { list(anyone).await.ok()? };
    all.iter_mut().for_each(|it| it.proof = own.linked(it.proof.clone()));
    let (kept, own) = (Kept { offences: Some(all), ..Kept::default() }, own.clone());
    let kept = blocking(move || Some(kept).filter(|kept| kept.holds(&own))).await?;
    kept.offences.filter(|all| names(all) == agreed)
}

/// Adds what it can to `kept`. Once that has the evidence, gives the chains whose tips it lacks.
/// Those of which `source` has no proof either join the `denied`.
async fn gather(
    api: &Api,
    source: &Client,
    kept: &mut Kept,
    denied: &mut BTreeSet<ChainName>,
) -> Option<BTreeSet<ChainName>> {
    let (own, state) = (api.validator.validator_set(), api.validator.state());
    state.settled_age_ms()?;
    if kept.offences.is_none() {
        kept.offences = fetch_offences(source, own).await;
    }
    let idle = BTreeMap::from_iter(idle_tips(&state).map(|(name, it)| (name.clone(), it.number)));
    kept.tips.retain(|name, _| idle.contains_key(name));
    for (name, &number) in idle.iter().filter(|_| are_tips_due(own, &state)) {
        if kept.tips.contains_key(name) {
            continue;
        }
        let asking = if denied.contains(name) { source.hasty() } else { source.polling() };
        let proof = match source.validator_set().hash() == own.hash() {
            true => asking.copy_of_tip(name, number).await,
            false => asking.final_block(name, number).await,
        };
        match proof {
            Ok(proof) => drop(kept.tips.insert(name.clone(), own.linked(proof))),
            Err(no) => denied.extend(no.code().is_some_and(is_absent).then(|| name.clone())),
        }
    }
    let lacking = idle.into_keys().filter(|name| !kept.tips.contains_key(name));
    kept.offences.is_some().then(|| lacking.collect())
}

/// Ends once all is on disk. A damaged file is fetched again.
pub async fn run(api: Weak<Api>, old: Client, peers: Client, data: Option<PathBuf>) {
    let (path, own) = (data.map(|data| data.join(FILE)), peers.validator_set().clone());
    let (mut kept, mut pause) = (Kept::read(path.clone(), own).await, PAUSE);
    let mut written = serde_json::to_vec(&kept).ok();
    let (mut nowhere, mut not_with_peers) = (BTreeSet::new(), BTreeSet::new());
    let mut asked = Instant::now();
    while let Some(api) = api.upgrade() {
        *api.predecessor.heirlooms.kept.lock() = kept.clone();
        let asks_all = asked.elapsed() >= DENIAL_LIFE;
        if asks_all {
            (asked, not_with_peers) = (Instant::now(), BTreeSet::new());
        }
        // The old epoch stays until a quorum has it all, so it is asked also when it is overdue.
        let (mut first, mut second) = ((&old, &mut nowhere), (&peers, &mut not_with_peers));
        if api.predecessor.has_retired() {
            std::mem::swap(&mut first, &mut second);
        }
        let mut lacking = gather(&api, first.0, &mut kept, first.1).await;
        if lacking.as_ref().is_none_or(|it| !it.is_empty()) {
            lacking = gather(&api, second.0, &mut kept, second.1).await;
        }
        *api.predecessor.heirlooms.kept.lock() = kept.clone();
        let heirlooms = &api.predecessor.heirlooms;
        heirlooms.lost.lock().tips.clone_from(&not_with_peers);
        if asks_all && kept.offences.is_none() {
            let is_lost = is_evidence_lost(&peers).await;
            heirlooms.lost.lock().offences = is_lost;
        }
        let json = serde_json::to_vec(&kept).ok();
        if let Some((path, new)) = path.clone().zip(json.clone()).filter(|_| json != written) {
            match blocking(move || files::replace(&path, &new, files::PUBLIC)).await {
                Ok(()) => written.clone_from(&json),
                Err(error) => tracing::warn!(%error, "cannot write {FILE}"),
            }
        }
        let is_written = path.is_none() || json == written;
        if is_written {
            *heirlooms.on_disk.lock() = Parts::of(&kept);
        }
        if let Some(lacking) = lacking.filter(|_| is_written) {
            heirlooms.are_safe.store(lacking.is_subset(&nowhere), Ordering::Relaxed);
            if lacking.is_empty() {
                return;
            }
        }
        let missing = heirlooms.missing(peers.validator_set(), &api.validator.state());
        if missing > 0 && asks_all {
            tracing::warn!(
                missing,
                "no validator's API gives the earlier epochs' proofs or evidence"
            );
        }
        // A proof that had expired before a carry-over is nowhere.
        if api.predecessor.has_retired() {
            pause = (pause * 2).min(if missing > 0 { DENIAL_LIFE } else { 3600 * PAUSE });
        }
        drop(api);
        sleep(pause).await;
    }
}
