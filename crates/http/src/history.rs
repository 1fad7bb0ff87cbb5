//! A run of a chain's final blocks, as JSON.

use bytes::Bytes;
use lattice_protocol::{BlockId, Header, Proof};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most blocks in one page.
pub const PAGE_BLOCKS: u64 = 256;

/// Final blocks in order, with none left out. A page may be shorter than was asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    pub blocks: Vec<FinalBlock>,
    /// The `after` of the next page. It is null, and the page is empty, only if no later block is final.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalBlock {
    pub id: BlockId,
    pub header: Header,
    /// Null only at an archive that was down until the proof had expired. The block is then proven by
    /// the next one, whose header names it as its parent.
    pub proof: Option<Proof>,
    /// In hex, if it was asked for.
    #[serde(default, skip_serializing_if = "Bytes::is_empty")]
    #[serde(serialize_with = "to_hex", deserialize_with = "from_hex")]
    #[schema(value_type = String)]
    pub bundle: Bytes,
}

/// `hex::serialize` goes letter by letter, which is slow for megabytes.
fn to_hex<S: serde::Serializer>(bytes: &Bytes, to: S) -> Result<S::Ok, S::Error> {
    let mut digits = vec![0; 2 * bytes.len()];
    hex::encode_to_slice(bytes, &mut digits).expect("each byte has two digits");
    to.serialize_str(str::from_utf8(&digits).expect("hex is text"))
}

fn from_hex<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    hex::deserialize::<D, Vec<u8>>(from).map(Into::into)
}

impl FinalBlock {
    pub fn new(header: Header, proof: Option<Proof>) -> Self {
        Self { id: header.id(), header, proof, bundle: Bytes::new() }
    }
}
