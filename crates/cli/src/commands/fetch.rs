use crate::{network::Network, output::waiting};
use anyhow::{Context, ensure};
use lattice_protocol::BlockId;
use serde_json::json;
use std::{
    io::{IsTerminal, Write},
    path::PathBuf,
};

/// Fetch a saved block's bundle, or a final block's proof, and verify it
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: Network,
    id: BlockId,
    /// Fetch the finality proof, not the bundle
    #[arg(long)]
    proof: bool,
    /// Write it here, not to standard output
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let readable = !args.network.output().json && !std::io::stdout().is_terminal();
    ensure!(args.proof || args.out.is_some() || readable, "a bundle is binary: give --out FILE");
    args.network.run(async |client, output| {
        let bytes = if args.proof {
            let proof = client.proof(args.id).await?;
            let proof = client.anchored(&proof).await.unwrap_or_else(|why| {
                eprintln!(
                    "this proof verifies only with its own epoch's genesis or an earlier one: {why}"
                );
                proof
            });
            [serde_json::to_vec(&proof)?, vec![b'\n']].concat()
        } else {
            waiting(|| "rebuilding the bundle".into(), client.bundle(args.id)).await?.into()
        };
        let Some(path) = &args.out else {
            // The last bytes stay in a buffer, whose error at the exit would be dropped.
            let mut stdout = std::io::stdout();
            return Ok(stdout.write_all(&bytes).and_then(|()| stdout.flush())?);
        };
        lattice_files::write_output(path, &bytes)
            .with_context(|| format!("cannot write {}", path.display()))?;
        output.print(
            &json!({"id": args.id, "bytes": bytes.len(), "file": path}),
            format_args!("wrote {} verified bytes to {}", bytes.len(), path.display()),
        )
    })
}
