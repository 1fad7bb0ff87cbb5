use crate::{
    network::{Network, telling_outages},
    output::waiting,
};
use futures::{FutureExt, Stream, StreamExt, stream};
use lattice_client::{Client, Code, Error, wire::BlockStatus};
use lattice_http::runs::with_runs;
use lattice_protocol::{ChainName, Proof};
use std::{cell::Cell, time::Duration};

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
        let (printed, last) =
            (Cell::new(after), after.saturating_add(args.count.unwrap_or(u64::MAX)));
        let print = async |client: &Client| {
            let mut proofs = std::pin::pin!(proofs(client, chain, printed.get(), last));
            let what = || format!("waiting for block {}", printed.get() + 1);
            while printed.get() < last
                && let Some(proof) = waiting(what, proofs.next()).await
            {
                if let Err(error) = output.block(&BlockStatus::ruled(&proof?)) {
                    return Ok(Err(error));
                }
                printed.set(printed.get() + 1);
            }
            Ok(Ok(()))
        };
        across(client, chain, print).await?
    })
}

fn proofs(
    client: &Client,
    chain: &ChainName,
    after: u64,
    last: u64,
) -> impl Stream<Item = Result<Proof, Error>> {
    let singles = move |first| stream::iter(first..=last).then(|it| next(client, chain, it));
    let run = move |first| {
        let (client, chain) = (client.clone(), chain.clone());
        let run =
            async move { client.final_run(&chain, first, (last - first).saturating_add(1)).await };
        (first < last).then(|| run.map(|all| all.into_iter().map(Ok).collect()).boxed())
    };
    with_runs(after.saturating_add(1), singles, run)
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
