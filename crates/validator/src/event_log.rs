//! Log lines for what the relay chain decides about each block.
//!
//! Every line about a block, here or in a stage, has the target `lattice::block` and a `block`
//! field with the whole id. What happens to every block is at the debug level, so that the default
//! log does not grow with the load. A dispute is above it: somebody is disabled for each, so they
//! are few.

use lattice_consensus::Finalized;
use lattice_relay::Event;
use tracing::{debug, info, warn};

const TARGET: &str = "lattice::block";

pub fn write(finalized: &Finalized) {
    let height = finalized.state.height();
    for event in &finalized.events {
        match event {
            Event::Included { id, chain, number, serial } => {
                debug!(target: TARGET, block = %id, %chain, number, serial, height, "included");
            }
            Event::Drawn { id, .. } => debug!(target: TARGET, block = %id, height, "drawn"),
            Event::Approved { id, .. } => {
                debug!(target: TARGET, block = %id, height, "approved");
            }
            Event::Final { id, .. } => debug!(target: TARGET, block = %id, height, "final"),
            Event::Disputed { id, chain, accuser, .. } => {
                info!(target: TARGET, block = %id, %chain, accuser, height, "disputed");
            }
            Event::Upheld { id, .. } => info!(target: TARGET, block = %id, height, "upheld"),
            Event::Invalid { id, chain, .. } => {
                warn!(target: TARGET, block = %id, %chain, height, "invalid");
            }
            Event::Orphaned { id, .. } => {
                info!(target: TARGET, block = %id, height, "orphaned");
            }
            Event::Lapsed { id, chain, .. } => {
                warn!(target: TARGET, block = %id, %chain, height, "lapsed");
            }
            Event::Cleared { id, .. } => info!(target: TARGET, block = %id, height, "cleared"),
            Event::Convicted { id, chain, .. } => {
                warn!(target: TARGET, block = %id, %chain, height, "convicted");
            }
            Event::Adopted { successor } => info!(%successor, height, "a successor is adopted"),
            Event::AdoptionLapsed { successor } => warn!(%successor, height, "the adoption lapsed"),
            Event::Closed { successor } => info!(%successor, height, "this epoch has closed"),
            Event::Settled => info!(height, "every chain has arrived"),
            _ => {}
        }
    }
}
