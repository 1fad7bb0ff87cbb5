//! The commands `prove` and `verify`.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use lattice_payments::rules::{Address, Transfer};
use lattice_payments::{Payment, Receipt};
use lattice_protocol::{BlockId, ChainName, ValidatorSet, parse_exactly};
use serde_json::json;

use crate::{Connection, Report, Say, account, write};

/// Write a receipt: a file that proves one payment to anybody who has the genesis
#[derive(clap::Args)]
pub struct Prove {
    /// The id of the final block that holds the payment
    block: BlockId,
    /// Which of the block's transfers, from 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    transfer: usize,
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

/// Check a receipt offline, and print its payment. Each payment passes only once
#[derive(clap::Args)]
pub struct Verify {
    receipt: PathBuf,
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// The chain whose money counts
    #[arg(long, default_value = "payments")]
    chain: ChainName,
    /// Pass only a payment from this account
    #[arg(long, value_name = "ACCOUNT", value_parser = account)]
    from: Option<Address>,
    /// Pass only a payment to this account
    #[arg(long, value_name = "ACCOUNT", value_parser = account)]
    to: Option<Address>,
    /// Pass only a payment of this amount
    #[arg(long)]
    amount: Option<u64>,
    /// The folder that records the payments that have passed [default: ~/.lattice-payments/accepted]
    #[arg(long, value_name = "DIR", env = "PAYMENTS_ACCEPTED")]
    accepted: Option<PathBuf>,
    /// Neither read nor change that record. This does not show that the payment is new
    #[arg(long)]
    no_record: bool,
}

impl Prove {
    pub async fn run(self) -> Result<Report> {
        let receipt = self.connection.open()?.receipt(self.block, self.transfer).await?;
        let payment = receipt.claim()?;
        write(&self.out, &serde_json::to_vec(&receipt)?)?;
        Ok(report(&receipt, &payment))
    }
}

impl Verify {
    pub fn run(self, say: impl Say) -> Result<()> {
        let read = |path: &PathBuf| {
            lattice_files::read_text(path)
                .with_context(|| format!("cannot read {}", path.display()))
        };
        let network = ValidatorSet::from_json(read(&self.genesis)?.as_bytes())?;
        network.genesis().check_possession()?;
        // The parser quotes the file, whose maker must not steer the terminal.
        let receipt: Receipt = parse_exactly(read(&self.receipt)?.as_bytes())
            .map_err(|why| anyhow!("this is not a receipt: {}", why.escape_debug()))?;
        let payment = receipt.verify(&network, &self.chain)?;
        let (Transfer { from, to, amount, .. }, report) =
            (&payment.transfer, report(&receipt, &payment));
        let is_meant = self.from.is_none_or(|it| it == *from)
            && self.to.is_none_or(|it| it == *to)
            && self.amount.is_none_or(|it| it == *amount);
        ensure!(is_meant, "the receipt is of another payment: {}", report.0);
        if self.no_record {
            return Ok(say(report)?);
        }
        // In the working directory, a receipt would pass again from any other.
        let home = || Some(std::env::home_dir()?.join(".lattice-payments/accepted"));
        let folder = self.accepted.or_else(home).context("there is no home, so give --accepted")?;
        Ok(payment.accept(&self.chain, &folder, || say(report))?)
    }
}

fn report(receipt: &Receipt, Payment { currency, transfer }: &Payment) -> Report {
    let [currency, from, to] = [currency, &transfer.from, &transfer.to].map(hex::encode);
    let (Transfer { amount, nonce, .. }, header) = (transfer, &receipt.proof.header);
    let (chain, number, id) = (&header.chain, header.number, header.id());
    (
        format!("{from} paid {amount} to {to}, with nonce {nonce}, in block {number} of {chain}"),
        json!({
            "from": from, "to": to, "amount": amount, "nonce": nonce,
            "currency": currency, "chain": chain, "number": number, "id": id,
        }),
    )
}
