//! A toy chain: its registration, and its blocks.

use bytes::Bytes;
use lattice_client::Draft;
use lattice_executor::toy;
use lattice_protocol::{
    ChainName, Digest, Head, Limits, Registration, Rules, Seed, SigningKey, Tip, ValidatorSet,
};

#[derive(Clone)]
pub struct Toy {
    pub name: ChainName,
    /// Each variant is another module.
    pub variant: u64,
    pub key: SigningKey,
}

/// A bundle, and the head that it leads to.
#[derive(Clone)]
pub struct Work {
    pub bundle: Bytes,
    pub head: Head,
}

impl Toy {
    pub fn new(name: ChainName, variant: u64, seed: &Seed) -> Self {
        Self { name, variant, key: SigningKey::new(seed) }
    }

    pub fn registration(&self, limits: Limits) -> Registration {
        let rules = Rules { module: toy::module(self.variant).into(), limits };
        Registration::new(self.name.clone(), self.key.public(), rules)
    }

    /// New random bytes that cost `rounds` to run. Making them takes as long.
    pub fn work(&self, parent: Head, bundle_bytes: u32, rounds: u32) -> Work {
        let bundle = random_bundle(bundle_bytes, rounds);
        Work { head: Head(toy::head(self.variant, parent.0, &bundle)), bundle }
    }

    /// Encodes and signs.
    pub fn draft(
        &self,
        validator_set: &ValidatorSet,
        parent: Tip,
        rules: Digest,
        work: Work,
    ) -> Draft {
        Draft::new(
            validator_set,
            &self.key,
            self.name.clone(),
            parent,
            rules,
            work.head,
            work.bundle,
        )
    }
}

/// Incompressible bytes, of which the first four give the block's cost.
pub fn random_bundle(bytes: u32, cost: u32) -> Bytes {
    let mut bundle = vec![0; bytes as usize];
    blake3::Hasher::new_keyed(&rand::random()).finalize_xof().fill(&mut bundle);
    toy::set_cost(&mut bundle, cost);
    bundle.into()
}
