//! Approval through collectors, in whole networks. A low soundness setting lets the draw decide.

use lattice_adversary::Behaviour::{self, BackInvalid, Censor, NoShow, OverCall};
use lattice_net::Lane;
use lattice_policy::Config;
use lattice_protocol::decode;
use lattice_sim::{Conduct, Fate, Setup, World, simulate};
use lattice_validator::wire::Message;

/// 22 validators, of whom the draw needs about 7.
fn setup(behaviours: &[Behaviour]) -> Setup {
    let liars = (0..7).filter(|_| !behaviours.is_empty()).map(|liar| (liar, behaviours.to_vec()));
    Setup {
        soundness_bits: 0,
        liars: liars.collect(),
        chains: vec![Conduct::Honest; 3],
        policy: Config { first_checkers_least: 1, spare_checkers: 0, ..Config::default() },
        ..Setup::new(1, 22)
    }
}

async fn finalize(world: &mut World, blocks: u64) {
    world.produce();
    world.expect("blocks are final", 60_000, |w| w.checker().tally().finalized >= blocks).await;
}

/// Whether a block is approved although all that its first collectors are sent is lost.
fn survives_the_loss_of_a_team(team_ms: u64) -> bool {
    let policy = Config { team_ms, ..setup(&[]).policy };
    let run = simulate(&Setup { policy, ..setup(&[]) }, async |world| {
        world.net().surrender(|packet| match decode(&packet.bytes) {
            Ok(Message::Assignments(_) | Message::Approvals(_)) if packet.lane == Lane::Duty => {
                Fate::Lose
            }
            _ => Fate::Deliver,
        });
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.include(0, &truth).await;
        world.run_for(3000).await;
        world.require(!world.checker().is_final(truth.id()), "it has no certificate yet");
        world.net().release();
        world.expect("it is final", 10_000, |w| w.checker().is_final(truth.id())).await;
    });
    run.is_ok()
}

#[test]
fn the_next_team_makes_up_for_lost_tickets() {
    assert!(survives_the_loss_of_a_team(Config::default().team_ms));
    assert!(!survives_the_loss_of_a_team(1_000_000));
}

#[test]
fn no_shows_are_replaced_although_liars_collect_too() {
    let run = simulate(&setup(&[NoShow, Censor]), async |world| finalize(world, 20).await).unwrap();
    assert!(run.counts.get("done:called_for_no_shows") > 0);
}

#[test]
fn collectors_who_call_everybody_do_not_get_everybody_to_check() {
    let checks_for_each_block = |behaviours| {
        let run = simulate(&setup(behaviours), async |world| finalize(world, 20).await).unwrap();
        run.counts.get("checks_begun") as f64 / run.counts.get("relay:included") as f64
    };
    // Only the 15 honest validators are counted, and with no invalid block the first liars are
    // idle.
    let (calm, attacked) =
        (checks_for_each_block(&[BackInvalid]), checks_for_each_block(&[OverCall]));
    assert!(calm < attacked && attacked < 10.0, "{calm} checks, and {attacked} under attack");
}
