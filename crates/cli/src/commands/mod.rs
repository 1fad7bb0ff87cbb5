//! The subcommands. Each has an `Args` and a blocking `run`, and starts a runtime if it needs one.

/// Declares each module, its subcommand (whose help is the comment on its `Args`), and the call.
macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant(Box<$module::Args>),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => $module::run(*args),)*
                }
            }
        }
    };
}

mod accept;
mod admit;
mod audit;
mod caps;
mod ceremony;
mod chain;
mod change;
mod consent;
mod devnet;
mod dismiss;
mod doctor;
mod drill;
mod fetch;
mod follow;
mod gateway;
mod hold;
mod init;
mod join;
mod keygen;
mod leave;
mod migrate;
mod relocate;
mod roll;
mod rotate;
mod run;
mod status;
mod submit;
mod validator;
mod verify;
mod watch;

commands! {
    // Trying it out.
    Devnet => devnet,
    Drill => drill,
    Audit => audit,

    // For a chain's team.
    Keygen => keygen,
    Chain => chain,
    Gateway => gateway,
    Follow => follow,
    Submit => submit,
    Status => status,
    Watch => watch,
    Fetch => fetch,
    Verify => verify,

    // For a validator's operator.
    Ceremony => ceremony,
    Init => init,
    Run => run,
    Doctor => doctor,
    Roll => roll,
    Join => join,
    Leave => leave,
    Rotate => rotate,
    Accept => accept,
    Hold => hold,
    Validator => validator,
    Change => change,
    Move => relocate,
    Migrate => migrate,

    // For the registrar, beside `chain`.
    Admit => admit,
    Dismiss => dismiss,
    Consent => consent,
}
