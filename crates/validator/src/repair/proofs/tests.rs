use super::*;
use crate::{disk::archive::Recall, harness::Harness};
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
fn proofs_are_over_only_on_the_word_of_a_third_and_one() {
    let (mut h, mut proofs) = wiped(30, 5);
    let faulty = h.ctx.thresholds().faulty() as ValidatorIndex;
    proofs.on_tick(&mut h.ctx);
    assert!(matches!(h.sent()[..], [(_, Message::AskExpired)]));
    let mut over_after = |peers: RangeInclusive<ValidatorIndex>, number| {
        for from in peers.clone().chain(peers) {
            proofs.on_expired(from, vec![(Series::Final(chain(0)), number); 2]);
        }
        proofs.on_tick(&mut h.ctx);
        (1..=5)
            .filter(|&number| h.ctx.disk.proofs.is_over(&Series::Final(chain(0)), number))
            .count()
    };
    assert_eq!(over_after(1..=faulty, u64::MAX), 0);
    assert_eq!(over_after(11..=11, 2), 2, "one honest peer has let two go");
    assert_eq!(over_after(12..=20, 0), 2);
    assert_eq!(over_after(21..=21, 5), 5);
    assert_eq!((proofs.missing(&h.ctx), h.ctx.disk.proofs.recall()), (1, Recall::Recent));
    assert_eq!(numbers(&h.ctx.disk.proofs.lacking_for_good()), [5], "only the tip is still wanted");
}

#[test]
fn no_proof_of_an_earlier_epoch_is_missed() {
    let (mut h, mut proofs) = wiped(4, 0);
    let (mut net, _) = lattice_relay::testing::Net::carried(1, 1000);
    h.ctx.disk.proofs.begin_after(net.validator_set.opening().unwrap());
    h.ctx.disk.proofs.follow(net.state.clone().into());
    assert_eq!((proofs.missing(&h.ctx), h.ctx.disk.proofs.recall()), (0, Recall::Recent));
    let serial = net.include(&chain(0));
    net.approve(serial);
    h.ctx.disk.proofs.follow(net.state.into());
    assert_eq!(numbers(&proofs.on_tick(&mut h.ctx)), [1001]);
}
