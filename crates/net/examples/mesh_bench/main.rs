//! Measures the mesh with one process for each validator, on loopback (Linux only).
//!
//!     cargo run --release -p lattice-net --example mesh_bench -- --nodes 600

mod driver;
mod node;

use lattice_net::mesh;

fn main() -> anyhow::Result<()> {
    driver::main(|context, address, config| {
        Ok(mesh::start(context, mesh::listen(address)?, config)?)
    })
}
