//! Tickets and approvals, made of hashes alone, because every validator verifies every one.
//!
//! Included blocks are numbered by a *serial*. For each serial a validator has two secrets, and
//! commits to both in a *book* on the relay chain before that block's beacon can be known (R5). The
//! ticket secret, hashed with the beacon, gives its tranche: revealing it is the *claim*. Revealing
//! the other is its *approval*, a one-time signature on "the block with this serial is valid".

use crate::{
    Beacon, BlockId, Digest, Level, TRANCHES, ValidatorIndex, ValidatorKeys, ValidatorSet,
    digest::hex_bytes,
    merkle::{Tree, climb},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How many blocks, of any chain, were included before this one.
pub type Serial = u64;

/// A book lists the roots of several small trees, its pages, which keeps each claim short.
pub const BOOK_PAGES: usize = 16;
const PAGE_DEPTH: usize = 5;
const PAGE_TICKETS: u64 = 1 << PAGE_DEPTH;
pub const BOOK_TICKETS: u64 = PAGE_TICKETS * BOOK_PAGES as u64;

hex_bytes!(
    /// A preimage. Each is hashed with its owner and serial, so no guess serves two.
    Preimage,
    16
);

/// What each hash in this file is for.
#[derive(Clone, Copy)]
enum Purpose {
    TicketSecret,
    ApprovalSecret,
    Lock,
    Leaf,
    Tranche,
}

/// A keyed hash without allocation: these run hundreds of times for each block.
fn hash(
    key: &[u8; 32],
    purpose: Purpose,
    owner: (ValidatorIndex, Serial),
    parts: &[&[u8]],
) -> Digest {
    let mut buffer = [0; 11 + 16 + 48 + 32];
    let mut len = 0;
    let prefix: [&[u8]; 3] = [&[purpose as u8], &owner.0.to_le_bytes(), &owner.1.to_le_bytes()];
    for part in prefix.iter().chain(parts) {
        buffer[len..len + part.len()].copy_from_slice(part);
        len += part.len();
    }
    Digest(*blake3::keyed_hash(key, &buffer[..len]).as_bytes())
}

/// A validator's commitment to its secrets for serials `number * BOOK_TICKETS` and up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Book {
    pub validator: ValidatorIndex,
    pub number: u64,
    pub pages: [Digest; BOOK_PAGES],
}

impl Book {
    /// The number of the book that covers `serial`.
    pub fn covering(serial: Serial) -> u64 {
        serial / BOOK_TICKETS
    }
}

/// "I was drawn for this block, and am checking it." Only its owner could have made it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Claim {
    pub validator: ValidatorIndex,
    pub serial: Serial,
    pub secret: Preimage,
    /// The hash that the approval will open.
    pub lock: Digest,
    pub path: [Digest; PAGE_DEPTH],
}

impl Claim {
    /// Whether these are the secrets that `book` committed to.
    pub fn opens(&self, validator_set: &ValidatorSet, book: &Book) -> bool {
        let owner = (self.validator, self.serial);
        let leaf =
            hash(&validator_set.hash().0, Purpose::Leaf, owner, &[&self.secret.0, &self.lock.0]);
        let page = book.pages[(self.serial % BOOK_TICKETS / PAGE_TICKETS) as usize];
        (book.validator, book.number) == (self.validator, Book::covering(self.serial))
            && climb(leaf, (self.serial % PAGE_TICKETS) as usize, &self.path) == Some(page)
    }

    /// Its tranche, given the block with this serial and the beacon of the height that included it.
    pub fn tranche(&self, validator_set: &ValidatorSet, block: &BlockId, beacon: &Beacon) -> Level {
        let parts: [&[u8]; 3] = [&self.secret.0, &beacon.signature.0, &block.0];
        let lot =
            hash(&validator_set.hash().0, Purpose::Tranche, (self.validator, self.serial), &parts);
        1 + (lot.number() % u64::from(TRANCHES)) as Level
    }
}

/// "I checked the block with this serial, and it is valid."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Approval {
    pub validator: ValidatorIndex,
    pub serial: Serial,
    pub secret: Preimage,
}

impl Approval {
    /// The lock that it opens. It is genuine if that is the lock in its owner's claim.
    pub fn lock(&self, validator_set: &ValidatorSet) -> Digest {
        hash(
            &validator_set.hash().0,
            Purpose::Lock,
            (self.validator, self.serial),
            &[&self.secret.0],
        )
    }
}

/// One validator's secrets for every serial. They derive from its seed, so no disk holds them.
#[derive(Clone)]
pub struct Tickets {
    validator_set: Arc<ValidatorSet>,
    validator: ValidatorIndex,
    key: [u8; 32],
}

impl Tickets {
    pub fn new(
        validator_set: Arc<ValidatorSet>,
        keys: &ValidatorKeys,
        validator: ValidatorIndex,
    ) -> Self {
        let root = keys.seed.derive("lattice-relay tickets");
        let key = *blake3::keyed_hash(&root.0, &validator_set.hash().0).as_bytes();
        Self { validator_set, validator, key }
    }

    pub fn book(&self, number: u64) -> Book {
        let first = |page: usize| number * BOOK_TICKETS + page as u64 * PAGE_TICKETS;
        let pages = std::array::from_fn(|page| self.page(first(page)).root());
        Book { validator: self.validator, number, pages }
    }

    pub fn claim(&self, serial: Serial) -> Claim {
        let place = serial % PAGE_TICKETS;
        let path = self.page(serial - place).path(place as usize);
        Claim {
            validator: self.validator,
            serial,
            secret: self.secret(Purpose::TicketSecret, serial),
            lock: self.approval(serial).lock(&self.validator_set),
            path: path.try_into().expect("pages are full trees"),
        }
    }

    /// Sending this is signing. A validator does so only through its signer (R10).
    pub fn approval(&self, serial: Serial) -> Approval {
        let secret = self.secret(Purpose::ApprovalSecret, serial);
        Approval { validator: self.validator, serial, secret }
    }

    fn secret(&self, purpose: Purpose, serial: Serial) -> Preimage {
        let digest = hash(&self.key, purpose, (self.validator, serial), &[]);
        Preimage(std::array::from_fn(|index| digest.0[index]))
    }

    fn page(&self, first: Serial) -> Tree {
        let leaf = |serial| {
            let secret = self.secret(Purpose::TicketSecret, serial);
            let lock = self.approval(serial).lock(&self.validator_set);
            let owner = (self.validator, serial);
            hash(&self.validator_set.hash().0, Purpose::Leaf, owner, &[&secret.0, &lock.0])
        };
        Tree::new((first..first + PAGE_TICKETS).map(leaf).collect())
    }
}
