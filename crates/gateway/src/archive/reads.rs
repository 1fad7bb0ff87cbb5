//! Answers from the archive. What it lacks is left to the validators. A client gets their 410 only once
//! the archive has given the block up too.

use super::{ALONE, Archive, IMPLIED, Kept, WHOLE};
use crate::{
    Gateway,
    folder::{DiskError, at},
};
use bytes::Bytes;
use lattice_client::{blocking, describes};
use lattice_http::{Code, Problem};
use lattice_protocol::{BlockId, ChainName, Header, Proof, RulingKind, ValidatorSet};
use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    path::Path,
};
use tokio::task::JoinSet;

fn if_there<T>(path: &Path, read: io::Result<T>) -> Result<Option<T>, DiskError> {
    match read {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(at(path)),
    }
}

impl Archive {
    /// The block's header, and its file from the bundle on.
    pub(super) fn block(
        &self,
        id: BlockId,
    ) -> Result<Option<(Header, BufReader<File>)>, DiskError> {
        let path = self.block_path(id);
        let Some(file) = if_there(&path, File::open(&path))? else { return Ok(None) };
        let (mut file, mut line) = (BufReader::new(file), Vec::new());
        file.read_until(b'\n', &mut line).map_err(at(&path))?;
        let header = serde_json::from_slice::<Header>(&line).ok();
        Ok(header.filter(|header| header.id() == id).zip(Some(file)))
    }

    pub(super) fn is_proof(&self, network: &ValidatorSet, number: u64, proof: &Proof) -> bool {
        (&proof.header.chain, proof.header.number) == (&self.chain, number)
            // It was taken while its epoch served.
            && proof.anchor.is_none() && proof.verify_from(network, 1).is_ok()
    }

    pub(super) fn proof(
        &self,
        network: &ValidatorSet,
        number: u64,
    ) -> Result<Option<Proof>, DiskError> {
        let holds = |it: &Proof| self.is_proof(network, number, it);
        for path in [WHOLE, ALONE].map(|kind| self.final_path(number, kind)) {
            let Some(json) = if_there(&path, fs::read(&path))? else { continue };
            match serde_json::from_slice(&json).ok().filter(holds) {
                Some(proof) => return Ok(Some(proof)),
                None => self.fetch_again(number, &path),
            }
        }
        Ok(None)
    }

    fn fetch_again(&self, number: u64, path: &Path) {
        if self.is_in_place().is_err() {
            return;
        }
        let mut numbers = self.numbers.lock();
        if numbers.done.contains(&number) && !numbers.lost.contains(&number) {
            tracing::warn!(path = %path.display(), "a file of the archive is damaged or gone");
            numbers.done.remove(number..number + 1);
        }
    }

    pub(super) fn by_number(
        &self,
        network: &ValidatorSet,
        number: u64,
    ) -> Result<Option<Kept>, DiskError> {
        for above in number..u64::MAX {
            if let Some(witness) = self.proof(network, above)? {
                let mut header = witness.header.clone();
                while header.number > number {
                    let Some((parent, _)) = self.block(header.parent)? else {
                        self.fetch_again(number, &self.block_path(header.parent));
                        return Ok(None);
                    };
                    header = parent;
                }
                // A reader who asks by id could not tell which number to fetch again.
                if self.block(header.id())?.is_none() {
                    self.fetch_again(number, &self.block_path(header.id()));
                }
                return Ok(Some(Kept { header, proof: (above == number).then_some(witness) }));
            }
            if !fs::exists(self.final_path(above, IMPLIED)).map_err(at(&self.root))? {
                self.fetch_again(number, &self.final_path(above, WHOLE));
                break;
            }
        }
        Ok(None)
    }

    /// A child's proof may yet show that a block here is final, until the filler has given it up.
    fn seek(&self, network: &ValidatorSet, number: u64) -> Result<Sought<Kept>, DiskError> {
        let is_lost = self.numbers.lock().lost.contains(&number);
        Ok(match self.by_number(network, number)? {
            None if !is_lost => Sought::Undecided,
            kept => Sought::Decided(kept),
        })
    }

    fn seek_id(&self, network: &ValidatorSet, id: BlockId) -> Result<Sought<Kept>, DiskError> {
        let Some((header, _)) = self.block(id)? else { return Ok(Sought::Decided(None)) };
        Ok(match self.seek(network, header.number)? {
            Sought::Decided(Some(rival)) if rival.header != header => Sought::Decided(None),
            sought => sought,
        })
    }

    /// Its id is enough to verify it, so a damaged proof does not hide it.
    pub(super) fn bundle(
        &self,
        network: &ValidatorSet,
        id: BlockId,
    ) -> Result<Option<Bytes>, DiskError> {
        let Some((header, mut file)) = self.block(id)? else { return Ok(None) };
        let mut bundle = Vec::new();
        file.read_to_end(&mut bundle).map_err(at(&self.block_path(id)))?;
        if describes(network, &header, &bundle) {
            return Ok(Some(bundle.into()));
        }
        self.fetch_again(header.number, &self.block_path(id));
        Ok(None)
    }
}

/// What the archive has, if there is one.
type Found<T> = Result<Option<T>, Problem>;

pub(super) enum Sought<T> {
    Decided(Option<T>),
    Undecided,
}

/// The code with which a read says that the archive may yet find what it lacks now.
const UNDECIDED: Code = Code::NotSynced;

fn unusable(error: DiskError) -> Problem {
    tracing::error!(%error, "the gateway's archive fails");
    Code::Unavailable.because("the gateway cannot use its archive")
}

fn unimported() -> Problem {
    UNDECIDED.because("the archive has not read all of its `import` yet; the log says if it cannot")
}

/// For a caller that looks again when the archive is filled.
pub(crate) async fn or_network<T>(
    found: Found<T>,
    network: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    let is_undecided = found.as_ref().is_err_and(|it| it.code == UNDECIDED);
    unless_denied(if is_undecided { Ok(None) } else { found }, network).await
}

/// An archive that gives no answer may have what the validators deny.
async fn unless_denied<T>(
    found: Found<T>,
    network: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    match found {
        Ok(Some(kept)) => Ok(kept),
        Ok(None) => network.await,
        Err(unreadable) => network.await.map_err(|problem| match problem.code {
            Code::Expired | Code::NoRecord => unreadable,
            _ => problem,
        }),
    }
}

impl Gateway {
    /// [`or_network`] for a client. A backup's unread files may have what the validators deny, too.
    pub(crate) async fn or_told<T>(
        &self,
        mut found: Found<T>,
        network: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        if matches!(found, Ok(None)) && self.archive.is_some() && self.office.awaits_a_backup() {
            let why = "it may be in the backup's unread files; restart the gateway to try them \
                       again, or remove `import` first to give them up";
            found = Err(Code::Unavailable.because(why));
        }
        unless_denied(found, network).await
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
        let network = self.client.validator_set().clone();
        // A page does not poll its reads ahead while it waits for a bundle, so each turn is taken by a task.
        let mut reading = JoinSet::from_iter([async move {
            let turn = archive.readers.clone().acquire_owned().await;
            let is_imported = *archive.is_imported.borrow();
            let read = move || match (work(&archive, &network)?, turn).0 {
                found @ Sought::Decided(Some(_)) => Ok(found),
                // An empty mount point shows nothing of what the archive has.
                lacking => archive.is_in_place().map(|()| lacking),
            };
            match blocking(read).await.map_err(unusable)? {
                Sought::Decided(Some(found)) => Ok(Some(found)),
                _ if !is_imported => Err(unimported()),
                Sought::Undecided => Err(UNDECIDED.because("the archive is still being filled")),
                Sought::Decided(None) => Ok(None),
            }
        }]);
        let ended = reading.join_next().await.expect("it has one task");
        ended.map_err(|error| Code::Internal.because(error))?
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
        if *name != self.chain || is_ahead(&self.state.borrow()) {
            return Ok(None);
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
