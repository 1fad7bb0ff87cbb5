use super::*;
use crate::harness::Harness;
use lattice_protocol::{ChainUpdate, Header, KeySigned, SignedHeader};
use lattice_relay::testing::chain;

const NONCE: Nonce = 5;
const VALIDATORS: ValidatorIndex = 31;

fn unruled(header: SignedHeader) -> BlockRecord {
    BlockRecord::unruled(header)
}

/// Runs a client's lookup to its end. `peer` gives each validator's answer, or `None` for silence.
/// Gives the result, and the size of each wave.
fn look_up(
    h: &mut Harness,
    block: BlockId,
    peer: impl Fn(ValidatorIndex) -> Option<Found>,
) -> (Result<BlockRecord, Failure>, Vec<usize>) {
    let (mut lookups, mut waves) = (Lookups::default(), Vec::new());
    let (reply, mut answer) = oneshot::channel();
    lookups.start(&mut h.ctx, NONCE, Query::Block(block), Waiter::Client([0; 4].into(), reply));
    for _ in 0..10 {
        for (wave, _) in h.sent() {
            waves.push(wave.len());
            for (from, found) in wave.into_iter().filter_map(|from| Some((from, peer(from)?))) {
                lookups.on_found(&mut h.ctx, from, found);
            }
        }
        if h.ctx.effects.is_empty() {
            h.pass(h.ctx.policy.answer_ms);
            lookups.on_tick(&mut h.ctx);
        }
    }
    (answer.try_recv().expect("an end"), waves)
}

fn found(record: Option<BlockRecord>) -> Found {
    Found { nonce: NONCE, released: record.is_none(), record: record.map(Box::new) }
}

/// The record of a block that was found invalid.
fn ruled(h: &mut Harness) -> BlockRecord {
    let serial = h.net.include(&chain(0));
    let header = h.net.block(serial).header.clone();
    h.net.draw(serial);
    let votes = |v| h.net.votes(v, &[(serial, lattice_protocol::Verdict::Invalid)]);
    let entries: Vec<_> =
        h.net.everyone().take(h.ctx.thresholds().two_thirds()).map(votes).collect();
    let applied = h.net.step(&entries);
    BlockRecord { proof: Some(h.net.proof(&applied, 0)), place: applied.ruled[0].place(), header }
}

#[test]
fn one_proof_ends_a_lookup_and_a_forged_one_does_not() {
    let mut h = Harness::new(VALIDATORS);
    let record = ruled(&mut h);
    let block = record.header.body.id();
    let (result, waves) = look_up(&mut h, block, |_| Some(found(Some(record.clone()))));
    assert!(result.unwrap().proof.is_some());
    assert_eq!(waves, [3]);

    let mut forged = record;
    forged.proof.as_mut().unwrap().ruling.kind = lattice_protocol::RulingKind::Final;
    let (result, _) = look_up(&mut h, block, |_| Some(found(Some(forged.clone()))));
    assert!(result.is_err());
}

#[test]
fn a_block_is_not_owed_only_once_an_honest_holder_would_be_among_the_deniers() {
    let mut h = Harness::new(VALIDATORS);
    let thresholds = h.ctx.thresholds();
    let most_without = (thresholds.size() - thresholds.data_chunks()) as ValidatorIndex;
    let mut denied_by =
        |count| look_up(&mut h, BlockId::ZERO, |v| (v < count).then(|| found(None)));
    let (result, waves) = denied_by(most_without + 1);
    assert_eq!((result.unwrap_err(), waves), (Failure::NotOwed, vec![3, 21, 7]));
    assert_ne!(denied_by(most_without).0.unwrap_err(), Failure::NotOwed);
}

#[test]
fn denials_of_an_earlier_question_do_not_count() {
    let mut h = Harness::new(VALIDATORS);
    let stale = |_| Some(Found { nonce: NONCE - 1, ..found(None) });
    assert_eq!(look_up(&mut h, BlockId::ZERO, stale).0.unwrap_err(), Failure::Silence);
}

#[test]
fn one_peer_cannot_deny_for_all() {
    let (mut h, mut lookups) = (Harness::new(VALIDATORS), Lookups::default());
    let block = BlockId::ZERO;
    lookups.start(&mut h.ctx, NONCE, Query::Block(block), Waiter::Repair(block));
    let [(first_wave, _)] = &h.sent()[..] else { panic!("no wave") };
    let liar = first_wave[0];
    for _ in 0..3 {
        (0..VALIDATORS).for_each(|_| lookups.on_found(&mut h.ctx, liar, found(None)));
        h.pass(h.ctx.policy.answer_ms);
        lookups.on_tick(&mut h.ctx);
    }
    assert!(matches!(lookups.for_repair[..], [(_, Err(Failure::Silence))]));
}

#[test]
fn a_header_without_a_ruling_needs_a_producers_key_or_many_witnesses() {
    let mut h = Harness::new(VALIDATORS);
    let header = h.net.header(&chain(0), 0);
    let (block, own) = (header.id(), h.net.sign(header.clone()));
    let foreign = KeySigned::new(&h.net.validator_set, &h.net.registrar, header);
    let mut is_believed = |header: &SignedHeader, witnesses| {
        let peer = |v| Some(found((v < witnesses).then(|| unruled(header.clone()))));
        look_up(&mut h, block, peer).0.is_ok()
    };
    assert!(is_believed(&own, 1));
    assert!(!is_believed(&foreign, 2));
    assert!(is_believed(&foreign, VALIDATORS));
}

#[test]
fn a_flood_of_clients_is_refused_and_repair_is_not() {
    let (mut h, mut lookups) = (Harness::new(4), Lookups::default());
    let (block, query) = (BlockId::ZERO, Query::Block(BlockId::ZERO));
    let is_refused = |nonce| {
        let (reply, mut answer) = oneshot::channel();
        lookups.start(&mut h.ctx, nonce, query.clone(), Waiter::Client([0; 4].into(), reply));
        matches!(answer.try_recv(), Ok(Err(Failure::Busy)))
    };
    assert!((1..1000).any(is_refused));
    h.sent();
    lookups.start(&mut h.ctx, 0, query, Waiter::Repair(block));
    assert_eq!(h.sent().len(), 1);
}

#[test]
fn peers_that_are_down_are_asked_last_and_not_waited_for() {
    let mut h = Harness::new(VALIDATORS);
    (4..VALIDATORS).for_each(|peer| h.disconnect(peer));
    let (result, waves) = look_up(&mut h, BlockId::ZERO, |_| Some(found(None)));
    assert_eq!((result.unwrap_err(), waves), (Failure::Silence, vec![3, 0, 1]));
}

#[test]
fn only_so_many_lookups_at_once_may_ask_everybody() {
    let (mut h, mut lookups) = (Harness::new(74), Lookups::default());
    for nonce in 0..150 {
        let waiter = Waiter::Client([0; 4].into(), oneshot::channel().0);
        lookups.start(&mut h.ctx, nonce, Query::Block(BlockId([1; 32])), waiter);
    }
    for _ in 0..2 {
        h.pass(h.ctx.policy.answer_ms);
        lookups.on_tick(&mut h.ctx);
    }
    // Fifty validators are left after the sample, and the burst has 5,000 messages.
    assert_eq!(lookups.count(), 100);
}

#[test]
fn a_disabled_validator_counts_as_a_denial_only_if_it_sent_one() {
    let mut h = Harness::new(10);
    h.disable(0, &chain(0));
    let mut denied_by = |deniers: std::ops::Range<ValidatorIndex>| {
        look_up(&mut h, BlockId::ZERO, |v| deniers.contains(&v).then(|| found(None))).0.unwrap_err()
    };
    assert_eq!([0..6, 1..7].map(&mut denied_by), [Failure::Silence; 2]);
    assert_eq!([0..7, 1..8].map(&mut denied_by), [Failure::NotOwed; 2]);
}

/// Otherwise repairs would wait for each other, over a block that nobody can rebuild.
#[test]
fn the_word_of_those_who_are_not_whole_ends_a_repair_and_proves_nothing_to_a_client() {
    let (mut h, mut lookups) = (Harness::new(4), Lookups::default());
    let (block, lost) = (BlockId::ZERO, Found { released: false, ..found(None) });
    assert_eq!(look_up(&mut h, block, |_| Some(lost.clone())).0.unwrap_err(), Failure::Scarce);
    lookups.start(&mut h.ctx, NONCE, Query::Block(block), Waiter::Repair(block));
    for from in [1, 2, 3, 0] {
        lookups.on_found(&mut h.ctx, from, lost.clone());
    }
    assert!(matches!(lookups.for_repair[..], [(_, Err(Failure::NotOwed))]));
}

/// Whether a lookup believes `header`, if the first so many validators give it and the rest deny it.
fn is_believed(h: &mut Harness, header: &SignedHeader, witnesses: usize) -> bool {
    let peer = |v| Some(found((usize::from(v) < witnesses).then(|| unruled(header.clone()))));
    look_up(h, header.body.id(), peer).0.is_ok()
}

/// Here the honest holders of a saved block may be no more than the liars.
#[test]
fn at_six_hundred_a_retired_key_is_believed_and_what_a_third_invent_is_not() {
    let mut h = Harness::new(600);
    let (faulty, header) = (h.ctx.thresholds().faulty(), h.net.header(&chain(0), 0));
    assert_eq!(faulty, h.ctx.thresholds().data_chunks());
    let foreign = KeySigned::new(&h.net.validator_set, &h.net.registrar, header.clone());
    assert!(!is_believed(&mut h, &foreign, faulty) && is_believed(&mut h, &foreign, faulty + 1));

    let allowed = h.ctx.state.chain(&chain(0)).unwrap().limits.bundle_bytes;
    let cap = h.ctx.validator_set.params().caps.bundle_bytes;
    for (bundle_bytes, witnesses) in [(allowed + 1, faulty), (cap + 1, 600), (0, 600)] {
        let invented = h.net.sign(Header { bundle_bytes, ..header.clone() });
        assert!(!is_believed(&mut h, &invented, witnesses), "{bundle_bytes} bytes");
    }

    let (saved, producers) = (h.net.sign(header), vec![h.net.identity(0).public()]);
    let retire = ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers };
    h.net.step(&[h.net.chain_update(&h.net.producer, retire)]);
    h.follow();
    assert!(is_believed(&mut h, &saved, faulty));
}

/// Each proof is verified on the event loop, and any client can have every liar asked for one.
#[test]
fn a_peer_that_forged_a_record_has_none_verified_for_a_while() {
    let (mut h, mut lookups) = (Harness::new(4), Lookups::default());
    let genuine = ruled(&mut h);
    let (block, mut forged) = (genuine.header.body.id(), genuine.clone());
    forged.proof.as_mut().unwrap().ruling.kind = lattice_protocol::RulingKind::Final;
    let mut is_taken = |h: &mut Harness, from, record: &BlockRecord| {
        lookups.start(&mut h.ctx, NONCE, Query::Block(block), Waiter::Repair(block));
        lookups.on_found(&mut h.ctx, from, found(Some(record.clone())));
        lookups.for_repair.pop().is_some()
    };
    assert!(!is_taken(&mut h, 1, &forged));
    assert!(!is_taken(&mut h, 1, &genuine), "it was verified");
    assert!(is_taken(&mut h, 2, &genuine));
    h.pass(30_000);
    assert!(is_taken(&mut h, 1, &genuine), "it may have been mended");
}

/// Bug 155.
#[test]
fn a_padded_proof_is_taken_only_if_a_sample_of_peers_has_no_shorter() {
    use lattice_protocol::{RelayHeader, finalize_as};
    let mut h = Harness::new(VALIDATORS);
    let short = ruled(&mut h);
    let (block, mut long) = (short.header.body.id(), short.clone());
    let certificate = &mut long.proof.as_mut().unwrap().finality_certificate;
    for _ in 0..1000 {
        let last = certificate.headers.last().unwrap().clone();
        let (height, view, parent) = (last.height + 1, last.view + 1, last.digest());
        certificate.headers.push(RelayHeader { height, view, parent, ..last });
    }
    let last = certificate.headers.last().unwrap();
    certificate.finalization = finalize_as(&h.net.validator_set, &h.net.keys, last).unwrap();
    for (liars, headers) in [(1, 1), (10, 1), (VALIDATORS, 1001)] {
        // The liars answer first.
        let answers = std::cell::Cell::new(0);
        let peer = |_| {
            let is_liar = answers.replace(answers.get() + 1) < liars;
            Some(found(Some(if is_liar { &long } else { &short }.clone())))
        };
        let (result, waves) = look_up(&mut h, block, peer);
        assert_eq!(headers_in(&result.unwrap()), Some(headers), "{liars} liars");
        assert!(waves.len() <= 2, "everybody is asked");
    }
}

/// Bug 1642.
#[test]
fn a_flood_from_one_address_leaves_lookups_for_another() {
    let (mut h, mut lookups, mut nonces) = (Harness::new(4), Lookups::default(), 0..);
    let mut is_begun = |h: &mut Harness, address: u8| {
        let (reply, mut answer) = oneshot::channel();
        let waiter = Waiter::Client([address; 4].into(), reply);
        lookups.start(&mut h.ctx, nonces.next().unwrap(), Query::Block(BlockId::ZERO), waiter);
        answer.try_recv().is_err()
    };
    for _ in 0..100 {
        while is_begun(&mut h, 1) {}
        assert!(is_begun(&mut h, 2));
        h.pass(100);
    }
}
