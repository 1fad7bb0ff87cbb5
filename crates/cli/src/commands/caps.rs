use lattice_protocol::{Machines, Params};

/// The most that the registrar may allow a chain. They are part of the genesis.
#[derive(clap::Args)]
#[command(next_help_heading = "Caps on what the registrar may allow")]
pub struct Caps {
    /// Fuel for one block. More than the default has no effect
    #[arg(long, value_name = "N", default_value_t = Params::default().caps.fuel)]
    max_fuel: u64,
    /// Memory for one block
    #[arg(long, value_name = "BYTES", default_value_t = Params::default().caps.memory_bytes)]
    max_memory: u64,
    /// One bundle, up to 10 MiB
    #[arg(long, value_name = "BYTES", default_value_t = Params::default().caps.bundle_bytes)]
    max_bundle_bytes: u32,
    /// One module, up to 4 MiB
    #[arg(long, value_name = "BYTES", default_value_t = Params::default().module_bytes)]
    max_module_bytes: u32,
    /// All chains' module quotas together, up to 512 MiB. Each snapshot can be this large
    #[arg(long, value_name = "BYTES", default_value_t = Params::default().total_module_bytes)]
    total_module_bytes: u32,
    /// The cores that every validator has at least. All chains' reservations must fit them
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..),
          default_value_t = Machines::default().workers + Machines::SPARE_CORES)]
    cores: u32,
    /// The link that every validator has at least, each way
    #[arg(long, value_name = "MBIT_S", default_value_t = Machines::default().link_mbit)]
    link_mbit: u32,
    /// Blocks a second of all chains together
    #[arg(long, value_name = "N", default_value_t = Machines::default().blocks_per_s)]
    blocks_per_s: u32,
}

impl Caps {
    pub fn apply(&self, mut params: Params) -> Params {
        params.caps.fuel = self.max_fuel;
        params.caps.memory_bytes = self.max_memory;
        params.caps.bundle_bytes = self.max_bundle_bytes;
        params.module_bytes = self.max_module_bytes;
        params.total_module_bytes = self.total_module_bytes;
        let blocks_per_s = self.blocks_per_s;
        params.machines = Machines { blocks_per_s, ..Machines::new(self.cores, self.link_mbit) };
        params
    }
}
