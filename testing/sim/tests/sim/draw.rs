//! R6 where the draw decides. At the real soundness setting that takes about a hundred validators,
//! so these lower it. The checker recomputes every certificate at the same setting.

use lattice_adversary::Behaviour::{ApproveBlindly, BackInvalid, TrickleForgeries};
use lattice_protocol::decode;
use lattice_sim::{Conduct, Fate, Flaw, Setup, World, simulate};
use lattice_validator::wire::Message;

#[test]
fn a_block_is_final_with_few_approvals_only_if_the_draw_allows_it() {
    let setup = Setup { soundness_bits: 0, chains: vec![Conduct::Honest; 3], ..Setup::new(1, 22) };
    let run = simulate(&setup, async |world| {
        // Approvals that all land in one relay block would hide how few would have done.
        world.machines.iter().for_each(|machine| machine.set_check_ms(1500));
        world.produce();
        world.expect("blocks are final", 60_000, |w| w.checker().tally().finalized >= 25).await;
    })
    .unwrap();
    assert!(run.counts.get("relay:draw_decided") > 0, "no certificate had under faulty + 1");
}

/// At this setting the liars are drawn for a whole certificate in two or three tries of a hundred.
#[test]
fn liars_who_win_the_draw_at_a_low_setting_break_no_rule() {
    let liars = (0..4).map(|liar| (liar, vec![BackInvalid, ApproveBlindly])).collect();
    let chains = vec![Conduct::Invalid; 400];
    simulate(&Setup { soundness_bits: 0, liars, chains, ..Setup::new(1, 12) }, async |world| {
        // Nobody can fetch a block, so nobody accuses one.
        world.net().surrender(|packet| match decode(&packet.bytes) {
            Ok(Message::Chunk { .. } | Message::Whole { .. }) => Fate::Lose,
            _ => Fate::Deliver,
        });
        world.run_heights(2).await;
        let won = |world: &World| world.checker().tally().finalized > 0;
        for producer in world.producers.clone() {
            if !won(world) {
                producer.hand_in(&producer.make(producer.tip(), Some(Flaw::WrongHead)));
                world.run_for(50).await;
            }
        }
        world.expect("an invalid block is final", 10_000, won).await;
        world.require(world.counts().get("relay:liars_won_the_draw") > 0, "the win is counted");
    })
    .unwrap();
}

#[test]
fn a_third_that_forges_its_approvals_is_found_and_holds_up_no_block() {
    let liars = (0..7).map(|liar| (liar, vec![TrickleForgeries])).collect();
    let chains = vec![Conduct::Honest; 3];
    let run =
        simulate(&Setup { soundness_bits: 0, liars, chains, ..Setup::new(1, 22) }, async |world| {
            world.produce();
            world.expect("blocks are final", 60_000, |w| w.checker().tally().finalized >= 25).await;
        })
        .unwrap();
    assert!(run.counts.get("dropped:bad_approval") > 0, "no sum was spoiled");
}
