//! Filling an archive from elsewhere than a running network.

use super::Archive;
use crate::DiskError;
use lattice_protocol::{ChainName, Header, Proof, ValidatorSet};
use std::path::Path;

/// No gateway can use the archive meanwhile. What it is given is verified only when it is read.
pub struct ArchiveWriter(Archive);

impl ArchiveWriter {
    pub fn open(root: &Path, network: &ValidatorSet, chain: &ChainName) -> Result<Self, DiskError> {
        Archive::open(root, network, chain).map(Self)
    }

    pub fn put_block(&self, header: &Header, bundle: &[u8]) -> Result<(), DiskError> {
        self.0.put_block(header, bundle)
    }

    pub fn put_final(&self, proof: &Proof, bundle: Option<&[u8]>) -> Result<(), DiskError> {
        bundle.iter().try_for_each(|bundle| self.put_block(&proof.header, bundle))?;
        self.0.put_final(proof.header.number, bundle.is_some(), Some(proof))
    }
}
