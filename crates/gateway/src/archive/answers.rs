//! Answers from the archive. What it lacks is left to the validators, and one function decides whether a
//! client gets their denial.

use super::{Archive, Kept, pulse::HANG_TIME, reads::Sought};
use crate::{Gateway, folder::DiskError};
use bytes::Bytes;
use lattice_client::blocking;
use lattice_http::{Code, Problem, server::Subject};
use lattice_protocol::{BlockId, ChainName, Header, Proof, RulingKind, ValidatorSet};
use std::time::Duration;
use tokio::{task::JoinSet, time::timeout};

/// What the archive has, if there is one. It is `None` only if no archive is going to have it.
pub(super) type Found<T> = Result<Option<T>, Problem>;

/// The code with which a read says that the archive may yet find what it lacks now.
const UNDECIDED: Code = Code::NotSynced;
/// In so long, an archive that keeps up has the blocks that are final now.
const FILLING_TIME: Duration = Duration::from_secs(2);

fn unusable(error: DiskError) -> Problem {
    tracing::error!(%error, "the gateway's archive fails");
    Code::Unavailable.because("the gateway cannot use its archive")
}

fn unimported() -> Problem {
    UNDECIDED.because("the archive has not read all of its `import` yet; the log says if it cannot")
}

/// Whether validators may say so only because they have forgotten.
fn is_forgetting(problem: &Problem) -> bool {
    matches!(problem.code, Code::Expired | Code::NoRecord | Code::Stale | Code::WrongRules)
}

/// For a caller that looks again when the archive is filled.
pub(crate) async fn or_network<T>(
    found: Found<T>,
    network: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    match found {
        Ok(Some(kept)) => Ok(kept),
        // An archive that gives no answer may have what the validators deny.
        Err(unreadable) if unreadable.code != UNDECIDED => {
            network.await.map_err(|no| if is_forgetting(&no) { unreadable } else { no })
        }
        _ => network.await,
    }
}

impl Archive {
    pub fn hang(&self) -> Option<Problem> {
        self.pulse.hangs().then(|| Code::Unavailable.because("the archive's disk does not answer"))
    }
}

impl Gateway {
    /// For a client: what is `kept`, or else what the `network` says.
    pub(crate) async fn kept_or_told<T, F: Future<Output = Found<T>>>(
        &self,
        subject: Subject<'_>,
        kept: impl Fn() -> F,
        network: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        if let Ok(Some(found)) = kept().await {
            return Ok(found);
        }
        self.unless_kept(subject, network.await, kept()).await
    }

    /// Decides between here, not yet known and gone for good. The archive is read after all else, since
    /// files may have come while the validators were asked.
    pub(crate) async fn unless_kept<T>(
        &self,
        subject: Subject<'_>,
        told: Result<T, Problem>,
        kept: impl Future<Output = Found<T>>,
    ) -> Result<T, Problem> {
        let (archive, denial) = match (&self.archive, told) {
            (Some(archive), Err(no)) if is_forgetting(&no) => (archive, no),
            (_, told) => return told,
        };
        // A hash tells no number, so any block that the source may yet give may have this id or these rules.
        let may_be_copied = matches!(subject, Subject::Block(_) | Subject::Terms)
            && self.source().is_some()
            && !(self.is_moving()
                && archive.ledger.decides(self.final_number(), FILLING_TIME).await);
        let awaits_a_backup = self.office.awaits_a_backup();
        match kept.await? {
            Some(found) => Ok(found),
            None if may_be_copied => Err(self.unfilled()),
            None if awaits_a_backup => Err(Code::Unavailable.because(
                "it may be in the backup's unread files; restart the gateway to try them again, or \
                 remove `import` first to give them up",
            )),
            None => Err(denial),
        }
    }

    fn unfilled(&self) -> Problem {
        UNDECIDED.because(match self.source() {
            Some(_) => "the archive is still being filled; the log says if its source fails",
            None => "the archive is still being filled",
        })
    }

    pub(super) async fn in_archive<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Archive, &ValidatorSet) -> Result<Option<T>, DiskError> + Send + 'static,
    ) -> Found<T> {
        let Some(archive) = self.archive.clone() else { return Ok(None) };
        let network = self.client.validator_set().clone();
        blocking(move || work(&archive, &network)).await.map_err(unusable)
    }

    /// Verifying takes a core, so readers take turns. One who hangs up keeps its turn until the work ends.
    pub(super) async fn read_archive<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Archive, &ValidatorSet) -> Result<Sought<T>, DiskError> + Send + 'static,
    ) -> Found<T> {
        let Some(archive) = self.archive.clone() else { return Ok(None) };
        if archive.readers.available_permits() == 0 {
            archive.hang().map_or(Ok(()), Err)?;
        }
        let network = self.client.validator_set().clone();
        // A caller may stop polling, so each turn is taken by a task.
        let mut reading = JoinSet::from_iter([async move {
            let turn = archive.readers.clone().acquire_owned().await;
            let is_imported = *archive.is_imported.borrow();
            let read = move || match (work(&archive, &network)?, turn).0 {
                found @ Sought::Decided(Some(_)) => Ok(found),
                // An empty mount point shows nothing of what the archive has.
                lacking => archive.is_in_place().map(|()| lacking),
            };
            Ok::<_, DiskError>((blocking(read).await?, is_imported))
        }]);
        let late = |_| Code::Unavailable.because("the archive has not answered in time");
        let ended = timeout(HANG_TIME, reading.join_next()).await.map_err(late)?;
        let read =
            ended.expect("it has one task").map_err(|error| Code::Internal.because(error))?;
        match read.map_err(unusable)? {
            (Sought::Decided(Some(found)), _) => Ok(Some(found)),
            (_, false) => Err(unimported()),
            (Sought::Undecided, _) => Err(self.unfilled()),
            (Sought::Decided(None), _) => Ok(None),
        }
    }

    /// A block that the gateway carries, or whose ruling it remembers, waits for no turn.
    async fn kept_by_id(&self, id: BlockId) -> Found<Kept> {
        let remembered = self.state.borrow().proof(id).cloned();
        if let Some(proof) = remembered {
            let is_kept = self.archive.is_some()
                && (&proof.header.chain, proof.ruling.kind) == (&self.chain, RulingKind::Final);
            return Ok(is_kept.then(|| Kept { header: proof.header.clone(), proof: Some(proof) }));
        } else if self.state.borrow().goes_on(id) {
            return Ok(None);
        }
        self.read_archive(move |archive, network| archive.seek_id(network, id)).await
    }

    async fn kept_by_number(&self, name: &ChainName, number: u64) -> Found<Kept> {
        let is_ahead = |it: &crate::State| it.terms().is_ok() && number > it.core.final_number();
        if *name != self.chain || self.archive.is_none() {
            return Ok(None);
        } else if is_ahead(&self.state.borrow()) {
            return Err(self.unfilled());
        }
        self.read_archive(move |archive, network| archive.seek(network, number)).await
    }

    pub(crate) async fn kept_header_of(&self, id: BlockId) -> Found<Header> {
        Ok(self.kept_by_id(id).await?.map(|kept| kept.header))
    }

    pub(crate) async fn kept_header_at(&self, name: &ChainName, number: u64) -> Found<Header> {
        Ok(self.kept_by_number(name, number).await?.map(|kept| kept.header))
    }

    pub(crate) async fn kept_proof(&self, id: BlockId) -> Found<Proof> {
        self.proof_of(self.kept_by_id(id)).await
    }

    pub(crate) async fn kept_proof_at(&self, name: &ChainName, number: u64) -> Found<Proof> {
        self.proof_of(self.kept_by_number(name, number)).await
    }

    /// An import may bring the proof of a block that only its child has proven so far.
    async fn proof_of(&self, kept: impl Future<Output = Found<Kept>>) -> Found<Proof> {
        let is_imported = self.archive.as_ref().is_none_or(|it| *it.is_imported.borrow());
        match kept.await? {
            Some(Kept { proof: None, .. }) if !is_imported => Err(unimported()),
            kept => Ok(kept.and_then(|it| it.proof)),
        }
    }

    pub(crate) async fn kept_bundle(&self, id: BlockId) -> Found<Bytes> {
        self.read_archive(move |it, network| it.bundle(network, id).map(Sought::Decided)).await
    }
}
