//! Copy-on-write parts of the state that remember their hash, so that a relay block costs only as
//! much as it changes.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::Digest;
use std::{
    collections::BTreeMap,
    io,
    ops::Deref,
    sync::{Arc, OnceLock},
};

/// Like borsh, except that a [`Shared`] part is written as its hash.
pub(crate) trait Commit {
    fn commit(&self, out: &mut Vec<u8>);

    fn digest(&self) -> Digest {
        self.plain_digest()
    }

    fn plain_digest(&self) -> Digest {
        let mut bytes = Vec::with_capacity(1024);
        self.commit(&mut bytes);
        Digest::of("state", &bytes)
    }
}

pub(crate) fn write(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("writing to memory cannot fail");
}

/// Implements [`Commit`] for types that have no shared parts.
macro_rules! commit_whole {
    ($($name:ty),*) => {$(
        impl $crate::shared::Commit for $name {
            fn commit(&self, out: &mut Vec<u8>) {
                $crate::shared::write(out, self);
            }
        }
    )*};
}
pub(crate) use commit_whole;

impl<T: Commit> Commit for Vec<T> {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, &self.len());
        self.iter().for_each(|item| item.commit(out));
    }
}

impl<K: BorshSerialize, V: Commit> Commit for BTreeMap<K, V> {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, &self.len());
        for (key, value) in self {
            write(out, key);
            value.commit(out);
        }
    }
}

/// The hash is never encoded, so a snapshot cannot lie about it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shared<T> {
    value: Arc<T>,
    digest: OnceLock<Digest>,
}

impl<T: Clone> Shared<T> {
    pub fn new(value: T) -> Self {
        Self { value: Arc::new(value), digest: OnceLock::new() }
    }

    pub fn arc(&self) -> &Arc<T> {
        &self.value
    }

    pub fn edit(&mut self) -> &mut T {
        self.digest.take();
        Arc::make_mut(&mut self.value)
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Commit> Shared<T> {
    pub fn hash(&self) -> Digest {
        *self.digest.get_or_init(|| self.value.digest())
    }
}

impl<T: Commit> Commit for Shared<T> {
    fn commit(&self, out: &mut Vec<u8>) {
        out.extend(self.hash().0);
    }
}

impl<T: BorshSerialize> BorshSerialize for Shared<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        T::serialize(self, writer)
    }
}

impl<T: BorshDeserialize + Clone> BorshDeserialize for Shared<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}
