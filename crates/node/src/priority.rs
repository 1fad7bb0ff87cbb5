//! Whether checks give way to other threads.
//!
//! Checks must not starve the relay chain. But at a low priority, any busy program on the machine
//! starves them in turn. So they give way only where they could take every core.

use crate::{Config, Parts, config::cores};
use lattice_net::Threads;

pub(crate) fn threads(config: &Config, parts: &Parts) -> std::io::Result<Threads> {
    let members = &parts.validator_set.genesis().validators;
    let addresses = Vec::from_iter(members.iter().map(|member| member.address.as_str()));
    let checkers = config.checker_count();
    match could_take_all(cores(), checkers, &addresses, parts.me.into()) {
        true => Threads::start_yielding(checkers),
        false => Threads::start(checkers),
    }
}

/// Validators at one host, as in a drill, count as sharing its cores.
fn could_take_all(cores: usize, checkers: usize, addresses: &[&str], me: usize) -> bool {
    let host = |at: usize| addresses[at].rsplit_once(':').map(|(host, _)| host);
    checkers * (0..addresses.len()).filter(|&other| host(other) == host(me)).count() >= cores
}

#[cfg(test)]
#[test]
fn checks_give_way_only_where_they_could_take_every_core() {
    let addresses = ["a.example:1", "[::1]:1", "[::1]:2", "b.example:1"];
    assert!(!could_take_all(8, lattice_policy::default_checkers(8), &addresses, 0));
    assert!(could_take_all(8, 8, &addresses, 0));
    assert!(!could_take_all(8, 3, &addresses, 1));
    assert!(could_take_all(8, 4, &addresses, 1));
}
