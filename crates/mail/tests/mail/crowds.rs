//! No sender stalls a receiver, or crowds out another sender.

use crate::world::*;
use lattice_relay::testing::chain;

#[test]
fn an_honest_sender_gets_through_beside_floods_traps_costly_messages_and_invented_receivers() {
    let mut world = World::new(4, 9);
    let bodies = [
        send(0, &["honest"; 20]),
        send(0, &["flood"; 1024]),
        send_to("chain-0", vec![0; 256 << 10]).repeat(9),
        send(0, &["!", "never"]),
        send(0, &["fine", "fine", "!", "never"]),
        send(0, &["~"; 3]),
        send(0, &["~"; 3]),
        send(0, &[">chain-1", ">nobody"]),
    ];
    let letters = Vec::from_iter(
        (1..).zip(bodies).map(|(from, body)| world.make(from, &body, &[]).letter(0)),
    );
    let (piles, mut blamed) = (piles(&letters), std::collections::BTreeSet::new());
    for _ in 0..6 {
        let prepared = world
            .preparation(0, b"")
            .with_most(&RUNNER, world.offer(0, &piles), is_invented)
            .unwrap();
        blamed.extend(prepared.at_fault.iter().map(|(from, _)| from.clone()));
        assert!(prepared.bundle.len() <= POSTMAN.limits.bundle_bytes as usize / 2);
        world.finalize(0, prepared);
        assert_eq!(world.mailboxes[0].received(&chain(1)), 20);
    }
    assert_eq!(Vec::from_iter(blamed), [chain(4), chain(5), chain(8)]);
    let received = Vec::from_iter((1..9).map(|from| world.mailboxes[0].received(&chain(from))));
    assert_eq!(received, [20, 1024, 9, 0, 2, 3, 3, 1]);
    let own_fault = world.preparation(0, &send_to("", "")).with_most(
        &RUNNER,
        world.offer(0, &piles),
        is_invented,
    );
    assert!(own_fault.err().unwrap().to_string().contains("send fails with 1"));
}

#[test]
fn senders_that_are_set_aside_take_no_fuel_from_the_body() {
    let mut world = World::new(4, 46);
    let letters =
        Vec::from_iter((1..46).map(|from| world.make(from, &send(0, &["!"]), &[]).letter(0)));
    let mut block = world.preparation(0, &now(0).repeat(50_000));
    block.rules.limits.fuel = 95_000_000;
    let offer = lattice_mail::Offer::new(
        &piles(&letters),
        &block.mailbox,
        &(1..=1),
        (block.rules.limits, 800),
        |_| true,
    );
    assert!(block.with_all(&RUNNER, offer.first(0)).is_err());
    world.finalize(0, block.with_most(&RUNNER, offer, is_invented).unwrap());
}

#[test]
#[ignore = "slow"]
fn a_thousand_chains_send_to_one() {
    let mut world = World::new(4, 1001);
    let letters = Vec::from_iter(
        (1..=1000).map(|from| world.make(from, &send(0, &["a", "b"]), &[]).letter(0)),
    );
    let (piles, mut blocks) = (piles(&letters), 0);
    while let Some(offer) = Some(world.offer(0, &piles)).filter(|offer| !offer.turns.is_empty()) {
        world
            .finalize(0, world.preparation(0, b"").with_most(&RUNNER, offer, is_invented).unwrap());
        blocks += 1;
    }
    assert!((1..=1000).all(|from| world.mailboxes[0].received(&chain(from)) == 2));
    assert_eq!(blocks, 21);
    assert!(world.make(0, b"", &[]).opened.envelope.cost().bytes < 32 << 10);
}
