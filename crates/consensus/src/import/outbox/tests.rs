use super::*;
use lattice_protocol::{ChainUpdate, Header, PART_BYTES, Part, Rules};
use lattice_relay::testing::{Net, chain, rules};

/// How many entries each leader gets, as views go by in which nothing reaches the relay chain.
fn pushes(net: &Net, outbox: &mut Outbox, views: u64) -> Vec<usize> {
    let mut counts = vec![0; views as usize + 1];
    for view in 0..views {
        let turns = [view, view + 1].map(|view| (view, view as ValidatorIndex));
        for (leader, entries) in outbox.flush(&net.validator_set, &net.state, &turns) {
            counts[usize::from(leader)] += entries.len();
        }
    }
    counts
}

fn outbox_of(entries: impl IntoIterator<Item = Entry>, origin: Origin) -> Outbox {
    let mut outbox = Outbox::new(Arc::default(), 0);
    entries.into_iter().for_each(|entry| _ = outbox.add(entry, origin, 0));
    outbox
}

fn candidate(net: &Net, header: Header) -> Entry {
    Entry::Candidate(Box::new(net.candidate(header)))
}

#[test]
fn our_entries_go_to_every_leader_once_and_a_clients_only_to_the_first_two() {
    let net = Net::new(4, 1);
    let entry = candidate(&net, net.header(&chain(0), 0));
    assert_eq!(pushes(&net, &mut outbox_of([entry.clone()], Origin::Own), 4), [1; 5]);
    let mut outbox = outbox_of([entry.clone()], Origin::Client);
    assert_eq!(pushes(&net, &mut outbox, 4), [1, 1, 0, 0, 0]);
    outbox.add(entry, Origin::Client, 0);
    assert_eq!(pushes(&net, &mut outbox, 1), [1, 1], "the client has repeated it");
}

#[test]
fn a_run_of_blocks_is_repeated_whole_and_a_block_without_a_parent_is_not() {
    let net = Net::new(4, 1);
    let parent = net.header(&chain(0), 0);
    let child = net.child(&chain(0), parent.tip(), 0);
    let stray = net.child(&chain(0), net.header(&chain(0), 1).tip(), 0);
    let entries = [parent, child, stray].map(|header| candidate(&net, header));
    assert_eq!(pushes(&net, &mut outbox_of(entries, Origin::Own), 3), [3, 3, 2, 2]);
}

#[test]
fn a_leader_gets_an_allowance_of_a_backlog() {
    let net = Net::new(4, 1);
    let entries: Vec<_> = (0..8).map(|salt| candidate(&net, net.header(&chain(0), salt))).collect();
    let policy = Config { entry_push_bytes: 3 * entry_bytes(&entries[0]), ..Config::default() };
    let mut outbox = Outbox::new(Arc::new(policy), 0);
    entries.into_iter().for_each(|entry| _ = outbox.add(entry, Origin::Own, 0));
    assert_eq!(pushes(&net, &mut outbox, 2), [3; 3]);
}

#[test]
fn collectors_take_turns_to_repeat_a_certificate() {
    let mut net = Net::new(4, 1);
    let serial = net.include(&chain(0));
    net.draw(serial);
    let sent = pushes(&net, &mut outbox_of([net.certificate(serial)], Origin::Own), 89);
    assert!(sent[..2] == [1, 1] && (20..40).contains(&sent.iter().sum::<usize>()), "{sent:?}");
}

#[test]
fn the_chain_that_has_filled_a_queue_loses_its_newest() {
    let net = Net::new(4, 2);
    let Entry::Candidate(mut filler) = candidate(&net, net.header(&chain(0), 0)) else { panic!() };
    let mut outbox = outbox_of([], Origin::Client);
    for _ in 0..4 {
        outbox.add(Entry::Candidate(filler.clone()), Origin::Client, 0);
        filler.header.body.number += 1;
    }
    outbox.queues.values_mut().flatten().for_each(|waiting| waiting.bytes = QUEUE_BYTES / 4);
    let honest = candidate(&net, net.header(&chain(1), 0));
    assert_eq!(outbox.add(honest.clone(), Origin::Client, 0), 1);
    assert!(outbox.queues.values().flatten().any(|waiting| waiting.entry == honest));
}

#[test]
fn clients_entries_take_nothing_of_the_allowance_for_our_own() {
    let net = Net::new(4, 1);
    let [clients, own] = [0, 1].map(|salt| candidate(&net, net.header(&chain(0), salt)));
    let mut outbox = Outbox::new(Arc::new(Config { entry_push_bytes: 1, ..Config::default() }), 0);
    outbox.add(clients, Origin::Client, 0);
    outbox.add(own.clone(), Origin::Own, 0);
    assert!(outbox.flush(&net.validator_set, &net.state, &[(0, 1)])[0].1.contains(&own));
}

#[test]
fn a_clients_entry_that_could_not_be_sent_is_given_up_long_before_one_of_ours() {
    let net = Net::new(4, 1);
    let entry = candidate(&net, net.header(&chain(0), 0));
    let sent = [Origin::Client, Origin::Own].map(|origin| {
        let mut outbox = outbox_of([entry.clone()], origin);
        (0..CLIENT_HEIGHTS).for_each(|_| outbox.prune(&net.validator_set, &net.state));
        pushes(&net, &mut outbox, 1)
    });
    assert_eq!(sent, [[0, 0], [1, 1]]);
}

#[test]
fn a_small_chain_update_goes_before_an_older_one_with_a_module() {
    let net = Net::new(4, 2);
    let rules = Rules { module: lattice_executor::toy::padded(0, 30_000).into(), ..rules(0) };
    let updates = [
        ChainUpdate::upgrade(chain(0), 0, rules, Some(100)),
        ChainUpdate::SetProducers {
            chain: chain(1),
            sequence: 0,
            producers: vec![net.registrar.public()],
        },
    ];
    let [large, small] = updates.map(|update| net.chain_update(&net.producer, update));
    let mut outbox = outbox_of([large.clone(), small.clone()], Origin::Client);
    assert_eq!(outbox.flush(&net.validator_set, &net.state, &[(0, 1)])[0].1, [small, large]);
}

#[test]
fn an_entry_is_sent_no_more_once_the_relay_chain_has_it() {
    let mut net = Net::new(4, 1);
    let entry = candidate(&net, net.header(&chain(0), 0));
    let mut outbox = outbox_of([entry.clone()], Origin::Own);
    net.step(&[entry]);
    assert_eq!(pushes(&net, &mut outbox, 2), [0; 3]);
}

#[test]
fn parts_of_modules_push_no_other_entry_out_and_few_are_sent() {
    let net = Net::new(4, 200);
    let block = candidate(&net, net.header(&chain(0), 0));
    let rules = Rules { module: vec![0; PART_BYTES].into(), limits: Default::default() };
    let part = Part::split(&rules).next().unwrap();
    for origin in [Origin::Own, Origin::Client] {
        let mut outbox = outbox_of([], origin);
        for index in 0..600 {
            let upload =
                ChainUpdate::Upload { chain: chain(index), sequence: 0, part: part.clone() };
            outbox.add(net.chain_update(&net.producer, upload), origin, 0);
            if index == 50 {
                outbox.add(block.clone(), origin, 0);
            }
        }
        let (_, sent) = outbox.flush(&net.validator_set, &net.state, &[(1, 0)]).remove(0);
        assert!(sent.contains(&block) && sent.len() == 1 + 2, "{}", sent.len());
    }
}

#[test]
fn endless_variants_of_a_candidate_or_a_chain_update_take_one_place_each() {
    let net = Net::new(4, 1);
    let update = ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers: Vec::new() };
    let Entry::ChainUpdate(mut update) = net.chain_update(&net.identity(0), update) else {
        panic!()
    };
    let mut block = Box::new(net.candidate(net.header(&chain(0), 0)));
    for origin in [Origin::Client, Origin::Own] {
        let mut outbox = outbox_of([], origin);
        for variant in 0..10_000_u32 {
            block.backings[0].body.cost_ms = variant;
            update.signature.0[..4].copy_from_slice(&variant.to_le_bytes());
            assert_eq!(outbox.add(Entry::Candidate(block.clone()), origin, 0), 0);
            assert_eq!(outbox.add(Entry::ChainUpdate(update.clone()), origin, 0), 0);
        }
        let waiting: Vec<_> = outbox.queues.values().flatten().map(|one| &one.entry).collect();
        assert_eq!(waiting.len(), 2);
        let has_newest = waiting.contains(&&Entry::Candidate(block.clone()));
        assert_eq!(has_newest, origin == Origin::Own, "a client cannot replace what waits");
    }
}

/// A validator's dispute votes replace each other, and may do so in every view.
#[test]
fn an_entry_that_six_leaders_did_not_take_is_overdue_although_it_is_always_replaced() {
    let mut net = Net::new(4, 1);
    let block = Box::new(net.candidate(net.header(&chain(0), 0)));
    let mut outbox = outbox_of([], Origin::Own);
    let mut overdue = Vec::new();
    for view in 1..=7 {
        let mut newer = block.clone();
        newer.backings[0].body.cost_ms += view as u32;
        outbox.add(Entry::Candidate(newer), Origin::Own, 0);
        outbox.flush(&net.validator_set, &net.state, &[(view, 1)]);
        overdue.push(outbox.overdue(&net.validator_set, &net.state, view).len());
        assert_eq!(outbox.overdue(&net.validator_set, &net.state, view), [], "once in a view");
    }
    assert_eq!(overdue, [0, 0, 0, 0, 0, 1, 1]);
    net.step(&[Entry::Candidate(block)]);
    assert_eq!(outbox.overdue(&net.validator_set, &net.state, 8), []);
}
