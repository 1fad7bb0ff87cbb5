use super::*;
use crate::{disk::archive::Recall, harness::Harness};
use lattice_protocol::{Attestation, ValidatorIndex};
use lattice_relay::testing::chain;

/// A validator with an empty archive, of a chain that has so many final blocks.
fn wiped(validators: ValidatorIndex, blocks: u64) -> (Harness, Proofs) {
    let mut h = Harness::new(validators);
    for _ in 0..blocks {
        h.net.idle(60_000);
        let serial = h.net.include(&chain(0));
        h.net.approve(serial);
    }
    h.follow();
    h.ctx.disk.proofs.follow(h.ctx.state.clone());
    (h, Proofs::default())
}

fn numbers(queries: &[Query]) -> Vec<u64> {
    let number = |query: &Query| if let Query::Final(_, number) = query { *number } else { 0 };
    queries.iter().map(number).collect()
}

#[test]
fn a_proof_that_nobody_gives_stays_missing_and_is_asked_for_again() {
    let (mut h, mut proofs) = wiped(4, 3);
    for _ in 0..3 {
        let queries = proofs.on_tick(&mut h.ctx);
        assert_eq!(numbers(&queries), [3, 2, 1]);
        queries.into_iter().for_each(|query| proofs.on_found(&mut h.ctx, query, None));
        assert_eq!((proofs.missing(&h.ctx), h.ctx.disk.proofs.recall()), (3, Recall::Nothing));
        h.pass(h.ctx.policy.silence_ms);
    }
}

#[test]
fn proofs_are_over_only_once_the_clock_has_left_them_a_whole_life_behind() {
    let (mut h, mut proofs) = wiped(4, 3);
    let life_ms = h.ctx.validator_set.params().proof_life_ms();
    let mut wanted_at = |h: &mut Harness, to_ms| {
        let step = Attestation::Clock { from_ms: h.net.state.clock_ms(), to_ms };
        h.net.step(&[h.net.attested(step)]);
        h.follow();
        h.ctx.disk.proofs.follow(h.ctx.state.clone());
        h.pass(h.ctx.policy.silence_ms);
        let queries = proofs.on_tick(&mut h.ctx);
        queries.iter().for_each(|query| proofs.on_found(&mut h.ctx, query.clone(), None));
        assert!(h.sent().is_empty());
        numbers(&queries)
    };
    assert_eq!(
        wanted_at(&mut h, life_ms),
        [3, 2, 1],
        "they may have been made just before this step"
    );
    assert_eq!(wanted_at(&mut h, 2 * life_ms - 1), [3, 2, 1]);
    assert_eq!(wanted_at(&mut h, 2 * life_ms + 600_000), [3], "only the tip is still wanted");
    assert!(h.ctx.disk.proofs.is_over(&Series::Final(chain(0)), 3));
    let serial = h.net.include(&chain(0));
    h.net.approve(serial);
    assert_eq!(wanted_at(&mut h, 9 * life_ms), [4]);
}

#[test]
fn no_proof_of_an_earlier_epoch_is_missed() {
    let (mut net, _) = lattice_relay::testing::Net::carried(1, 1000);
    let (mut h, mut proofs) = (Harness::of(net.clone(), 0), Proofs::default());
    h.ctx.disk.proofs.follow(net.state.clone().into());
    assert_eq!((proofs.missing(&h.ctx), h.ctx.disk.proofs.recall()), (0, Recall::Recent));
    let serial = net.include(&chain(0));
    net.approve(serial);
    h.ctx.disk.proofs.follow(net.state.into());
    assert_eq!(numbers(&proofs.on_tick(&mut h.ctx)), [1001]);
}
