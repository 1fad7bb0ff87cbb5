//! The accounts, as a binary Merkle trie of which any part may be left out.
//!
//! The bits of an address's hash lead to its account, which sits as high as it can without meeting
//! another. The whole trie and a witness are the same type, and have the same root.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::io::{self, Read};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, hash};

/// An Ed25519 public key.
pub type Address = [u8; 32];

/// The bits of an address's hash.
type Path = [u8; 32];
const PATH_BITS: usize = 256;

/// An address that has never been used has the default account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// What it holds.
    pub balance: u64,
    /// How many transfers it has sent.
    pub nonce: u64,
}

/// A trie of accounts, or a part of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub enum Accounts {
    /// No account lies this way.
    #[default]
    Empty,
    /// Exactly one does.
    Leaf(Address, Account),
    /// Several do, told apart by the next bit.
    Branch(Box<[Accounts; 2]>),
    /// A part that is left out, and its root.
    Hidden([u8; 32]),
}

impl Accounts {
    /// The Merkle root.
    pub fn root(&self) -> [u8; 32] {
        match self {
            Self::Empty => [0; 32],
            Self::Leaf(address, account) => hash(b'L', &(address, account)),
            Self::Branch(sides) => hash(b'B', &[sides[0].root(), sides[1].root()]),
            Self::Hidden(root) => *root,
        }
    }

    /// Reads an account.
    ///
    /// # Errors
    /// If it lies in a hidden part.
    pub fn get(&self, address: &Address) -> Result<Account, Error> {
        let (path, mut node, mut depth) = (path(address), self, 0);
        loop {
            match node {
                Self::Leaf(owner, account) if owner == address => return Ok(*account),
                Self::Leaf(..) | Self::Empty => return Ok(Account::default()),
                Self::Branch(sides) => (node, depth) = (&sides[side(&path, depth)], depth + 1),
                Self::Hidden(_) => return Err(Error::MissingAccount),
            }
        }
    }

    /// Writes an account.
    ///
    /// # Errors
    /// If it lies in a hidden part.
    pub fn set(&mut self, address: &Address, account: Account) -> Result<(), Error> {
        let (way, mut node, mut depth) = (path(address), self, 0);
        loop {
            match node {
                Self::Leaf(other, _) if other != address => {
                    let mut sides = Box::<[Self; 2]>::default();
                    let theirs = side(&path(other), depth);
                    sides[theirs] = core::mem::take(node);
                    *node = Self::Branch(sides);
                }
                Self::Leaf(..) | Self::Empty => {
                    *node = Self::Leaf(*address, account);
                    return Ok(());
                }
                Self::Branch(sides) => (node, depth) = (&mut sides[side(&way, depth)], depth + 1),
                Self::Hidden(_) => return Err(Error::MissingAccount),
            }
        }
    }

    /// The same trie, with everything hidden that reading or writing `addresses` does not need.
    pub fn witness(&self, addresses: impl IntoIterator<Item = Address>) -> Self {
        self.keep(addresses.into_iter().map(|address| path(&address)).collect(), 0)
    }

    fn keep(&self, paths: Vec<Path>, depth: usize) -> Self {
        match self {
            Self::Leaf(..) | Self::Branch(_) if paths.is_empty() => Self::Hidden(self.root()),
            Self::Branch(sides) => {
                let (left, right) = paths.into_iter().partition(|path| side(path, depth) == 0);
                let sides = [sides[0].keep(left, depth + 1), sides[1].keep(right, depth + 1)];
                Self::Branch(Box::new(sides))
            }
            other => other.clone(),
        }
    }

    fn read(reader: &mut impl Read, depth: usize) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            0 => Self::Empty,
            1 => Self::Leaf(<_>::deserialize_reader(reader)?, <_>::deserialize_reader(reader)?),
            2 if depth < PATH_BITS => {
                let sides = [Self::read(reader, depth + 1)?, Self::read(reader, depth + 1)?];
                Self::Branch(Box::new(sides))
            }
            3 => Self::Hidden(<_>::deserialize_reader(reader)?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        })
    }
}

/// Not derived, because the depth needs a bound.
impl BorshDeserialize for Accounts {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(reader, 0)
    }
}

/// Hashed, so that nobody can deepen the trie by paying addresses that begin alike.
fn path(address: &Address) -> Path {
    hash(b'P', address)
}

fn side(path: &Path, depth: usize) -> usize {
    usize::from(path[depth / 8] >> (depth % 8) & 1)
}
