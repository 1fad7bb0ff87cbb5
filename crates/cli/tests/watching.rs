//! The doctor, the dashboard and the alerts, against running validators.

mod common;

use common::{Network, eventually, get};
use lattice_node::doctor::{Metrics, SYMPTOMS};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

const DASHBOARD: &str = include_str!("../../../deploy/grafana.json");
const ALERTS: &str = include_str!("../../../deploy/alerts.yml");

#[test]
fn every_metric_that_is_named_anywhere_exists() {
    serde_json::from_str::<Value>(DASHBOARD).unwrap();
    let words = [DASHBOARD, ALERTS].into_iter().flat_map(|text| {
        text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_')
    });
    let mut names: Vec<_> =
        words.filter(|word| word.starts_with("lattice_") || word.starts_with("runtime_")).collect();
    assert!(names.len() > 40);
    names.extend(SYMPTOMS.map(|symptom| symptom.0));

    let network = Network::found();
    let mut running = network.start_all();
    let text = get(network.configs[0].api, "/metrics").unwrap();
    let metrics = Metrics::parse(&text);
    names.retain(|name| metrics.get(name).is_none());
    assert!(
        names.iter().all(|it| it.starts_with("lattice_service_")),
        "a validator has no {names:?}"
    );

    running[0].terminate();
    network.configs[0].save(&network.dir.path().join("config.toml")).unwrap();
    running[0] =
        common::Running(common::lattice().arg("run").arg(network.dir.path()).spawn().unwrap());
    common::eventually(&format!("a service has {names:?}"), || {
        let metrics = Metrics::parse(&get(network.configs[0].api, "/metrics")?);
        names.iter().all(|name| metrics.get(name).is_some()).then_some(())
    });

    // Bug 1946.
    let served = text.lines().filter_map(|line| line.split(['{', ' ']).next());
    let losses = served.filter(|name| name.ends_with("_damaged_total"));
    for name in losses.chain(["lattice_files_missing"]) {
        assert!(ALERTS.contains(&format!("{name} > 0")), "no alert has {name}");
    }
}

/// The first finding of `check`, as its grade and its words.
fn finding<'a>(report: &'a Value, check: &str) -> (&'a str, &'a str) {
    let findings = report["findings"].as_array().unwrap();
    let finding = findings.iter().find(|finding| finding["check"] == check).expect(check);
    (finding["grade"].as_str().unwrap(), finding["found"].as_str().unwrap())
}

#[test]
fn the_doctor_tells_a_healthy_validator_from_a_lonely_one_and_a_dead_one() {
    let network = Network::found();
    let doctor = |more: &[&str]| {
        let output = network.command("doctor", 0).arg("--json").args(more).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["passed"], output.status.success());
        report
    };
    let mut running = network.start_all();
    // One that starts after the others have begun must first show that it lacks nothing.
    eventually("it is whole", || {
        network.status(0).filter(|s| s["validator"]["chunks_missing"] == 0)
    });
    let report = doctor(&[]);
    for check in ["keys", "clock", "duties"] {
        assert_eq!(finding(&report, check).0, "ok", "{report:#}");
    }
    assert!(finding(&report, "peers").1.starts_with("4 of 4"), "{report:#}");
    assert!(finding(&report, "space").1.contains("1 chains"), "{report:#}");
    assert!(finding(&report, "disk").1.contains("a sync takes"), "{report:#}");
    assert!(finding(&report, "votes").1.contains("at height"), "{report:#}");

    running.truncate(2);
    eventually("it notices", || network.status(0).filter(|s| s["validator"]["peers"] == 1));
    let report = doctor(&[]);
    assert_eq!(finding(&report, "peers").0, "fail");
    let why = "it is connected to 1 peers, and a quorum takes 2";
    assert_eq!(finding(&report, "votes"), ("fail", why));

    running.clear();
    let report = doctor(&["--rules-ms", "11000"]);
    assert!(finding(&report, "votes").1.contains("no validator answers"));
    assert_eq!((finding(&report, "cpu").0, &report["passed"]), ("fail", &false.into()));
}

/// Bug 240.
#[test]
fn the_doctor_fails_closed_ports_and_checkers_without_cores() {
    let mut network = Network::found();
    let hidden = &mut network.configs[2];
    (hidden.listen, hidden.api) = (common::free_address(), common::free_address());
    let _running: Vec<_> = (0..4).map(|n| network.start(n)).collect();
    eventually("3 has all", || network.status(3).filter(|s| s["validator"]["peers"] == 3));
    network.configs[2].checkers = Some(1024);
    for (n, grades) in [(3, ["ok", "ok", "warn"]), (2, ["fail"; 3])] {
        let output = network.command("doctor", n).arg("--json").output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let found = ["listen", "api", "checkers"].map(|check| finding(&report, check).0);
        assert_eq!(found, grades, "{report:#}");
    }
}

#[test]
fn the_doctor_does_not_take_another_validator_on_its_port_for_its_own() {
    let mut network = Network::found();
    let _running: Vec<_> = (1..4).map(|n| network.start(n)).collect();
    network.wait_until_synced(1);
    network.configs[0].api = network.configs[1].api;
    let output = network.command("doctor", 0).arg("--json").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let (grade, found) = finding(&report, "votes");
    assert!(grade == "fail" && found.contains("answers at"), "{report:#}");
}

/// Bug 205.
#[test]
fn a_doctor_without_the_passphrase_tells_its_validator_from_another() {
    let mut network = Network::found();
    let _running: Vec<_> = (1..4).map(|n| network.start(n)).collect();
    network.wait_until_synced(1);
    network.configs[0].api = network.configs[1].api;
    let locked = network.log(9);
    lattice_node::keyfile::write(&locked, &"a secret", Some("a passphrase")).unwrap();
    for n in [0, 1] {
        network.configs[n].keys = locked.clone();
        let output = network.command("doctor", n).arg("--json").output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(finding(&report, "keys").0, "warn", "{report:#}");
        let is_another = finding(&report, "votes").1.contains("validator 1 answers at");
        assert_eq!(is_another, n == 0, "{report:#}");
    }
}

/// Bug 205.
#[test]
fn the_status_does_not_count_a_validator_at_whose_address_another_answers() {
    let mut network = Network::found();
    network.configs[1].api = network.configs[0].api;
    let _running: Vec<_> = (1..4).map(|n| network.start(n)).collect();
    network.wait_until_synced(1);
    let report: Value = eventually("the others answer", || {
        let mut command = common::lattice();
        command.args(["status", "--json", "--genesis"]).arg(&network.configs[0].genesis);
        let report: Value = serde_json::from_slice(&command.output().unwrap().stdout).ok()?;
        (report["validators"]["silent"].as_array()?.last()? == 1).then_some(report)
    });
    assert_eq!(report["validators"]["silent"], serde_json::json!([0, 1]), "{report:#}");
}

#[test]
fn a_validator_writes_no_more_to_a_file_that_is_replaced_under_it() {
    let network = Network::found();
    let mut running = network.start_all();
    let folder = network.configs[0].data.join("chunks");
    let (segment, copy) = (folder.join("0000000000"), network.log(9));
    eventually("it begins another segment", || {
        std::fs::copy(&segment, &copy).unwrap();
        std::fs::rename(&copy, &segment).unwrap();
        folder.join("0000000100").exists().then_some(())
    });
    assert!(running[0].0.try_wait().unwrap().is_none());
}

#[test]
fn a_validator_stops_if_its_record_of_votes_is_replaced_under_it() {
    let network = Network::found();
    let mut running = network.start_all();
    let (folder, copy) = (network.configs[0].data.join("log-record"), network.log(9));
    let status = eventually("it stops", || {
        for file in std::fs::read_dir(&folder).unwrap().flatten() {
            // The validator may have just moved on to the next file.
            _ = std::fs::copy(file.path(), &copy).and_then(|_| std::fs::rename(&copy, file.path()));
        }
        running[0].0.try_wait().unwrap()
    });
    let log = std::fs::read_to_string(network.log(0)).unwrap();
    assert!(status.code() == Some(1) && log.contains("record of votes was replaced"), "{log}");
}

/// Bug 126.
#[test]
fn a_validator_writes_no_more_relay_blocks_to_a_file_that_is_replaced_under_it() {
    let network = Network::found();
    let mut running = network.start_all();
    let folder = network.configs[0].data.join("log-blocks");
    let (segment, copy) = (folder.join("0000000000"), network.log(9));
    eventually("it begins another segment", || {
        std::fs::copy(&segment, &copy).unwrap();
        std::fs::rename(&copy, &segment).unwrap();
        folder.join("0000000100").exists().then_some(())
    });
    assert!(running[0].0.try_wait().unwrap().is_none());
}

/// Bug 126. The new folder is empty, so no name in it is one that the validator has seen.
#[test]
fn a_validator_whose_folder_is_swapped_writes_its_record_there_and_stops() {
    let network = Network::found();
    let mut running = network.start_all();
    let data = &network.configs[0].data;
    std::fs::rename(data, network.log(9)).unwrap();
    std::fs::create_dir_all(data).unwrap();
    let status = eventually("it stops", || running[0].0.try_wait().unwrap());
    assert_eq!(status.code(), Some(1));
    for folder in ["log-record", "log-blocks"] {
        assert!(std::fs::read_dir(data.join(folder)).unwrap().count() > 0, "{folder}");
    }
}

/// Every file below `folder`, with its contents.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let below = |path: PathBuf| match std::fs::read(&path) {
        Ok(bytes) => [(path, bytes)].into(),
        Err(_) => contents(&path),
    };
    std::fs::read_dir(folder).unwrap().flat_map(|entry| below(entry.unwrap().path())).collect()
}

/// Bug 204. It finds the stores by their files, so that a new one cannot be forgotten.
#[test]
fn a_start_that_refuses_any_stores_version_leaves_all_data_as_it_is() {
    let network = Network::found();
    network.start_all().clear();
    let data = &network.configs[0].data;
    let is_segment = |name: &str| name.len() == 10 && name.ends_with("00");
    let mut segments = contents(data);
    segments.retain(|path, bytes| {
        is_segment(path.file_name().unwrap().to_str().unwrap()) && bytes.len() >= 4096
    });
    assert!(segments.len() >= 8, "{:?}", segments.keys());
    for (path, sound) in segments {
        // The header ends with the version, and then has its CRC-32C.
        let mut bytes = sound.clone();
        bytes[7] += 1;
        let shift = |crc: u32, _| (crc >> 1) ^ (0x82f6_3b78 * (crc & 1));
        let crc =
            !bytes[..8].iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift));
        bytes[8..12].copy_from_slice(&crc.to_be_bytes());
        std::fs::write(&path, bytes).unwrap();
        std::fs::write(network.log(0), "").unwrap();
        let (before, mut refused) = (contents(data), network.start(0));
        eventually("it stops", || refused.0.try_wait().unwrap());
        let log = std::fs::read_to_string(network.log(0)).unwrap();
        assert!(log.contains("has format version"), "{log}");
        assert!(contents(data) == before, "the refused start has written: {}", path.display());
        std::fs::write(path, sound).unwrap();
    }
}

/// Bug 174. A link stands in for the mount, since it too changes in one step.
#[test]
fn a_validator_that_started_before_its_disk_came_leaves_that_disk_alone() {
    let network = Network::found();
    let mut running = network.start_all();
    running[0].terminate();
    let (data, [disk, bare, link]) = (&network.configs[0].data, [7, 8, 9].map(|n| network.log(n)));
    let lead_to = |folder: &Path| {
        std::os::unix::fs::symlink(folder, &link).unwrap();
        std::fs::rename(&link, data).unwrap();
    };
    std::fs::rename(data, &disk).unwrap();
    std::fs::create_dir(&bare).unwrap();
    lead_to(&bare);
    let before = contents(&disk);
    running[0] = network.start(0);
    network.wait_until_synced(0);
    lead_to(&disk);
    let status = eventually("it stops", || running[0].0.try_wait().unwrap());
    assert_eq!(status.code(), Some(1));
    assert!(contents(&disk) == before, "it has changed the disk");
    running[0] = network.start(0);
    network.wait_until_synced(0);
}

/// Bug 174. Without a mark, a validator that starts before this disk comes would overwrite it.
#[test]
fn a_validator_marks_its_folder_again_if_the_marks_are_removed() {
    let network = Network::found();
    let _running = network.start_all();
    let marks = || {
        let files = std::fs::read_dir(&network.configs[0].data).unwrap().flatten();
        files.filter(|file| file.file_name().to_string_lossy().starts_with("start."))
    };
    marks().collect::<Vec<_>>().iter().for_each(|mark| std::fs::remove_file(mark.path()).unwrap());
    eventually("it has a mark again", || marks().next());
}

/// Bug 188. It writes its record of votes there again, which no other validator may take for its own.
#[test]
fn a_folder_that_was_emptied_under_a_validator_is_still_refused_to_another() {
    let mut network = Network::found();
    let mut running = network.start_all();
    let data = network.configs[0].data.clone();
    let marks = |prefix: &'static str| {
        let files = std::fs::read_dir(&data).unwrap().flatten();
        files.filter(move |file| file.file_name().to_string_lossy().starts_with(prefix))
    };
    for mark in Vec::from_iter(marks("belongs-to.").chain(marks("start."))) {
        std::fs::remove_file(mark.path()).unwrap();
    }
    eventually("it has a start's mark again", || marks("start.").next());
    running.clear();
    network.configs[1].data = data;
    let mut other = network.start(1);
    eventually("it stops", || {
        assert!(network.status(1).is_none(), "it runs on another's data");
        other.0.try_wait().unwrap()
    });
    let log = std::fs::read_to_string(network.log(1)).unwrap();
    assert!(log.contains("belongs to another validator"), "{log}");
}

/// Bug 127. The others are down, so the validator does not fill its record and begin another.
#[test]
fn a_validator_writes_its_record_of_votes_again_if_that_is_removed_under_it() {
    let network = Network::found();
    let mut running = network.start_all();
    running.truncate(1);
    let folders = ["log-record", "log-record-copy"].map(|name| network.configs[0].data.join(name));
    let files = |folder| std::fs::read_dir(folder).unwrap().flatten();
    folders.iter().flat_map(files).for_each(|file| _ = std::fs::remove_file(file.path()));
    eventually("both files are back", || {
        folders.iter().all(|folder| files(folder).count() > 0).then_some(())
    });
}

/// Bug 140. A killed `rsync` leaves such a file. Each start lists every folder.
#[test]
fn a_strangers_file_in_a_stores_folder_does_not_stop_a_validator() {
    let network = Network::found();
    let mut running = network.start_all();
    running[0].terminate();
    for folder in std::fs::read_dir(&network.configs[0].data).unwrap().flatten() {
        if folder.path().is_dir() {
            std::fs::write(folder.path().join(".0000000000.AbCdEf"), "half a copy").unwrap();
            std::fs::create_dir(folder.path().join("old")).unwrap();
        }
    }
    running[0] = network.start(0);
    eventually("it votes again", || {
        assert!(running[0].0.try_wait().unwrap().is_none(), "it has stopped");
        network.status(0).filter(|status| status["synced"] == true)
    });
}

/// Bug 141. A validator that starts on a directory which was not founded is fenced.
#[test]
fn init_founds_the_directory_that_the_validator_will_use() {
    let (network, home) = (Network::found(), tempfile::tempdir().unwrap());
    let (home, config) = (home.path(), &network.configs[0]);
    std::fs::copy(&config.genesis, home.join("genesis.json")).unwrap();
    std::fs::copy(&config.keys, home.join("validator.key")).unwrap();
    let mut init = common::lattice();
    let output =
        init.arg("init").arg(home).env("LATTICE_DATA", home.join("other")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(home.join("other/log-record").exists() && !home.join("data").exists());
}
