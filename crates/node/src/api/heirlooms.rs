//! What an epoch keeps for good of those before it: the proofs of idle chains' tips, and the evidence
//! against validators that were disabled.
//!
//! Neither is in the state that is handed over. So each validator fetches them from the old epoch, or
//! from its peers if that fails. All of it proves itself.

mod file;

use super::Api;
use file::{FILE, Kept, Parts};
use lattice_client::{Client, blocking, past::is_absent};
use lattice_http::{Code, Problem};
use lattice_protocol::{ChainName, Digest, Proof, Tip, ValidatorIndex, ValidatorSet};
use lattice_relay::{ProvenOffence, State};
use lattice_validator::{Handle, Missing};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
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

const PAUSE: Duration = Duration::from_secs(1);
/// Peers that lack something may yet get it, so their denial stands only for this long.
const DENIAL_LIFE: Duration = Duration::from_secs(30);
/// Tips are fetched after this share of the retention. By then most chains have a newer one.
const IDLE_SHARE: u64 = 48;

#[derive(Default)]
pub struct Heirlooms {
    kept: Mutex<Kept>,
    /// `kept` has all that the old epoch has to give.
    are_gathered: AtomicBool,
    /// `None` until the file has been read. It may have anything until then.
    on_disk: Mutex<Option<Parts>>,
    /// What a quorum of this epoch lack too, and the old one denies or is past its time for.
    lost: Mutex<Lost>,
}

#[derive(Default)]
struct Lost {
    tips: BTreeSet<ChainName>,
    offences: bool,
}

impl Heirlooms {
    /// Whether all that the old epoch has to give is on this validator's disk.
    pub fn are_safe(&self) -> bool {
        self.are_gathered.load(Ordering::Relaxed) && self.are_written()
    }

    fn are_written(&self) -> bool {
        let kept = Parts::of(&self.kept.lock());
        *self.on_disk.lock() == Some(kept)
    }

    pub fn are_unread(&self) -> bool {
        self.on_disk.lock().is_none()
    }

    pub fn is_lost(&self, name: &ChainName) -> bool {
        !self.are_unread() && self.lost.lock().tips.contains(name)
    }

    /// How many parts this disk lacks, and another may have.
    pub fn missing(&self, own: &ValidatorSet, state: &State) -> u64 {
        let here = self.on_disk.lock().clone().unwrap_or_default();
        let lost = self.lost.lock();
        let lacks = |(name, tip): &(_, &Tip)| {
            here.tips.get(*name) != Some(&tip.number) && !lost.tips.contains(*name)
        };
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
            let is_sure = is_for_a_copy && !self.are_unread();
            let code = if is_sure { Code::NoRecord } else { Code::Unavailable };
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
        let json = file::read(data.join(FILE)).await.unwrap_or_default();
        let mut kept = Kept::parse(json, own.clone()).await;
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
    let own = own.clone();
    let all = blocking(move || Some(all).filter(|all| file::are_proven(all, &own))).await;
    all.filter(|all| names(all) == agreed)
}

/// Adds what it can to the heirlooms. Once they have the evidence, gives the chains whose tips they lack.
/// Those of which `source` has no proof either join the `denied`.
async fn gather(
    api: &Api,
    source: &Client,
    denied: &mut BTreeSet<ChainName>,
) -> Option<BTreeSet<ChainName>> {
    let (own, state) = (api.validator.validator_set(), api.validator.state());
    let kept = &api.predecessor.heirlooms.kept;
    state.settled_age_ms()?;
    if kept.lock().offences.is_none()
        && let Some(all) = fetch_offences(source, own).await
    {
        kept.lock().offences = Some(all);
    }
    let idle = BTreeMap::from_iter(idle_tips(&state).map(|(name, it)| (name.clone(), it.number)));
    kept.lock().tips.retain(|name, _| idle.contains_key(name));
    for (name, &number) in idle.iter().filter(|_| are_tips_due(own, &state)) {
        if kept.lock().has(name, number) {
            continue;
        }
        let asking = if denied.contains(name) { source.hasty() } else { source.polling() };
        let proof = match source.validator_set().hash() == own.hash() {
            true => asking.copy_of_tip(name, number).await,
            false => asking.final_block(name, number).await,
        };
        let proof = match (proof, api.predecessor.forebear()) {
            (Err(_), Some(forebear)) => forebear.polling().final_block(name, number).await,
            (proof, _) => proof,
        };
        match proof {
            Ok(proof) => drop(kept.lock().tips.insert(name.clone(), own.linked(proof))),
            Err(no) => denied.extend(no.code().is_some_and(is_absent).then(|| name.clone())),
        }
    }
    let kept = kept.lock();
    let lacking = idle.into_iter().filter(|(name, number)| !kept.has(name, *number)).map(|it| it.0);
    kept.offences.is_some().then(|| lacking.collect())
}

/// `data` is the validator's data directory, unless that is only simulated.
pub async fn run(api: Weak<Api>, old: Client, peers: Client, data: Option<PathBuf>) {
    let mut file = file::Keeper::new(data, peers.validator_set().clone());
    let Some(first) = api.upgrade() else { return };
    file.tend(&first.predecessor.heirlooms).await;
    drop(first);
    tokio::spawn(gather_all(api.clone(), old, peers));
    loop {
        sleep(PAUSE).await;
        let Some(api) = api.upgrade() else { return };
        file.tend(&api.predecessor.heirlooms).await;
    }
}

async fn gather_all(api: Weak<Api>, old: Client, peers: Client) {
    let (mut nowhere, mut not_with_peers) = (BTreeSet::new(), BTreeSet::new());
    let (mut asked, mut pause) = (Instant::now(), PAUSE);
    while let Some(api) = api.upgrade() {
        let (heirlooms, has_retired) = (&api.predecessor.heirlooms, api.predecessor.has_retired());
        let asks_all = asked.elapsed() >= DENIAL_LIFE;
        if asks_all {
            (asked, not_with_peers) = (Instant::now(), BTreeSet::new());
        }
        // The old epoch stays until a quorum has it all, so it is asked also when it is overdue.
        let (mut first, mut second) = ((&old, &mut nowhere), (&peers, &mut not_with_peers));
        if has_retired {
            std::mem::swap(&mut first, &mut second);
        }
        let mut lacking = gather(&api, first.0, first.1).await;
        if lacking.as_ref().is_none_or(|it| !it.is_empty()) {
            lacking = gather(&api, second.0, second.1).await;
        }
        // While the old epoch is owed, its silence says nothing.
        let lost = not_with_peers.iter().filter(|name| has_retired || nowhere.contains(*name));
        heirlooms.lost.lock().tips = lost.cloned().collect();
        if asks_all && has_retired && heirlooms.kept.lock().offences.is_none() {
            let is_lost = is_evidence_lost(&peers).await;
            heirlooms.lost.lock().offences = is_lost;
        }
        if let Some(lacking) = lacking {
            heirlooms.are_gathered.store(lacking.is_subset(&nowhere), Ordering::Relaxed);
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
        if has_retired {
            pause = (pause * 2).min(if missing > 0 { DENIAL_LIFE } else { 3600 * PAUSE });
        }
        drop(api);
        sleep(pause).await;
    }
}
