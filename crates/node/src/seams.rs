//! Where a drill may wrap a validator's parts. The validator itself cannot tell.

use commonware_runtime::tokio::Context;
use lattice_net::{
    Network, Workers,
    sockets::{self, Transport},
};
use lattice_protocol::{ValidatorIndex, ValidatorKeys, ValidatorSet};
use lattice_validator::{Handle, Validation};
use std::sync::Arc;

/// What a wrapper of the network may need.
pub struct Parts {
    /// Its children live as long as the validator.
    pub context: Context,
    pub validator_set: Arc<ValidatorSet>,
    pub keys: ValidatorKeys,
    pub me: ValidatorIndex,
}

/// Each method is called once, inside the runtime, in this order. `()` changes nothing.
pub trait Seams {
    /// Carries both the mesh and the HTTP API.
    fn transport(&mut self) -> Transport {
        sockets::direct()
    }

    fn network(&mut self, _parts: &Parts, network: Network) -> Network {
        network
    }

    fn workers(&mut self, workers: Arc<dyn Workers>) -> Arc<dyn Workers> {
        workers
    }

    fn validation(&mut self, validation: Arc<dyn Validation>) -> Arc<dyn Validation> {
        validation
    }

    fn started(&mut self, _validator: Handle) {}
}

impl Seams for () {}
