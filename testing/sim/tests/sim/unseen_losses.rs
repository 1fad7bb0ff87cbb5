//! Bug 1021. A connection that breaks and comes back at once loses what was in flight, and neither
//! end need notice. So each step must repeat until it is done, whatever was lost.

use lattice_adversary::reflect::Kind;
use lattice_protocol::ValidatorIndex;
use lattice_sim::{Conduct, Fate, Setup, simulate};

/// Long enough for a small network's first teams of collectors to cover all of it.
const LOSS_MS: u64 = 20_000;

/// A bare quorum is up, so that every message counts. All of one kind are lost for a while.
fn recovers(validators: ValidatorIndex, lost: &'static Kind) -> Result<(), String> {
    let setup = Setup { chains: vec![Conduct::Honest], ..Setup::new(1, validators) };
    let run = simulate(&setup, async |world| {
        world.run_heights(3).await;
        (0..(validators - 1) / 3).for_each(|down| world.machine(down).kill());
        world.produce();
        world.run_for(1000).await;
        world.net().surrender(move |packet| match Kind::of(packet.lane, &packet.bytes) {
            Some(kind) if kind.name == lost.name => Fate::Lose,
            _ => Fate::Deliver,
        });
        world.run_for(3000).await;
        world.producers.iter().for_each(|producer| producer.retire());
        world.run_for(LOSS_MS).await;
        world.net().release();
        world.expect("every block is final", 30_000, lattice_sim::World::is_settled).await;
    });
    run.map(drop).map_err(|failure| format!("{} among {validators}: {failure:?}", lost.name))
}

#[test]
fn lost_approvals_are_sent_again() {
    let approvals = Kind::all().iter().find(|kind| kind.name == "validator.Approvals");
    recovers(4, approvals.unwrap()).unwrap();
}

fn recovers_from_each_kind(validators: ValidatorIndex) {
    let failures = Kind::all().iter().filter_map(|kind| recovers(validators, kind).err());
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
#[ignore = "slow"]
fn four_make_up_for_the_loss_of_any_kind_of_message() {
    recovers_from_each_kind(4);
}

#[test]
#[ignore = "long"]
fn sixteen_make_up_for_the_loss_of_any_kind_of_message() {
    recovers_from_each_kind(16);
}
