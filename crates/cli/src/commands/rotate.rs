use crate::filing::Home;
use anyhow::ensure;
use lattice_node::keyfile;
use lattice_protocol::{
    Seed,
    turn::{Card, Plan, Wish},
};

/// Take a new key at a turn. Back up HOME/next.key, which this makes
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: Home,
}

pub fn run(Args { home }: Args) -> anyhow::Result<()> {
    let operator = home.open()?;
    let (path, epoch) = (operator.layout.next_key(), operator.client.validator_set());
    let is_seated = |seed: &Seed| epoch.index_of(&seed.identity().public()).is_some();
    // A key that has no seat yet may be in a turn that has begun, so it is never replaced.
    let next = match operator.next_seed()? {
        Some(waiting) if !is_seated(&waiting) => waiting,
        last => {
            ensure!(
                is_seated(&operator.seed),
                "{} in epoch {}",
                if last.is_some() {
                    "your service must first take its seat"
                } else {
                    "your key has no seat"
                },
                epoch.epoch()
            );
            if let Some(seated) = last {
                let own = &operator.layout.config.keys;
                ensure!(
                    keyfile::read_seed(own, operator.passphrase.as_deref())? == seated,
                    "your last rotation has not ended: {} has your seat, and replaces {} once the old \
                     key's epoch has retired. Only a ceremony gives you another key sooner",
                    path.display(),
                    own.display()
                );
                std::fs::remove_file(&path)?;
            }
            let seed = Seed::random(&mut rand::rng());
            keyfile::write(&path, &seed, operator.passphrase.as_deref())?;
            seed
        }
    };
    operator.layout.note_leaving(false)?;
    let key = next.identity().public();
    operator.request(
        |present, _| Wish::Rotate(Card::replacing(&next, present.identity().public()).into()),
        |own, _| matches!(&own.plan, Plan::Rotate(card) if card.identity == key),
        |epoch| epoch.index_of(&key).is_some(),
    )?;
    println!("{key} takes your seat at a turn; back up {} now", path.display());
    Ok(())
}
