//! A validator's work for one block does not depend on how many others are pending.

use crate::{
    duties::Duties,
    harness::Harness,
    jobs::Done,
    wire::{Message, Purpose},
};
use lattice_consensus::Mode;
use lattice_protocol::{Entry, Verdict, encode, probe::Chore};
use lattice_relay::testing::{Net, chain};
use std::sync::Arc;

/// A network with one pending block on each chain. Only the last is not drawn.
fn crowd(chains: usize) -> Net {
    let mut net = Net::new(10, chains);
    let candidate = |index| Entry::Candidate(Box::new(net.candidate(net.header(&chain(index), 0))));
    let others = Vec::from_iter((1..chains).map(candidate));
    net.step(&others);
    net.draw(0);
    net.include(&chain(0));
    net
}

/// The pending blocks and chains that `work` passes over or looks up.
fn chores(work: impl FnOnce()) -> usize {
    Chore::take_counts();
    work();
    let counts = Chore::take_counts().into_iter();
    counts.filter(|(chore, _)| matches!(chore, Chore::Visit | Chore::Lookup)).map(|it| it.1).sum()
}

#[test]
fn a_blocks_messages_and_verdict_cost_the_same_among_few_and_many() {
    let [few, many] = [4, 120].map(|chains| {
        let net = crowd(chains);
        let (mut h, block) = (Harness::of(net.clone(), 0), net.block(chains as u64 - 1));
        (0..block.serial).for_each(|other| _ = h.record(net.block(other).id, Verdict::Valid));
        // The harness keeps its hold on the disk of the context that it gives up.
        let ctx = std::mem::replace(&mut h.ctx, Harness::new(4).ctx);
        let mut duties = Duties::new(ctx, 0);
        duties.on_consensus(Arc::new(net.state.clone()), Mode::Voting);
        duties.settle();
        let approval = |from: u16| net.approval(from, &net.draw_of(block.serial));
        let mut messages = vec![(1, Message::Beacon(net.beacon(block.height)))];
        for from in 1..10 {
            messages.extend(
                [
                    Message::Want { block: block.id, purpose: Purpose::Approval, whole: false },
                    Message::Calls(vec![block.seat.number]),
                    Message::Approvals(vec![(block.seat.number, approval(from))]),
                ]
                .map(|message| (from, message)),
            );
        }
        h.hold(block.id);
        chores(|| {
            for (from, message) in messages {
                duties.on_bytes(from, &encode(&message).into());
                duties.settle();
            }
            assert_eq!(duties.ctx.meters.checks_begun.get(), 1);
            duties.on_done(Done::Recorded(h.record(block.id, Verdict::Valid)));
            duties.settle();
        })
    });
    // The draw decides whether it is the block's collector, which takes two lookups a ticket.
    assert!(few > 0 && many <= few + 20, "{few} among few, and {many} among many");
}

#[test]
fn a_blocks_entries_cost_the_relay_chain_the_same_among_few_and_many() {
    let [few, many] = [4, 120].map(|chains| {
        let (mut net, serial) = (crowd(chains), chains as u64 - 1);
        let cost = |net: &mut Net, entry: Entry| {
            let (entries, time_ms) = ([entry], net.state.time_ms());
            let cost =
                chores(|| _ = net.state.apply(&net.validator_set, time_ms, &entries).unwrap());
            net.step(&entries);
            cost
        };
        let beacon = Entry::Beacon(net.beacon(net.block(serial).height));
        let drawing = cost(&mut net, beacon);
        let certificate = net.certificate(serial);
        drawing + cost(&mut net, certificate)
    });
    assert!(few > 0 && many == few, "{few} among few, and {many} among many");
}

#[test]
fn a_relay_block_without_news_costs_the_same_among_few_and_many() {
    let [few, many] = [4, 120].map(|chains| {
        let mut h = Harness::of(crowd(chains), 0);
        (0..chains as u64).for_each(|serial| _ = h.record(h.net.block(serial).id, Verdict::Valid));
        let mut duties = Duties::new(std::mem::replace(&mut h.ctx, Harness::new(4).ctx), 0);
        let [_, second] = [0; 2].map(|_| {
            h.net.idle(100);
            let state = Arc::new(h.net.state.clone());
            chores(|| {
                duties.on_consensus(state, Mode::Voting);
                duties.settle();
            })
        });
        second
    });
    assert!(many <= few + 2, "{few} among few, and {many} among many");
}
