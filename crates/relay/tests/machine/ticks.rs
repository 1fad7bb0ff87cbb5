//! R3: ticks, the clock, the floor and the records.

use lattice_protocol::{Attestation, BlockId, Entry, VOTE_TICKS};
use lattice_relay::{
    Floor, Record, Rejection,
    testing::{Net, chain},
};

const HOUR_MS: u64 = 3_600_000;

fn rejection(net: &Net, entry: &Entry) -> Option<Rejection> {
    net.state.apply(&net.validator_set, net.state.time_ms(), std::slice::from_ref(entry)).err()
}

fn held(net: &Net, nth: u64) -> Entry {
    let block = BlockId(lattice_protocol::Digest::of("block", &nth).0);
    net.attested(Attestation::Held { tick: net.state.tick(), chain: chain(0), block })
}

#[test]
fn too_few_signers_move_no_time_and_make_no_record() {
    let net = Net::new(6, 1);
    let clock = Attestation::Clock { from_ms: 0, to_ms: HOUR_MS };
    let all = [net.attested(Attestation::Tick { number: 1 }), net.attested(clock), held(&net, 0)];
    for (mut entry, needed) in all.into_iter().zip([5, 5, 3]) {
        assert_eq!(rejection(&net, &entry), None);
        let Entry::Attested(attested) = &mut entry else { unreachable!() };
        assert_eq!(attested.signers.len(), needed);
        let mut votes = lattice_protocol::AttestationVotes::new(attested.attestation.clone());
        for signer in 1..needed {
            let vote = attested.attestation.clone().vote(&net.validator_set, &net.keys[signer]);
            votes.add(signer as u16, vote.signature);
        }
        assert!(votes.certify(&net.validator_set).is_err());
        attested.signers.remove(0);
        attested.signers.insert(5);
        assert!(matches!(rejection(&net, &entry), Some(Rejection::Signature(_))));
    }
}

#[test]
fn no_tick_and_no_step_counts_twice_or_out_of_turn() {
    let mut net = Net::new(4, 1);
    let step = net.attested(Attestation::Clock { from_ms: 0, to_ms: HOUR_MS });
    let [first, second] = [1, 2].map(|number| net.attested(Attestation::Tick { number }));
    assert!(matches!(rejection(&net, &second), Some(Rejection::Awaits(_))));
    net.step(&[first.clone(), step.clone()]);
    assert_eq!(
        [&first, &step].map(|it| rejection(&net, it)),
        [Some(Rejection::Duplicate), Some(Rejection::Duplicate)]
    );
    let back = net.attested(Attestation::Clock { from_ms: HOUR_MS, to_ms: 0 });
    assert!(matches!(rejection(&net, &back), Some(Rejection::OutOfRange(_))));
    net.idle(1000 * HOUR_MS);
    assert_eq!((net.state.tick(), net.state.clock_ms()), (1, HOUR_MS), "relay time moves neither");
}

#[test]
fn the_floor_passes_a_tick_a_day_and_40_minutes_after_its_votes_have_lapsed() {
    let mut net = Net::new(4, 1);
    net.tick(VOTE_TICKS + 3);
    net.age(50 * HOUR_MS);
    let height = net.state.height();
    net.tick(2);
    net.age(24 * HOUR_MS + HOUR_MS / 2);
    assert_eq!(net.state.floor(), Floor { tick: 0, height: 0 }, "a stall before it ages nothing");
    let ticks = [height, height + 1, u64::MAX].map(|height| net.state.tick_after(height));
    assert_eq!(ticks, [3, 5, 5].map(|tick| VOTE_TICKS + tick));
    net.tick(VOTE_TICKS + 2);
    assert_eq!(net.state.floor(), Floor { tick: 0, height: 0 });
    net.age(HOUR_MS / 6);
    assert_eq!(net.state.floor(), Floor { tick: 3, height });
}

/// Bug 720. A chunk of tick 0 is signed for again after 20 minutes, and then the relay chain stalls.
#[test]
fn no_stall_frees_a_chunk_while_a_vote_for_it_counts() {
    let mut net = Net::new(4, 1);
    for _ in 0..2 {
        net.tick(3 * VOTE_TICKS);
        net.age(HOUR_MS / 6);
    }
    let vote = net.state.tick() + 1;
    net.age(50 * HOUR_MS);
    while !net.state.has_lapsed(vote) {
        assert_eq!(net.state.floor().tick, 0);
        net.tick(1);
    }
    assert_eq!(net.state.floor().tick, 5 * VOTE_TICKS);
}

#[test]
fn held_votes_make_one_record_and_only_while_they_last() {
    let mut net = Net::new(4, 1);
    let (used, unused) = (held(&net, 0), held(&net, 1));
    net.step(std::slice::from_ref(&used));
    for _ in 0..=VOTE_TICKS {
        assert_eq!(
            [&used, &unused].map(|it| rejection(&net, it)),
            [Some(Rejection::Duplicate), None]
        );
        net.tick(1);
    }
    assert!([&used, &unused].iter().all(|it| rejection(&net, it) == Some(Rejection::Obsolete)));
    assert_eq!(rejection(&net, &held(&net, 0)), None, "it can be saved again");
}

#[test]
fn held_records_have_their_own_bucket_and_fill_pages_that_prove_each_other() {
    let mut net = Net::new(4, 1);
    let (mut nth, mut full) = (0, Vec::new());
    while full.len() < 2 {
        let entry = held(&net, nth);
        if rejection(&net, &entry).is_some() {
            assert!(nth >= 3 * u64::from(net.state.chain(&chain(0)).unwrap().burst + 2));
            net.tick(1);
            continue;
        }
        net.step(&[entry]);
        nth += 1;
        full.extend(net.state.records().is_full().then(|| net.state.records().clone()));
    }
    assert!(net.state.tick() > 50, "they came faster than twice the chain's rate");
    let serial = net.include(&chain(0));
    let (block, tick) = (net.block(serial).id, net.state.tick());
    let pending = net.attested(Attestation::Held { tick, chain: chain(0), block });
    assert_eq!(rejection(&net, &pending), Some(Rejection::Duplicate));
    net.approve(serial);
    let page = net.state.records();
    assert_eq!(
        (page.first, &page.records[..]),
        (nth, &[Record { block, tick, is_ruled: true }][..])
    );
    assert_eq!([page.earlier, full[1].earlier], [Some(full[1].link()), Some(full[0].link())]);
}

/// Bug 540. A client asks at the end of a stall of ten hours, which the clock has yet to count.
#[test]
fn only_an_unaged_tick_has_a_whole_day_left_after_a_stall() {
    let mut net = Net::new(4, 1);
    net.tick(3 * VOTE_TICKS);
    net.age(HOUR_MS / 6);
    let unaged = net.state.unaged_tick();
    for hours in [10, 24] {
        net.tick(3 * VOTE_TICKS);
        net.age(hours * HOUR_MS);
    }
    net.tick(3 * VOTE_TICKS);
    assert_eq!((unaged, net.state.floor().tick), (2 * VOTE_TICKS, 2 * VOTE_TICKS));
}
