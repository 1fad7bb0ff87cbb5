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

/// The simulator is milder than a real network (bug 49).
#[test]
fn ci_plays_every_behaviour_on_real_processes() {
    let steps = include_str!("../../../../.ci/run");
    assert!(steps.contains("scenarios/attacks/*.toml"), "CI does not play the attacks");
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/attacks");
    let files = std::fs::read_dir(folder).unwrap();
    let played: String =
        files.map(|it| std::fs::read_to_string(it.unwrap().path()).unwrap()).collect();
    // The error lists them all, which `Behaviour::ALL` does not.
    let error =
        toml::Value::from("?").try_into::<lattice_adversary::Behaviour>().unwrap_err().to_string();
    let behaviours: Vec<_> = error.split('`').skip(3).step_by(2).collect();
    assert!(behaviours.len() >= 26, "{error}");
    for behaviour in behaviours {
        assert!(played.contains(&format!("{behaviour:?}")), "no attack has {behaviour}");
    }
}

/// A plan of that kind found bug 810.
#[test]
fn ci_plays_the_long_plans_of_faults() {
    let steps = include_str!("../../../../.ci/run");
    assert!(steps.contains("testing/promises/check.py"), "CI plays no act");
}

/// Without names, the script plays them all. That takes hours.
#[test]
#[should_panic(expected = "CI leaves acts out")] // Open bug 49.
fn ci_plays_every_plan_of_faults() {
    let steps = include_str!("../../../../.ci/run");
    assert!(
        steps.lines().any(|it| it.ends_with("testing/promises/check.py")),
        "CI leaves acts out"
    );
}
