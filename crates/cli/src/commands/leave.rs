use crate::filing::Home;
use lattice_protocol::turn::{Plan, Wish};

/// Give up your seat at a turn. Keep your service running: it ends by itself once it owes nothing
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: Home,
    /// Stay after all, unless that turn has begun
    #[arg(long)]
    undo: bool,
}

pub fn run(Args { home, undo }: Args) -> anyhow::Result<()> {
    let operator = home.open()?;
    let keys = operator.next_seed()?.into_iter().chain([operator.seed.clone()]);
    let keys = Vec::from_iter(keys.map(|seed| seed.identity().public()));
    // The service ends only once it has no seat, so this can do no harm if the request fails.
    operator.layout.note_leaving(!undo)?;
    operator.request(
        |_| if undo { Wish::Stay } else { Wish::Leave },
        |own, _| own.plan == if undo { Plan::Stay } else { Plan::Leave },
        |epoch| !undo && keys.iter().all(|key| epoch.index_of(key).is_none()),
    )?;
    let (client, size) = (&operator.client, operator.client.validator_set().thresholds().size());
    let least = operator.runtime.block_on(client.turn(|info| usize::from(info.roll.least)));
    match undo {
        false if least.is_ok_and(|least| size <= least) => {
            println!(
                "you leave only once another has joined, since {size} must stay; keep your service running"
            )
        }
        true => println!("you stay, unless a turn without you has begun"),
        false => println!("you leave; keep your service running until it ends by itself"),
    }
    Ok(())
}
