//! Lists the fields of the policy's `Config` for `--set`, so that a new one needs no change here
//! and the validator needs no parser for them.

use std::{env, fs, path::Path};

const CONFIG: &str = "../../crates/policy/src/config.rs";

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={CONFIG}");
    let source = fs::read_to_string(CONFIG)?;
    let from_start = source.lines().skip_while(|line| *line != "pub struct Config {");
    let body = from_start.take_while(|line| *line != "}");
    let fields = body.filter_map(|line| line.strip_prefix("    pub ")?.split_once(':'));
    let names: Vec<_> = fields.map(|(name, _)| name).collect();
    let folder = env::var_os("OUT_DIR").expect("Cargo sets it");
    fs::write(Path::new(&folder).join("fields.rs"), format!("fields!({})", names.join(", ")))
}
