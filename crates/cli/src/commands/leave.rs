use crate::filing::{Home, is_expected};
use anyhow::ensure;
use lattice_protocol::{
    ValidatorSet,
    turn::{Plan, Wish},
};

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
    let lacks_seat = |epoch: &ValidatorSet| keys.iter().all(|key| epoch.index_of(key).is_none());
    let client = &operator.client;
    ensure!(
        undo || !lacks_seat(client.validator_set())
            || !operator.runtime.block_on(is_expected(client, &keys)),
        "your key is admitted, and has no seat to give up yet. Keep your service running, and repeat this \
         once you have the seat, or once the registrar has run `lattice admit --undo`"
    );
    // The service ends only once it has no seat, so this can do no harm if the request fails.
    operator.layout.note_leaving(!undo)?;
    operator.request(
        |_, own| match own.plan {
            _ if !undo => Wish::Leave,
            Plan::Rotate(_) => Wish::Here,
            _ => Wish::Stay,
        },
        |own, _| (own.plan == Plan::Leave) != undo,
        |epoch| !undo && lacks_seat(epoch),
    )?;
    let size = client.validator_set().thresholds().size();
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
