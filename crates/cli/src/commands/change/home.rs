//! Where the next epoch's validator lives. Operators remove a retired home, so no later one lies in it.

use std::path::{Path, PathBuf};

/// The home called `name` that follows `former`, which is an absolute path.
pub fn beside(former: &Path, name: &str) -> PathBuf {
    // Earlier releases put each home inside the last, and all of those retire.
    let mut outermost = former;
    while let Some(parent) = outermost
        .parent()
        .filter(|parent| stem_of(outermost).is_empty() && parent.join("config.toml").exists())
    {
        outermost = parent;
    }
    match stem_of(outermost).as_str() {
        "" => outermost.with_file_name(name),
        stem => outermost.with_file_name(format!("{stem}.{name}")),
    }
}

/// A home's name without its epoch and plan.
fn stem_of(home: &Path) -> String {
    let name = home.file_name().unwrap_or_default().to_string_lossy();
    let is_ours = |(_, end): &(&str, &str)| {
        end.split_once('-')
            .is_some_and(|(epoch, plan)| epoch.parse::<u32>().is_ok() && plan.len() == 8)
    };
    let stem = name.rsplit_once("epoch-").filter(is_ours).map_or(&*name, |(stem, _)| stem);
    stem.trim_end_matches('.').into()
}

#[cfg(test)]
#[test]
fn no_home_lies_in_an_earlier_one() {
    let site = tempfile::tempdir().unwrap();
    for (former, next) in [
        ("a", "a.epoch-9-cccccccc"),
        ("b.epoch-2-bbbbbbbb", "b.epoch-9-cccccccc"),
        ("a/epoch-2-aaaaaaaa", "a.epoch-9-cccccccc"),
        ("a/epoch-2-aaaaaaaa/epoch-3-bbbbbbbb", "a.epoch-9-cccccccc"),
        ("newcomer/epoch-2-aaaaaaaa", "newcomer/epoch-9-cccccccc"),
        ("epoch-one", "epoch-one.epoch-9-cccccccc"),
    ] {
        let former = site.path().join(former);
        std::fs::create_dir_all(&former).unwrap();
        std::fs::write(former.join("config.toml"), "").unwrap();
        assert_eq!(beside(&former, "epoch-9-cccccccc"), site.path().join(next));
    }
}
