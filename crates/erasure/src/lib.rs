//! A bundle becomes one chunk for each validator, and any `data_chunks` of them bring it back.
//!
//! The code is systematic Reed-Solomon over GF(2¹⁶): the first `data_chunks` chunks are the
//! bundle's own bytes, padded with zeros. The *chunk root* is a Merkle root over all chunks. It
//! does not fix the bundle's length, which the header states beside it.
//!
//! ```
//! use lattice_erasure::Code;
//!
//! let code = Code::new(7, 3);
//! let bundle = b"any three of seven chunks will do";
//! let encoding = code.encode(bundle);
//! let root = encoding.root();
//! let chunks = [1, 4, 6].map(|i| code.prove(&root, bundle.len(), encoding.chunk(i)).unwrap());
//! assert_eq!(code.rebuild(&root, bundle.len(), &chunks).unwrap(), &bundle[..]);
//! ```

#![warn(missing_docs)]

mod chunk;
mod code;
mod encoding;
mod leaves;
mod merkle;
mod rebuild;
mod run;

pub use chunk::{Chunk, Error, ProvenChunk};
pub use code::Code;
pub use encoding::Encoding;
pub use rebuild::RebuildError;
pub use run::ChunkRun;

type Hash = [u8; 32];
