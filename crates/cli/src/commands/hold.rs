use crate::filing::Home;
use lattice_protocol::turn::Wish;

/// Ask that no turn goes on, as when you doubt an admission. It takes over a third of the validators
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: Home,
    /// Let turns go on again
    #[arg(long)]
    undo: bool,
}

pub fn run(Args { home, undo }: Args) -> anyhow::Result<()> {
    home.open()?.request(|_, _| Wish::Hold(!undo), |own, _| own.holds != undo, |_| false)?;
    println!(
        "you hold {}; `lattice roll` shows who does",
        if undo { "no turn up" } else { "turns up" }
    );
    Ok(())
}
