//! The earlier ids of final blocks. A team may know no other than the one that its post was answered with.

use super::{Archive, answers::Found, reads::Sought};
use crate::{Gateway, folder::DiskError};
use lattice_protocol::{BlockId, Header};
use std::path::PathBuf;

pub(super) const TWINS: &str = "twins";

impl Archive {
    fn twin_path(&self, id: BlockId) -> PathBuf {
        let name = id.to_string();
        self.root.join(TWINS).join(&name[..3]).join(&name)
    }

    pub fn put_twin(&self, header: &Header) -> Result<(), DiskError> {
        let json = serde_json::to_vec(header).expect("a header is plain data");
        self.write(&self.twin_path(header.id()), &json)
    }

    pub(super) fn twin(&self, id: BlockId) -> Result<Option<Header>, DiskError> {
        let json = self.read(&self.twin_path(id))?.unwrap_or_default();
        let is_it = |it: &Header| it.id() == id && it.chain == self.chain;
        Ok(serde_json::from_slice(&json).ok().filter(is_it))
    }
}

impl Gateway {
    /// The final block that has taken this one's place with the same body. Their lines prove that.
    pub(crate) async fn kept_twin_of(&self, id: BlockId) -> Found<BlockId> {
        let own = self.read_archive(move |it, _| it.twin(id).map(Sought::Decided)).await?;
        let Some(own) = own else { return Ok(None) };
        let kept = self.final_header(own.number).await?;
        Ok(kept.filter(|it| it.line == own.line && *it != own).map(|it| it.id()))
    }
}
