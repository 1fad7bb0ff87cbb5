//! Taking a source's blocks. One that nothing proves yet waits apart, one for each number, so that a
//! source cannot make the archive keep or serve what it has made up.

use super::{Archive, IMPLIED, OFFERED};
use crate::folder::DiskError;
use bytes::Bytes;
use lattice_client::describes;
use lattice_http::history::FinalBlock;
use lattice_protocol::{BlockId, Header, Proof, ValidatorSet};
use std::path::PathBuf;

impl Archive {
    pub(super) fn unproven_path(&self, number: u64) -> PathBuf {
        self.root.join(format!("unproven/{}/{number}", number / 1000))
    }

    /// `None` if it is not what it claims. A block without a proof counts once its child has named it. So does
    /// one of an earlier epoch, whose keys can prove anything. One without a bundle may prove its ancestors.
    pub(super) fn take(
        &self,
        network: &ValidatorSet,
        number: u64,
        (block, has_bundle): (FinalBlock, bool),
    ) -> Result<Option<()>, DiskError> {
        let FinalBlock { header, proof, bundle, .. } = block;
        if (&header.chain, header.number) != (&self.chain, number)
            || proof
                .as_ref()
                .is_some_and(|it| it.header != header || !self.is_proof(network, number, it))
            || has_bundle && !describes(network, &header, &bundle)
        {
            return Ok(None);
        }
        if let Some(proof) = proof.as_ref().filter(|it| it.genesis == network.hash()) {
            has_bundle.then(|| self.put_block(&header, &bundle)).transpose()?;
            return self.put_final(number, has_bundle, Some(proof)).map(Some);
        }
        let path = self.unproven_path(number);
        if has_bundle || self.unproven(number)?.is_none_or(|it| it.0 != header) {
            self.write_block(&path, &header, if has_bundle { &bundle } else { &[] })?;
        }
        proof.iter().try_for_each(|it| self.offer(network, it)).map(Some)
    }

    /// Keeps an earlier epoch's proof until a child names its block.
    pub(super) fn offer(&self, network: &ValidatorSet, proof: &Proof) -> Result<(), DiskError> {
        let json = serde_json::to_vec(proof).expect("a proof is plain data");
        let number = proof.header.number;
        self.write(&self.final_path(number, OFFERED), &json)?;
        if self.read(&self.final_path(number, IMPLIED))?.is_some()
            && let Some(kept) = self.by_number(network, number)?
        {
            self.take_offer(network, &kept.header)?;
        }
        Ok(())
    }

    fn unproven(&self, number: u64) -> Result<Option<(Header, Bytes)>, DiskError> {
        let file = Bytes::from(self.read(&self.unproven_path(number))?.unwrap_or_default());
        let Some(end) = file.iter().position(|byte| *byte == b'\n') else { return Ok(None) };
        Ok(serde_json::from_slice(&file[..end]).ok().zip(Some(file.slice(end + 1..))))
    }

    /// The block with this number and id is known to be final, so what waits under that number may come in.
    pub(super) fn adopt(
        &self,
        network: &ValidatorSet,
        number: u64,
        id: BlockId,
    ) -> Result<(), DiskError> {
        match self.unproven(number)?.filter(|it| it.0.id() == id) {
            Some((header, bundle)) if describes(network, &header, &bundle) => {
                self.put_block(&header, &bundle)
            }
            Some((header, _)) if self.block(id)?.is_none() => self.put_block(&header, &[]),
            _ => Ok(()),
        }
    }
}
