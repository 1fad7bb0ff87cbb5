//! Whether this machine is what the genesis says that every validator has. The registrar grants as
//! much work as such machines can end in time.

use super::{Finding, Grade, median};
use crate::Config;
use lattice_protocol::Machines;
use std::{fs, thread};

/// Each takes about a millisecond.
const SAMPLES: usize = 200;

pub fn examine(stated: Machines, config: &Config) -> Vec<Finding> {
    let (checkers, cores) = (config.checker_count(), config.checkers_with_a_core());
    let mut findings = vec![self::checkers(stated, checkers, cores), speed(stated, worth(cores))];
    findings.extend(fastest_card_mbit().map(|mbit| link(stated, mbit)));
    findings
}

fn checkers(Machines { workers, .. }: Machines, checkers: usize, cores: usize) -> Finding {
    let found = format!(
        "it has {checkers} checkers, {cores} with a core, and the genesis counts on {workers}"
    );
    let advice = if checkers > cores {
        "lower `checkers` to the number of cores; more take memory, and check no faster"
    } else {
        "give it a core for each, or a flood of disputes may take over a minute to end"
    };
    Finding::new("checkers", Grade::of(cores < workers as usize, checkers > cores), found, advice)
}

/// How many reference cores these are worth when all run at once, since two may share a physical one.
fn worth(cores: usize) -> f64 {
    let speed = || {
        let samples = (0..SAMPLES).map(|_| (1000.0 / lattice_sandbox::slowness()) as u64);
        median(samples.collect()).unwrap_or(0) as f64 / 1000.0
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..cores).map(|_| scope.spawn(speed)));
        threads.into_iter().flat_map(|thread| thread.join()).sum()
    })
}

fn speed(Machines { workers, .. }: Machines, worth: f64) -> Finding {
    let found = format!(
        "its checkers together are worth {worth:.1} reference cores, and the genesis counts on {workers}"
    );
    let advice = "give it more or faster cores, and raise `checkers` to match";
    Finding::new("speed", Grade::of(worth < workers.into(), false), found, advice)
}

/// Most virtual cards, and other systems than Linux, do not say.
fn fastest_card_mbit() -> Option<u32> {
    let cards = fs::read_dir("/sys/class/net").ok()?.flatten().map(|card| card.path());
    let real = cards.filter(|card| card.join("device").exists());
    real.filter_map(|card| fs::read_to_string(card.join("speed")).ok()?.trim().parse().ok()).max()
}

fn link(Machines { link_mbit, .. }: Machines, card_mbit: u32) -> Finding {
    let found = format!(
        "its fastest network card carries {card_mbit} Mbit/s, and the genesis counts on {link_mbit}; \
         the line behind it was not measured"
    );
    let advice = "give it a faster link, or a flood of disputes may take over a minute to end";
    Finding::new("link", Grade::of(card_mbit < link_mbit, false), found, advice)
}

#[cfg(test)]
#[test]
fn slow_cores_and_a_thin_link_are_warned_of() {
    let stated = Machines::new(8, 500);
    assert_eq!([5.9, 6.0].map(|worth| speed(stated, worth).grade), [Grade::Warn, Grade::Ok]);
    assert_eq!([100, 1000].map(|mbit| link(stated, mbit).grade), [Grade::Warn, Grade::Ok]);
    assert!(worth(1) > 0.0);
}
