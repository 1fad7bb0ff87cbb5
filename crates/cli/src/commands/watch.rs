use crate::{
    network::{Network, telling_outages},
    output::waiting,
};
use lattice_client::{Client, Code, Error, wire::BlockStatus};
use lattice_protocol::{ChainName, Proof};
use std::time::Duration;

/// Between looks at whether the proof that is awaited has expired.
const PAUSE: Duration = Duration::from_secs(10);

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
    args.network.run_quietly(async |client, output| {
        let (client, chain) = (&mut client.clone(), &args.chain);
        let newest = across(client, chain, async |it| it.certain_chain(chain).await).await?;
        let newest = newest.finalized.number;
        let after = args.after.unwrap_or(newest);
        if after < newest
            && let Err(error) = client.final_block(chain, after + 1).await
            && error.code() == Some(Code::Expired)
        {
            return Err(error.into());
        }
        for before in after..after.saturating_add(args.count.unwrap_or(u64::MAX)) {
            let what = || format!("waiting for block {}", before + 1);
            let proof = across(client, chain, async |it| next(it, chain, before + 1).await);
            output.block(&BlockStatus::ruled(&waiting(what, proof).await?))?;
        }
        Ok(())
    })
}

/// Begins `read` again in each epoch at which the chain arrives.
async fn across<T>(
    client: &mut Client,
    chain: &ChainName,
    read: impl AsyncFn(&Client) -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        let answer = async {
            match read(client).await {
                Err(error) if error.code() == Some(Code::Moved) => std::future::pending().await,
                answer => answer,
            }
        };
        let arrival = async { client.wait_successor().await.wait_arrival(chain).await };
        let crossing = tokio::select! {
            answer = telling_outages(client, answer) => return answer,
            crossing = arrival => crossing,
        };
        *client = crossing.client;
    }
}

/// A watch whose output is not read, or whose machine sleeps, can fall behind what the network keeps.
async fn next(client: &Client, chain: &ChainName, number: u64) -> Result<Proof, Error> {
    let expiry = async {
        loop {
            tokio::time::sleep(PAUSE).await;
            match client.polling().final_block(chain, number).await {
                Err(error) if error.code() != Some(Code::Expired) => {}
                answer => return answer,
            }
        }
    };
    tokio::select! {
        proof = client.wait_final_block(chain, number) => Ok(proof),
        answer = expiry => answer,
    }
}
