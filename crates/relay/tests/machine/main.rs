//! The state machine and the pool, with real keys and signatures.

mod approval;
mod capacity;
mod chain_updates;
mod changes;
mod disputes;
mod draws;
mod first_leaders;
mod hostile;
mod inclusion;
mod lapses;
mod links;
mod long_trials;
mod mail;
mod meter;
mod old_queues;
mod old_records;
mod orders;
mod overtaken;
mod places;
mod pool;
mod pool_order;
mod roll;
mod seats;
mod shortage;
mod tenants;
mod terms;
mod ticks;
mod version_4;

use lattice_protocol::{Candidate, Entry, RulingKind, Serial, ValidatorIndex, Verdict};
use lattice_relay::{Applied, Rejection, testing::Net};

fn entry(candidate: Candidate) -> Entry {
    Entry::Candidate(Box::new(candidate))
}

fn certificate(net: &Net, serial: Serial, signers: &[ValidatorIndex]) -> Entry {
    Entry::Certificate(net.certificate_of(serial, signers))
}

fn rulings(applied: &Applied) -> Vec<(Serial, RulingKind)> {
    applied.ruled.iter().map(|ruled| (ruled.ruling.serial, ruled.ruling.kind)).collect()
}

#[track_caller]
fn rejection(net: &Net, entry: Entry) -> Rejection {
    net.try_step(&[entry]).expect_err("the entry should be rejected")
}

fn votes(
    net: &Net,
    voters: impl IntoIterator<Item = ValidatorIndex>,
    serial: Serial,
    verdict: Verdict,
) -> Vec<Entry> {
    voters.into_iter().map(|v| net.votes(v, &[(serial, verdict)])).collect()
}

/// Everyone who has not voted finds the block invalid.
fn convict(net: &mut Net, serial: Serial) -> Applied {
    let mut voters: Vec<_> = net.everyone().filter(|&v| !net.block(serial).has_voted(v)).collect();
    voters.sort_by_key(|&v| !net.state.may_accuse(v));
    net.step(&votes(net, voters, serial, Verdict::Invalid))
}

fn blocks_may_lift(net: &Net, entry: &Entry) -> bool {
    let Entry::ChainUpdate(signed) = entry else { panic!("it is no chain update") };
    net.state.blocks_may_lift(&net.validator_set, signed)
}
