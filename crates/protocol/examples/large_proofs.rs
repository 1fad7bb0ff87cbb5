//! Writes a genesis and a proof for each epoch of a network, to time verifiers with.
//!
//!     cargo run -p lattice-protocol --example large_proofs -- FOLDER VALIDATORS EPOCHS
//!
//! A hundredth of the validators, or one, are replaced in each epoch.

#[path = "../src/golden/networks.rs"]
mod networks;

use lattice_protocol as protocol;
use std::{error::Error, fs};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, size, epochs] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a folder, a number of validators and a number of epochs".into());
    };
    let mut epoch = networks::Epoch::first(size.parse()?, Vec::new());
    let replaced = epoch.keys.len().div_ceil(100);
    for number in 1..=epochs.parse::<u32>()? {
        fs::write(format!("{folder}/{size}-{number}.genesis.json"), &epoch.file)?;
        fs::write(
            format!("{folder}/{size}-{number}.proof.json"),
            serde_json::to_vec(&epoch.proof())?,
        )?;
        epoch = epoch.next(replaced, replaced);
    }
    Ok(())
}
