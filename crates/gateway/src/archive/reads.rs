//! Reading the archive's files. Each is verified, and one that is missed is fetched again.

use super::{ALONE, Archive, IMPLIED, Kept, WHOLE};
use crate::folder::{DiskError, at};
use bytes::Bytes;
use lattice_client::describes;
use lattice_protocol::{BlockId, Header, Proof, ValidatorSet};
use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

pub(super) enum Sought<T> {
    Decided(Option<T>),
    Undecided,
}

fn if_there<T>(path: &Path, read: io::Result<T>) -> Result<Option<T>, DiskError> {
    match read {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(at(path)),
    }
}

impl Archive {
    pub(super) fn read(&self, path: &Path) -> Result<Option<Vec<u8>>, DiskError> {
        let _call = self.pulse.begin();
        if_there(path, fs::read(path))
    }

    /// The block's header, and its file from the bundle on.
    pub(super) fn block(
        &self,
        id: BlockId,
    ) -> Result<Option<(Header, BufReader<File>)>, DiskError> {
        let (path, _call) = (self.block_path(id), self.pulse.begin());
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
            let Some(json) = self.read(&path)? else { continue };
            match serde_json::from_slice(&json).ok().filter(holds) {
                Some(proof) => return Ok(Some(proof)),
                None => self.fetch_again(number, &path),
            }
        }
        Ok(None)
    }

    fn fetch_again(&self, number: u64, path: &Path) {
        if self.is_in_place().is_ok() && self.ledger.doubt(number) {
            tracing::warn!(path = %path.display(), "a file of the archive is damaged or gone");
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
                if matches!(self.block(header.id()), Ok(None)) {
                    self.fetch_again(number, &self.block_path(header.id()));
                }
                return Ok(Some(Kept { header, proof: (above == number).then_some(witness) }));
            }
            if self.read(&self.final_path(above, IMPLIED))?.is_none() {
                self.fetch_again(number, &self.final_path(above, WHOLE));
                break;
            }
        }
        Ok(None)
    }

    /// A child's proof may yet show that a block here is final, until the filler has given it up.
    pub(super) fn seek(
        &self,
        network: &ValidatorSet,
        number: u64,
    ) -> Result<Sought<Kept>, DiskError> {
        let is_gone = self.ledger.is_gone(number);
        Ok(match self.by_number(network, number)? {
            None if !is_gone => Sought::Undecided,
            kept => Sought::Decided(kept),
        })
    }

    pub(super) fn seek_id(
        &self,
        network: &ValidatorSet,
        id: BlockId,
    ) -> Result<Sought<Kept>, DiskError> {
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
        let (mut bundle, call) = (Vec::new(), self.pulse.begin());
        file.read_to_end(&mut bundle).map_err(at(&self.block_path(id)))?;
        drop(call);
        if describes(network, &header, &bundle) {
            return Ok(Some(bundle.into()));
        }
        self.fetch_again(header.number, &self.block_path(id));
        Ok(None)
    }
}
