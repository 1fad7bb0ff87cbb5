//! R22: a gateway outlives a restore of all validators, and has the proof that stops them.
//!
//! It keeps the newest that it has proven on disk. After each break in their answers it shows them its seal,
//! and passes no denial on until some have confirmed that they have it.

use crate::{Gateway, sealed};
use lattice_client::{Client, Memory, blocking};
use lattice_http::{Code, Problem};
use lattice_protocol::{ChainName, Digest, FinalityCertificate, Tip};
use std::{collections::BTreeMap, convert::Infallible, path::Path, time::Duration};
use tokio::{
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

const FILE: &str = "proven";
/// A revival takes its chain's tip from this.
const PROOF_FILE: &str = "final-proof";
const QUICK_PROOF_FILE: &str = "quick-proof";
/// Between two writes that no reader waits for.
const WRITE_PAUSE: Duration = Duration::from_secs(1);
/// Restored validators can make a block final within a second of their start.
const SHOW_PAUSE: Duration = Duration::from_millis(100);
/// How long a reader waits for the disk, or for validators to confirm the seal.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Guard {
    /// The seal from before a break, until validators have confirmed it.
    unconfirmed: watch::Sender<Option<FinalityCertificate>>,
    /// The tips that are on disk.
    written: Mutex<BTreeMap<ChainName, Tip>>,
}

fn final_tips(Memory { tips, quick, .. }: &Memory) -> BTreeMap<ChainName, Tip> {
    tips.iter().chain(quick).map(|(chain, tip)| (chain.clone(), *tip)).collect()
}

impl Guard {
    /// Gives `client` what an earlier run had proven. `own` is its chain's newest final block on disk.
    pub async fn recall(
        client: &Client,
        folder: &Path,
        chain: &ChainName,
        own: Option<Tip>,
    ) -> Self {
        let json = sealed::wait_for(&folder.join(FILE)).await;
        let kept: Option<(Digest, Memory)> =
            blocking(move || serde_json::from_slice(&json?).ok()).await;
        let kept = kept.filter(|(genesis, _)| *genesis == client.validator_set().hash());
        let Memory { tips, quick, seal, .. } = kept.map(|it| it.1).unwrap_or_default();
        client.memory().send_modify(|memory| {
            let all = tips.iter().chain(own.iter().map(|tip| (chain, tip)));
            all.for_each(|(chain, tip)| _ = memory.note_tip(chain, *tip));
            quick.iter().for_each(|(chain, tip)| _ = memory.note_quick(chain, *tip));
            seal.iter().for_each(|seal| memory.note_seal(seal));
        });
        Self { unconfirmed: watch::Sender::new(seal), written: Mutex::new(tips) }
    }
}

impl Gateway {
    /// The validators may have been stopped since their last answer.
    pub(super) fn note_break(&self) {
        let seal = self.client.memory().borrow().seal.clone();
        self.guard
            .unconfirmed
            .send_if_modified(|kept| kept.is_none().then(|| *kept = seal).is_some());
    }

    pub(super) async fn guard_against_rollback(&self) -> Infallible {
        tokio::join!(self.show_seals(), self.keep_writing(), self.log_contradiction()).0
    }

    async fn show_seals(&self) -> Infallible {
        let mut unconfirmed = self.guard.unconfirmed.subscribe();
        loop {
            let seal = unconfirmed.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            let Some(seal) = seal else { continue };
            if self.questions.client.confirm_seal(&seal).await {
                self.guard.unconfirmed.send_replace(None);
            }
            sleep(SHOW_PAUSE).await;
        }
    }

    async fn log_contradiction(&self) {
        _ = self.client.memory().subscribe().wait_for(|it| it.contradiction.is_some()).await;
        self.note_break();
        if let Err(why) = self.client.unless_contradicted() {
            tracing::error!("ALARM: {why}. See \"A halted network\" in docs/operating.md");
        }
    }

    async fn keep_writing(&self) {
        let (mut proven, mut quick) = (0, 0);
        loop {
            self.write_down(|written, memory| *written != final_tips(memory)).await;
            quick = self.write_quick_proof(quick).await.unwrap_or(quick);
            proven = self.write_proof(proven).await.unwrap_or(proven);
            sleep(WRITE_PAUSE).await;
        }
    }

    /// Writes the newest block's proof if it is above number `after`, and gives its number.
    async fn write_proof(&self, after: u64) -> Option<u64> {
        let number = Some(self.final_number()).filter(|it| *it > after)?;
        let json =
            serde_json::to_vec(self.state.borrow().final_proof(&self.chain, number)?).ok()?;
        let path = self.home.join(PROOF_FILE);
        self.on_disk(move |disk| disk.write(&path, &json)).await.ok().map(|()| number)
    }

    /// The same for a block whose ruling has not come.
    async fn write_quick_proof(&self, after: u64) -> Option<u64> {
        let newest = self.state.borrow().core.quick_proofs().next().map(|it| it.1.clone());
        let proof = newest.filter(|it| it.header.number > after)?;
        let (path, json) = (self.home.join(QUICK_PROOF_FILE), serde_json::to_vec(&proof).ok()?);
        self.on_disk(move |disk| disk.write(&path, &json)).await.ok().map(|()| proof.header.number)
    }

    /// A failing disk shows elsewhere, and must not stop reads.
    async fn write_down(&self, is_due: impl Fn(&BTreeMap<ChainName, Tip>, &Memory) -> bool) {
        let mut written = self.guard.written.lock().await;
        let memory = Some(self.client.memory().borrow()).filter(|it| is_due(&written, it));
        let Some(memory) = memory.map(|it| it.clone()) else { return };
        let json = serde_json::to_vec(&(self.client.validator_set().hash(), &memory));
        let (path, json) = (self.home.join(FILE), json.expect("it is plain data"));
        if self.on_disk(move |disk| disk.write(&path, &json)).await.is_ok() {
            *written = final_tips(&memory);
        }
    }

    /// Comes before a reader is given this final tip, so that no later run gives an older one.
    pub(super) async fn make_lasting(&self, chain: &ChainName, tip: Tip) {
        let is_due = |written: &BTreeMap<_, Tip>, _: &Memory| {
            written.get(chain).map_or(0, |it| it.number) < tip.number
        };
        _ = timeout(PATIENCE, self.write_down(is_due)).await;
    }

    /// Fails unless the validators still have all that this gateway has seen final.
    pub(super) async fn unless_rolled_back(&self) -> Result<(), Problem> {
        let mut unconfirmed = self.guard.unconfirmed.subscribe();
        let is_confirmed = timeout(PATIENCE, unconfirmed.wait_for(Option::is_none)).await.is_ok();
        self.client.unless_contradicted()?;
        let why = "too few validators have confirmed that they still have what was final";
        is_confirmed.then_some(()).ok_or_else(|| Code::Unavailable.because(why))
    }

    /// `answer`, unless it is a denial by validators who may have forgotten the block.
    pub(super) async fn vetted<T>(&self, answer: Result<T, Problem>) -> Result<T, Problem> {
        if answer.as_ref().is_err_and(|no| !no.code.is_passing()) {
            self.unless_rolled_back().await?;
        }
        answer
    }
}
