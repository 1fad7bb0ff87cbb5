use anyhow::{Context, ensure};
use lattice_protocol::ChainName;
use std::{fs, path::PathBuf};

/// Make a Rust project for a new chain's rules, which builds and tests as it is
#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder. The chain is named after it
    folder: PathBuf,
}

macro_rules! from_chains {
    ($($path:literal),*) => {
        [$(($path, include_str!(concat!("../../../../../chains/", $path)))),*]
    };
}

/// The SDK is in no registry, so the project gets a copy.
const FILES: &[(&str, &str)] = &from_chains![
    "template/Cargo.toml",
    "template/README.md",
    "template/src/lib.rs",
    "rules-sdk/Cargo.toml",
    "rules-sdk/src/crypto.rs",
    "rules-sdk/src/curves.rs",
    "rules-sdk/src/curves_native.rs",
    "rules-sdk/src/guest.rs",
    "rules-sdk/src/lib.rs",
    "rules-sdk/src/mail.rs",
    "rules-sdk/src/mail_imports.rs",
    "rules-sdk/src/mail_native.rs",
    "rules-sdk/src/native.rs"
];

/// Its profiles are those of our own rules.
const WORKSPACE: &str = include_str!("../../../../../chains/Cargo.toml");

pub fn run(Args { folder }: Args) -> anyhow::Result<()> {
    let shown = folder.display();
    let whole = std::path::absolute(&folder)?;
    let name = whole.file_name().unwrap_or_default().to_string_lossy();
    name.parse::<ChainName>().with_context(|| format!("a chain cannot be named {name:?}"))?;
    ensure!(name.starts_with(|c: char| c.is_alphabetic()), "a package's name begins with a letter");
    fs::create_dir_all(&folder).with_context(|| format!("cannot make {shown}"))?;
    ensure!(fs::read_dir(&folder)?.next().is_none(), "{shown} is not empty");

    let profiles = &WORKSPACE[WORKSPACE.find("[profile").unwrap_or(WORKSPACE.len())..];
    for &(path, text) in FILES.iter().chain(&[(".gitignore", "/target\n")]) {
        let mut text = text
            .replace("chain-template", &name)
            .replace("chain_template", &name.replace('-', "_"));
        if path == "template/Cargo.toml" {
            text = format!("{}\n[workspace]\n\n{profiles}", text.replace("../", ""));
        }
        let file = folder.join(path.trim_start_matches("template/"));
        fs::create_dir_all(file.parent().unwrap_or(&folder))?;
        fs::write(&file, text).with_context(|| format!("cannot write {}", file.display()))?;
    }
    eprintln!(
        "made {name}. Its rules are in {shown}/src/lib.rs, and {shown}/README.md has the next steps"
    );
    Ok(())
}
