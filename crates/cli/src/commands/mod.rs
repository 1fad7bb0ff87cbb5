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

mod audit;
mod caps;
mod ceremony;
mod chain;
mod change;
mod consent;
mod devnet;
mod doctor;
mod drill;
mod fetch;
mod follow;
mod gateway;
mod init;
mod keygen;
mod migrate;
mod relocate;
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
    Validator => validator,
    Doctor => doctor,
    Change => change,
    Move => relocate,
    Migrate => migrate,
    Consent => consent,
}
