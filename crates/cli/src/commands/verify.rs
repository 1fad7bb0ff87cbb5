use crate::{
    network::{self, Network},
    output::Output,
};
use anyhow::{Context, ensure};
use lattice_client::wire::BlockStatus;
use lattice_protocol::{Proof, ValidatorSet, format};
use lattice_relay::Offence;
use serde::Deserialize;
use serde_json::{Value, json};
use std::path::PathBuf;

/// Check a finality proof offline and print its block's id, or check evidence of offences
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: Network,
    /// From /v1/blocks/ID/proof or /v1/offences. `-` is standard input
    proof: PathBuf,
}

#[derive(Deserialize)]
struct Evidence {
    offence: Offence,
    proof: Proof,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (validator_set, output) = (args.network.validator_set()?, args.network.output());
    let bytes = network::read(&args.proof)?;
    match serde_json::from_slice(&bytes).context("this is not a proof, as it is not JSON")? {
        Value::Array(all) => {
            ensure!(!all.is_empty(), "the list of offences is empty");
            all.into_iter().try_for_each(|one| offence(&validator_set, one, output))
        }
        one if one.get("offence").is_some() => offence(&validator_set, one, output),
        // Parsed from the bytes, so that a repeated member is an error.
        _ => {
            format::PROOF.check_json(&bytes)?;
            let proof: Proof = serde_json::from_slice(&bytes).context("this is not a proof")?;
            let id = proof.verify(&validator_set)?;
            output.print(&BlockStatus::ruled(&proof), id)
        }
    }
}

fn offence(validator_set: &ValidatorSet, json: Value, output: Output) -> anyhow::Result<()> {
    let Evidence { offence, proof } =
        serde_json::from_value(json).context("this is not an offence with its proof")?;
    let Offence { validator, block, .. } = offence;
    let failed = || format!("the evidence against validator {validator} does not hold");
    offence.verify(validator_set, &proof).with_context(failed)?;
    output.print(
        &json!({"validator": validator, "block": block}),
        format_args!("validator {validator} signed on the losing side of the dispute on {block}"),
    )
}
