//! Which request a validator's signed [`Word`] answers. `docs/protocol/reads.md` has the bytes.

use crate::wire::SIGNED_HEADER;
use axum::http::{HeaderMap, Method, StatusCode};
use lattice_protocol::{BlockId, Digest, Word};

/// The request header that asks for a signed answer. It holds 32 random bytes, as hex.
pub const NONCE_HEADER: &str = "lattice-nonce";
/// The header of that answer which holds the validator's signature, as hex.
pub const SIGNATURE_HEADER: &str = "lattice-signature";
/// The same nonce for a hand-in. It asks only for [`overrun`], so the bundle need not be hashed.
pub const RUN_NONCE_HEADER: &str = "lattice-run-nonce";
/// No longer answer is signed.
pub const MAX_WORD_BYTES: usize = 16 << 20;

/// All of a request that its answer can depend on, but for its body.
#[derive(Clone, Copy, Debug)]
pub struct Question(Digest);

impl Question {
    /// `None` if the request has no nonce. `target` is its path and query, without any proxy's prefix.
    pub fn new(method: &Method, target: &str, headers: &HeaderMap) -> Option<Self> {
        let nonce = nonce(headers, NONCE_HEADER)?;
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        // Proxies may drop the query's empty parts.
        let pairs = Vec::from_iter(query.split('&').filter(|pair| !pair.is_empty()));
        let block = headers.get(SIGNED_HEADER).map_or(&[][..], |value| value.as_bytes());
        Some(Self(Digest::of("request", &(nonce, method.as_str(), path, pairs, block))))
    }

    /// What is signed. `sent` is the [`hash`] of the request's body.
    pub fn answered(self, sent: Digest, status: StatusCode, body: &[u8]) -> Word {
        let question = Digest::of("question", &(self.0, sent));
        Word { question, status: status.as_u16(), body: hash(body) }
    }
}

pub fn nonce(headers: &HeaderMap, name: &str) -> Option<Digest> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

/// A backer's word that this block has just run for too long. No other refusal of a hand-in counts
/// against the block. A run comes first, so nobody gets these signatures without its chain paying.
pub fn overrun(nonce: Digest, block: BlockId) -> Word {
    let status = StatusCode::UNPROCESSABLE_ENTITY.as_u16();
    Word { question: Digest::of("overrun", &(nonce, block)), status, body: hash(&[]) }
}

pub fn hash(body: &[u8]) -> Digest {
    Digest(blake3::hash(body).into())
}
