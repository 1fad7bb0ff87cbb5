//! Ids, heads and keys as text. They are written in lower case, and read in either, with or without
//! the `0x` that other chains' tools put in front.

pub use hex::serialize;
use serde::{Deserialize, Deserializer, de::Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadHex {
    #[error("{0:?} is not a hex digit")]
    Letter(char),
    #[error("expected {expected} hex digits, found {found}")]
    Length { expected: usize, found: usize },
}

pub fn parse<const N: usize>(text: &str) -> Result<[u8; N], BadHex> {
    let digits = text.strip_prefix("0x").or(text.strip_prefix("0X")).unwrap_or(text);
    let mut bytes = [0; N];
    hex::decode_to_slice(digits, &mut bytes).map(|()| bytes).map_err(|_| {
        let letter = digits.chars().find(|letter| !letter.is_ascii_hexdigit());
        letter.map_or(BadHex::Length { expected: 2 * N, found: digits.len() }, BadHex::Letter)
    })
}

pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
    from: D,
) -> Result<[u8; N], D::Error> {
    parse(&String::deserialize(from)?).map_err(D::Error::custom)
}
