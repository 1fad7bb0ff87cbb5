use super::*;
use crate::harness::Harness;
use lattice_consensus::Mode;
use lattice_relay::testing::{Net, chain};

/// A network whose newest relay block, at the height given, has included a block.
fn included() -> (Harness, Beacons, u64) {
    let mut h = Harness::new(13);
    h.net.include(&chain(0));
    h.follow();
    let height = h.ctx.state.height();
    (h, Beacons::default(), height)
}

fn share(h: &Harness, from: ValidatorIndex, height: u64) -> BeaconShare {
    BeaconShare::new(&h.net.validator_set, &h.net.keys[usize::from(from)], height).unwrap()
}

/// Those to whom this validator now sends a share.
fn collectors(h: &mut Harness, draw: &mut Beacons) -> Vec<ValidatorIndex> {
    draw.reconcile(&mut h.ctx);
    let shares = h.sent().into_iter().filter(|(_, sent)| matches!(sent, Message::Share(_)));
    shares.flat_map(|(to, _)| to).collect()
}

/// Plays the worker. Whether that made the beacon known.
fn recover(h: &mut Harness, draw: &mut Beacons) -> bool {
    let [Job::Recover(height, shares)] = &h.jobs()[..] else { panic!("no recovery") };
    let result = shares.clone().recover(&h.net.validator_set);
    draw.on_recovered(&mut h.ctx, *height, result)
}

#[test]
fn no_share_leaves_before_its_height_is_final_or_while_the_validator_is_fenced() {
    let (mut h, mut draw) = (Harness::new(13), Beacons::default());
    let early = share(&h, 1, h.ctx.state.height() + 1);
    draw.on_share(&mut h.ctx, 1, early);
    assert!(collectors(&mut h, &mut draw).is_empty());

    h.net.include(&chain(0));
    h.follow();
    h.facts().mode = Mode::Fenced;
    assert!(collectors(&mut h, &mut draw).is_empty());
    h.facts().mode = Mode::Voting;
    assert_eq!(collectors(&mut h, &mut draw).len(), h.ctx.policy.beacon_collectors);
}

#[test]
fn a_share_is_repeated_and_goes_to_new_collectors_until_the_beacon_is_on_the_relay_chain() {
    let (mut h, mut draw, _) = included();
    let first = collectors(&mut h, &mut draw);
    assert!(collectors(&mut h, &mut draw).is_empty());
    h.pass(h.ctx.policy.resend_ms);
    assert_eq!(collectors(&mut h, &mut draw), first);

    h.net.step(&[]);
    h.follow();
    let second = collectors(&mut h, &mut draw);
    assert!(!second.is_empty() && second != first);

    h.net.draw(0);
    h.follow();
    h.pass(h.ctx.policy.resend_ms);
    assert!(collectors(&mut h, &mut draw).is_empty());
}

#[test]
fn a_collector_drops_a_forged_share_and_tells_everybody_the_beacon() {
    let (mut h, mut draw, height) = included();
    draw.reconcile(&mut h.ctx);
    h.ctx.effects.clear();
    let quorum = h.ctx.thresholds().quorum() as ValidatorIndex;
    for from in 0..quorum {
        assert!(h.jobs().is_empty());
        let signer = if from == 3 { 12 } else { from };
        let share = share(&h, signer, height);
        draw.on_share(&mut h.ctx, from, share);
    }
    assert!(!recover(&mut h, &mut draw));
    assert!(h.ctx.peers.has_forged(3));

    let last = share(&h, quorum, height);
    draw.on_share(&mut h.ctx, quorum, last);
    // After a forgery, a new share is checked by itself before it is used.
    assert!(!recover(&mut h, &mut draw));
    assert!(recover(&mut h, &mut draw));
    assert!(matches!(&h.sent()[..], [(to, Message::Beacon(_))] if to.len() == 12));
    assert_eq!(h.submitted(), [Entry::Beacon(h.net.beacon(height))]);
}

#[test]
fn a_false_beacon_is_not_believed_and_its_sender_is_not_heard_again_soon() {
    let (mut h, mut draw, height) = included();
    draw.reconcile(&mut h.ctx);
    let (right, mut wrong) = (h.net.beacon(height), h.net.beacon(height + 1));
    wrong.height = height;
    assert!(!draw.on_beacon(&mut h.ctx, 1, wrong));
    assert!(!draw.on_beacon(&mut h.ctx, 1, right));
    assert!(draw.on_beacon(&mut h.ctx, 2, right));
    assert_eq!(draw.heights[&height].beacon, Some(right));
}

#[test]
fn a_commitment_that_does_not_land_is_sent_again() {
    let (mut h, mut draw) =
        (Harness::of(Net::at_genesis(4, 1, Default::default()), 0), Beacons::default());
    let mut commitments = |h: &mut Harness| {
        draw.reconcile(&mut h.ctx);
        h.submitted()
    };
    let first = commitments(&mut h);
    assert!(matches!(first[..], [Entry::Commitment(_), ..]));
    assert!(commitments(&mut h).is_empty());
    h.pass(h.ctx.policy.silence_ms);
    assert_eq!(commitments(&mut h), first);
}

/// Gives the collector the shares of a bare quorum.
fn collect(h: &mut Harness, draw: &mut Beacons, height: u64) {
    for from in 0..h.ctx.thresholds().quorum() as ValidatorIndex {
        let share = share(h, from, height);
        draw.on_share(&mut h.ctx, from, share);
    }
}

#[test]
fn a_collector_that_lags_its_peers_by_a_height_still_makes_the_beacon() {
    let (mut h, mut draw, height) = included();
    collect(&mut h, &mut draw, height + 1);
    assert!(recover(&mut h, &mut draw));
}

#[test]
fn a_known_forgers_share_is_used_only_when_the_beacon_is_overdue() {
    let (mut h, mut draw, height) = included();
    draw.reconcile(&mut h.ctx);
    h.ctx.peers.note_forgers(&[3]);
    collect(&mut h, &mut draw, height);
    assert!(h.jobs().is_empty());
    h.pass(h.ctx.policy.beacon_timeout_ms);
    draw.reconcile(&mut h.ctx);
    assert!(matches!(h.jobs()[..], [Job::Recover(..)]));
}

#[test]
fn a_beacon_that_has_been_heard_draws_its_blocks_before_it_is_on_the_relay_chain() {
    let (mut h, mut draw, height) = included();
    draw.reconcile(&mut h.ctx);
    let (block, beacon) = (h.net.block(0), h.net.beacon(height));
    assert!(draw.draw(&block).is_none());
    draw.on_beacon(&mut h.ctx, 1, beacon);
    assert!(draw.draw(&block).is_some());
}
