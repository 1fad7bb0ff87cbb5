//! `docs/upgrading.md` has the procedure.

mod home;
mod join;
mod request;
mod served;
mod status;
mod withdraw;

/// Change the validators
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Each operator: attend the ceremony of `lattice ceremony plan --follows`, endorse its result,
    /// and run your validator of the next epoch. It can be stopped and run again at any time
    Join(Box<join::Join>),
    /// Take your validator's endorsement back
    Withdraw(withdraw::Withdraw),
    /// Show what is proposed, who is missing, and when the old validators may switch off
    Status(status::Status),
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.step {
        Step::Join(args) => args.run(),
        Step::Withdraw(args) => args.run(),
        Step::Status(args) => status::run(&args),
    }
}
