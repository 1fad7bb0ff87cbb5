//! R20.

use crate::{convict, entry, rejection};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection, Standing, WrongMail,
    testing::{Net, chain},
};

/// The next block of the first chain, from one mailbox to another.
fn mailed(net: &Net, from: u8, to: u8, change: impl FnOnce(&mut Mail)) -> Header {
    let mut mail = Mail {
        parent_mailbox: Digest([from; 32]),
        mailbox: Digest([to; 32]),
        body: Digest::ZERO,
        time_ms: 0,
        until_ms: None,
        epoch: None,
        opens: Vec::new(),
        to: Vec::new(),
    };
    change(&mut mail);
    Header { mail: Some(mail.into()), ..net.header(&chain(0), net.state.height()) }
}

#[track_caller]
fn include(net: &mut Net, from: u8, to: u8, change: impl FnOnce(&mut Mail)) -> Serial {
    net.step(&[entry(net.candidate(mailed(net, from, to, change)))]);
    net.state.next_serial() - 1
}

/// By backers and by the relay chain alike.
#[track_caller]
fn is_refused(net: &Net, header: Header, why: WrongMail) {
    let letters = net.state.admit_letters(&net.validator_set, &header);
    assert_eq!(net.state.admit(&net.sign(header.clone())).and(letters), Err(why.clone().into()));
    assert_eq!(rejection(net, entry(net.candidate(header))), Refusal::Mail(why).into());
}

#[track_caller]
fn continues_only_from(net: &Net, mailbox: u8) {
    is_refused(net, net.header(&chain(0), 0), WrongMail::Mailbox);
    for other in (0..5).filter(|other| *other != mailbox) {
        is_refused(net, mailed(net, other, 9, |_| ()), WrongMail::Mailbox);
    }
    include(&mut net.clone(), mailbox, 9, |_| ());
}

#[test]
fn a_mailbox_follows_the_tip_and_can_be_neither_dropped_nor_reset() {
    let mut net = Net::new(12, 1);
    is_refused(&net, mailed(&net, 1, 2, |_| ()), WrongMail::Mailbox);
    let first = include(&mut net, 0, 1, |_| ());
    continues_only_from(&net, 1);
    net.approve(first);
    continues_only_from(&net, 1);
    let [second, third, _] = [1, 2, 3].map(|from| include(&mut net, from, from + 1, |_| ()));
    continues_only_from(&net, 4);
    for (invalid, mailbox) in [(third, 2), (second, 1)] {
        let mut net = net.clone();
        convict(&mut net, invalid);
        net.state = decode(&encode(&net.state)).unwrap();
        continues_only_from(&net, mailbox);
    }
}

#[test]
fn relay_time_at_inclusion_lies_between_the_blocks_two_times() {
    let mut net = Net::new(4, 1);
    net.idle(10_000);
    let (now, next) = (net.state.time_ms(), net.state.time_ms() + 250);
    let at = |time_ms, until_ms| {
        mailed(&net, 0, 1, |it| (it.time_ms, it.until_ms) = (time_ms, until_ms))
    };
    let standing = |header| net.state.standing(&net.validator_set, &entry(net.candidate(header)));
    net.try_step(&[entry(net.candidate(at(next, Some(next))))]).unwrap();
    assert_eq!(
        rejection(&net, entry(net.candidate(at(next + 1, None)))),
        Rejection::Awaits("its time")
    );
    assert!(net.try_step(&[entry(net.candidate(at(0, Some(next - 1))))]).is_err());
    is_refused(&net, at(0, Some(now - 1)), WrongMail::Time);

    assert_eq!(net.state.admit(&net.sign(at(now + 5000, None))), Ok(()));
    assert_eq!(standing(at(now + 5000, None)), Standing::Early);
    let parked = at(now + 5001, None);
    assert_eq!(net.state.admit(&net.sign(parked.clone())), Err(Refusal::Early { ahead_ms: 5001 }));
    assert!(matches!(standing(parked), Standing::Spent(_)));
}

#[test]
fn mail_needs_registered_receivers_and_room_for_any_message() {
    let mut net = Net::new(4, 2);
    let invented = mailed(&net, 0, 1, |it| it.opens = vec![chain(1), chain(2)]);
    is_refused(&net, invented, WrongMail::Receiver(chain(2)));
    include(&mut net, 0, 1, |it| it.opens = vec![chain(0), chain(1)]);
    for (fuel, bundle_bytes) in [(9_999_999, 512 << 10), (10_000_000, (512 << 10) - 1)] {
        let net = Net::founded(4, 1, Params::default(), |it| {
            it.rules.limits = Limits { fuel, bundle_bytes, ..it.rules.limits };
        });
        is_refused(&net, mailed(&net, 0, 1, |_| ()), WrongMail::Limits);
    }
}

#[test]
fn a_mailbox_crosses_and_the_last_epochs_proofs_count_only_for_its_retention() {
    let params = Params { retention_ms: 60_000, ..Params::with_block_time(250) };
    let mut net = Net::at_genesis(4, 1, params);
    net.step(&net.commitments_due());
    let first = include(&mut net, 0, 1, |it| it.epoch = Some(1));
    net.approve(first);
    let refuses = |net: &Net, epoch| {
        is_refused(net, mailed(net, 1, 2, |it| it.epoch = Some(epoch)), WrongMail::Epoch(epoch));
    };
    refuses(&net, 0);
    refuses(&net, 2);
    for epoch in [2, 3] {
        net = net.hand_over(&net.charter(0..4, &[None], net.validator_set.params().clone()));
        continues_only_from(&net, 1);
        _ = [epoch - 1, epoch]
            .map(|it| include(&mut net.clone(), 1, 2, |mail| mail.epoch = Some(it)));
        refuses(&net, epoch - 2);
        refuses(&net, epoch + 1);
    }
    net.idle(net.validator_set.opening().unwrap().time_ms + 60_000);
    refuses(&net, 2);
    include(&mut net, 1, 2, |it| it.epoch = Some(3));
}
