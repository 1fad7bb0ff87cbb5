use crate::{network::telling_outages, output::waiting, secrets};
use anyhow::ensure;
use lattice_node::{Identity, note_of_endorsing, read_predecessor};
use lattice_service::{Endorser, Layout, Phase};
use std::path::PathBuf;
use tokio::runtime::Runtime;

#[derive(clap::Args)]
pub struct Withdraw {
    /// The configuration of your validator in the present epoch
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Withdraw {
    pub fn run(self) -> anyhow::Result<()> {
        let layout = Layout::around(&self.config)?;
        layout.forget_ceremony()?;
        let config = layout.newest_config()?;
        let identity =
            Identity::new(read_predecessor(&config.genesis)?, secrets::read(&config.keys)?)?;
        let note = note_of_endorsing(&config.keys, &identity.validator_set);
        let endorser = Endorser::new(identity.me, identity.keys.seed.identity(), note);
        let client = config.client(identity.validator_set);
        let withdrawing = telling_outages(&client, endorser.endorse(&client, None, 0));
        let phase = Runtime::new()?.block_on(waiting(|| "withdrawing".into(), withdrawing))?;
        ensure!(phase != Phase::Closed, "this epoch has closed, and that cannot be undone");
        println!("validator {} endorses no successor", endorser.me);
        if phase == Phase::Adopted {
            println!("one is adopted already; it lapses unless enough of its validators run");
        }
        Ok(())
    }
}
