use crate::{network::Network, output::waiting};
use lattice_client::{Code, wire::BlockStatus};
use lattice_protocol::ChainName;

/// Print a chain's blocks as they become final, each verified by its proof
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: Network,
    chain: ChainName,
    /// Start after this block. By default, after the newest final one
    #[arg(long, value_name = "NUMBER")]
    after: Option<u64>,
    /// Stop after this many blocks
    #[arg(long, value_name = "N")]
    count: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.network.run(async |client, output| {
        let newest = client.certain_chain(&args.chain).await?.finalized.number;
        let after = args.after.unwrap_or(newest);
        if after < newest
            && let Err(error) = client.final_block(&args.chain, after + 1).await
            && error.code() == Some(Code::Expired)
        {
            return Err(error.into());
        }
        for before in after..after.saturating_add(args.count.unwrap_or(u64::MAX)) {
            let what = || format!("waiting for block {}", before + 1);
            let proof = waiting(what, client.wait_final_block(&args.chain, before + 1)).await;
            output.block(&BlockStatus::ruled(&proof))?;
        }
        Ok(())
    })
}
