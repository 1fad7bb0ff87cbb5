//! The patches under `experiments/planted-bugs` quote lines of the code, and must follow when those
//! change.

use std::{fs, path::Path};

#[test]
fn every_planted_bug_still_finds_its_line() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let files = fs::read_dir(root.join("experiments/planted-bugs")).unwrap();
    let patches = files.map(|file| file.unwrap().path());
    let mut quoted = 0;
    for patch in patches.filter(|path| path.extension().is_some_and(|end| end == "patch")) {
        let mut source = String::new();
        for line in fs::read_to_string(&patch).unwrap().lines() {
            if let Some(file) = line.strip_prefix("--- a/") {
                source = fs::read_to_string(root.join(file)).unwrap();
            } else if let Some(old) = line.strip_prefix('-').filter(|old| !old.starts_with("-- ")) {
                assert!(source.lines().any(|line| line == old), "{patch:?} needs the line {old:?}");
                quoted += 1;
            }
        }
    }
    assert!(quoted >= 12);
}

/// The table in `experiments/mechanisms` says that this patch switches each mechanism off.
#[test]
#[ignore = "nearly every change moves a quoted line, so the long tier runs it"]
fn the_switches_of_the_mechanisms_still_find_their_lines() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let patch = fs::read_to_string(root.join("experiments/mechanisms/switches.patch")).unwrap();
    let mut source = String::new();
    for line in patch.lines() {
        if let Some(file) = line.strip_prefix("--- a/") {
            source = fs::read_to_string(root.join(file)).unwrap_or_default();
        } else if let Some(old) = line.strip_prefix('-').filter(|old| !old.starts_with("-- ")) {
            assert!(source.lines().any(|line| line == old), "the switches need the line {old:?}");
        }
    }
}

/// One of the ways in which the checks are milder than a real network.
#[test]
#[should_panic(expected = "CI plays one scenario")] // Open bug 49.
fn ci_plays_several_scenarios_on_real_processes() {
    let steps = include_str!("../../../../.ci/run");
    assert!(steps.matches("lattice drill ").count() > 1, "CI plays one scenario");
}
