//! The truth about the bundles that are posted to a chain's gateways, and the jobs that follow from it.

use crate::{Flaw, Producer, Truth};
use bytes::Bytes;
use lattice_client::{Code, Problem};
use lattice_executor::toy;
use lattice_producer::{Bundle, Run, Signed};
use lattice_protocol::{Digest, Head, RulesInfo, RunTime, SignedHeader, SigningKey};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};

#[derive(Clone)]
struct Body {
    bytes: Bytes,
    /// How long its rules run on simulated hardware.
    cost: Duration,
    is_out_of_fuel: bool,
    /// For other rules than the toy.
    head: Option<Head>,
    /// By the number of validators.
    roots: BTreeMap<usize, Digest>,
}

#[derive(Default)]
pub(crate) struct Bodies {
    all: Mutex<BTreeMap<Digest, Body>>,
    /// The toy's variant, by the hash of its module. Any other module is the first.
    variants: Mutex<BTreeMap<Digest, u64>>,
}

impl Bodies {
    pub fn add(&self, bytes: Bytes, cost: Duration, is_out_of_fuel: bool) -> Bundle {
        let bundle = Bundle::new(bytes.clone());
        let body = Body { bytes, cost, is_out_of_fuel, head: None, roots: BTreeMap::new() };
        self.all.lock().insert(bundle.hash(), body);
        bundle
    }

    /// For a block that has been encoded among so many validators already.
    pub fn add_made(&self, truth: &Truth, validators: usize) -> Bundle {
        let bundle = self.add(truth.bundle.clone(), truth.cost, false);
        self.note_root(&bundle, validators, truth.header.body.chunk_root);
        bundle
    }

    /// For a bundle that fits only one parent, on which it gives this head.
    pub fn add_run(&self, bytes: Bytes, head: Head) -> Bundle {
        let bundle = self.add(bytes, Duration::ZERO, false);
        self.all.lock().entry(bundle.hash()).and_modify(|it| it.head = Some(head));
        bundle
    }

    pub fn add_variant(&self, module: Digest, variant: u64) {
        self.variants.lock().insert(module, variant);
    }

    fn note_root(&self, bundle: &Bundle, validators: usize, root: Digest) {
        self.all.lock().entry(bundle.hash()).and_modify(|it| _ = it.roots.insert(validators, root));
    }

    fn get(&self, hash: Digest) -> Body {
        self.all.lock().get(&hash).expect("only what was posted is signed").clone()
    }

    pub fn head(&self, module: Digest, parent: Head, bytes: &[u8]) -> Head {
        let variant = self.variants.lock().get(&module).copied().unwrap_or(0);
        Head(toy::head(variant, parent.0, bytes))
    }

    pub(super) fn root(&self, bundle: &Bundle, validators: usize) -> Digest {
        let known = self.get(bundle.hash()).roots.get(&validators).copied();
        let root = known.unwrap_or_else(|| {
            let data_chunks = lattice_protocol::Thresholds::new(validators).data_chunks();
            Digest(lattice_erasure::Code::new(validators, data_chunks).root(bundle.bytes()))
        });
        self.note_root(bundle, validators, root);
        root
    }

    /// What a run gives, and how long it takes.
    pub(super) fn run(&self, run: &Run, terms: RulesInfo) -> (Result<Head, Problem>, Duration) {
        let Body { bytes, cost, is_out_of_fuel, head, .. } = self.get(run.bundle.hash());
        let declared_ms = run.cpu_ms.unwrap_or(u32::MAX).min(terms.cpu_ms);
        let time = RunTime::new(declared_ms, bytes.len() as u32, run.parts);
        let limit_ms = if run.is_suspect { time.ms } else { time.backing_limit_ms() };
        let head = if is_out_of_fuel {
            Err(Code::InvalidBlock.because("it is out of fuel"))
        } else if cost > Duration::from_millis(limit_ms) {
            Err(Code::TooSlow.because("it overruns its time"))
        } else {
            Ok(head.unwrap_or_else(|| self.head(terms.module, run.parent_head, &bytes)))
        };
        (head, cost)
    }

    pub(super) fn truth(&self, producer: &Producer, key: &SigningKey, signed: &Signed) -> Truth {
        let (header, Body { bytes, cost, is_out_of_fuel, head, .. }) =
            (&signed.header, self.get(signed.bundle));
        let is_true = header.head
            == head.unwrap_or_else(|| self.head(signed.module, header.parent_head, &bytes));
        let flaw = if is_out_of_fuel {
            Some(Flaw::OutOfFuel)
        } else {
            (!is_true).then_some(Flaw::WrongHead)
        };
        let header = SignedHeader::new(&producer.site.validator_set, key, header.clone());
        Truth { header, chunks: producer.code().encode(&bytes), bundle: bytes, flaw, cost }
    }
}
