//! Hashes, and the one byte encoding of everything that is hashed, signed, stored or sent.

use borsh::{BorshDeserialize, BorshSerialize};

/// Declares a fixed-size byte string that people and JSON see as lower-case hex.
macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash,
            borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize,
            borsh::BorshSchema, utoipa::ToSchema,
        )]
        #[schema(value_type = String, pattern = "^[0-9a-f]+$")]
        pub struct $name(#[serde(with = "crate::hex_text")] pub [u8; $len]);

        impl $name {
            pub const ZERO: Self = Self([0; $len]);
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(&self.0[..self.0.len().min(6)]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::hex_text::BadHex;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::hex_text::parse(text).map(Self)
            }
        }
    };
}
pub(crate) use hex_bytes;

hex_bytes!(
    /// A BLAKE3 hash.
    Digest,
    32
);
hex_bytes!(
    /// The hash of a chain block's header.
    BlockId,
    32
);
hex_bytes!(
    /// A chain's own commitment to its state.
    Head,
    32
);

impl Digest {
    /// Hashes `value` under `kind`, so that values of different kinds never share a hash.
    pub fn of(kind: &str, value: &(impl BorshSerialize + ?Sized)) -> Self {
        // One contiguous buffer lets BLAKE3 use its wide instructions.
        Self(*blake3::hash(&encode(&(kind, value))).as_bytes())
    }

    /// The first eight bytes, for drawing lots.
    pub fn number(&self) -> u64 {
        self.0.iter().take(8).fold(0, |sum, &byte| sum << 8 | u64::from(byte))
    }
}

/// The canonical bytes of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// The value whose canonical bytes are exactly `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> std::io::Result<T> {
    borsh::from_slice(bytes)
}
