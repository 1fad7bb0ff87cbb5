//! What rules can do with mail, and its limits.

use crate::world::*;
use lattice_client::{Preparation, Prepared, RunError};
use lattice_mail::Envelope;
use lattice_protocol::*;
use lattice_relay::testing::{self, chain};

#[track_caller]
fn fails(result: Result<Prepared, RunError>, why: &str) {
    let error = result.err().expect(why).to_string();
    assert!(error.contains(why), "{error}");
}

#[test]
fn each_limit_on_sending_has_its_own_error() {
    let mut world = World::new(4, 34);
    let to_all =
        |chains: std::ops::Range<usize>| Vec::from_iter(chains.flat_map(|to| send(to, &[""])));
    let largest = send_to("chain-1", vec![0; 256 << 10]);
    fails(world.prepare(0, &to_all(0..3), &[]), "send fails with 4");
    (0..17).for_each(|pair| drop(world.make(0, &to_all(2 * pair..2 * pair + 2), &[])));
    for (most, beyond, error) in [
        (send_to("chain-1", ""), send_to("no name", ""), 1),
        (largest.clone(), send_to("chain-1", vec![0; (256 << 10) + 1]), 2),
        (largest.repeat(9), largest.repeat(41), 2),
        (to_all(0..32), to_all(0..33), 3),
        (send(1, &[""; 1024]), send(1, &[""; 1025]), 5),
    ] {
        world.make(0, &most, &[]);
        fails(world.prepare(0, &beyond, &[]), &format!("send fails with {error}"));
    }
    fails(world.prepare(0, &largest.repeat(10), &[]), "and the chain allows 5242880");
}

#[test]
fn the_largest_message_fits_the_smallest_limits_and_the_envelope_is_paid_first() {
    let mut world = World::new(4, 2);
    let letter = world.make(0, &send_to("chain-1", vec![7; 256 << 10]), &[]).letter(1);
    let limits = Limits { memory_bytes: 1 << 20, ..LEAST_MAIL_LIMITS };
    let small =
        Preparation { rules: Rules { limits, ..POSTMAN.clone() }, ..world.preparation(1, b"") };
    let offer =
        lattice_mail::Offer::new(&piles([&letter]), &small.mailbox, &(1..=1), (limits, 1), |_| {
            false
        });
    assert_eq!(
        small.with_most(&RUNNER, offer, is_invented).unwrap().opened.mailbox.received(&chain(0)),
        1
    );

    let unpaid = Envelope::new(Default::default(), 1, vec![letter.only(0..0); 100]);
    world.rejects(&world.crafted(1, &unpaid, b""), "and the chain's limit is 100000000");
}

#[test]
fn only_the_rules_skip_and_only_what_is_proven_sent() {
    let mut world = World::new(4, 2);
    let letter = world.make(0, &send(1, &["!", "!", "c", "d", "e"]), &[]).letter(1);
    fails(world.prepare(1, &skip(0, 1), &[]), "no letter proves");
    fails(world.prepare(1, &skip(0, 6), &[&letter]), "no letter proves");
    fails(world.prepare(1, &skip(0, 1), &[&letter]), "unreachable");
    let unused = world.make(1, b"", &[&letter.only(0..0)]).opened;
    assert!(unused.envelope.letters.is_empty() && unused.mailbox.rows.is_empty());

    world.make(1, &skip(0, 2), &[&letter.only(0..3)]);
    world.make(1, &[skip(0, 1), skip(0, 3)].concat(), &[]);
    assert_eq!(world.mailboxes[1].received(&chain(0)), 3);
    world.make(1, &skip(0, 4), &[&letter.only(5..5)]);
    world.rejects(&world.taking(1, &[&letter.only(3..5)]), "and the next is 4");
    world.make(1, b"", &[&letter.only(4..5)]);
}

#[test]
fn rules_without_mail_lose_no_message_and_their_successors_get_none_again() {
    let mut world = World::new(4, 2);
    let letter = world.make(0, &send(1, &["a", "b"]), &[]).letter(1);
    world.make(1, b"", &[&letter.only(0..1)]);
    for (sequence, rules) in [(0, testing::rules(0)), (1, POSTMAN.clone())] {
        let upgrade = ChainUpdate::upgrade(chain(1), sequence, rules, Some(sequence + 2));
        world.net.step(&[world.net.chain_update(&world.net.producer, upgrade)]);
    }
    fails(world.prepare(1, &[0; 8], &[&letter.only(1..2)]), "do not receive every message");
    let plain = world.block(1, Head::ZERO, vec![0; 8].into(), None);
    assert!(world.net.state.admit(&world.net.sign(plain.header)).is_err());
    world.make(1, &[0; 8], &[]);
    world.rejects(&world.taking(1, &[&letter]), "and the next is 1");
    world.make(1, b"", &[&letter.only(1..2)]);
}

#[test]
fn the_rules_see_the_blocks_time_and_their_strictest_age_ends_it() {
    let world = World::new(4, 1);
    let until = |body: &[u8]| world.prepare(0, body, &[]).unwrap().opened.mail().until_ms;
    assert_eq!([until(b""), until(&now(0))], [None; 2]);
    assert_eq!(
        until(&[now(900), now(0), now(70), now(80)].concat()),
        Some(world.net.state.time_ms() + 70)
    );
    let absorb =
        |head: &[u8], bytes: &[u8]| lattice_executor::crypto::sha256(&[head, bytes].concat());
    let timed = absorb(&[0; 32], &world.net.state.time_ms().to_le_bytes());
    assert_eq!(
        world.prepare(0, &now(0), &[]).unwrap().head.0,
        absorb(&timed, &absorb(b"", &now(0)))
    );
}

/// Bug 740.
#[test]
fn no_producer_begins_a_mailbox_under_rules_without_mail() {
    let mut world = World::new(4, 1);
    let upgrade = ChainUpdate::upgrade(chain(0), 0, testing::rules(0), Some(1));
    world.net.step(&[world.net.chain_update(&world.net.producer, upgrade)]);
    let prepared = world.prepare(0, &[0; 8], &[]).unwrap();
    world.rejects(&world.honest(0, &prepared), "can begin a mailbox");
    assert_eq!(world.verdict(&world.block(0, prepared.head, vec![0; 8].into(), None)), Ok(()));
}
