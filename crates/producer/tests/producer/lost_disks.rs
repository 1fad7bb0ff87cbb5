//! A start on a log that is empty, old or damaged.

use crate::bench::{Bench, INVALID, head, post};
use lattice_http::{Code, wire::Stage};
use lattice_producer::{Event, Record, recover::Lists};
use lattice_protocol::{BlockId, Header, SignedHeader};

const ORIGIN: Option<BlockId> = Some(BlockId::ZERO);

/// Has validators list the block, and rebuild it.
fn store(bench: &mut Bench, header: &Header, body: &str) {
    let signed = bench.net.sign(header.clone());
    bench.held.entry(1).or_insert(Ok(Vec::new())).as_mut().unwrap().push(signed);
    bench.stored.insert(header.id(), Ok(post(body, None).bundle));
}

fn wipe(bench: &mut Bench) {
    bench.disk.clear();
    bench.restart();
}

/// Posts these and has them stored. The disk is then lost.
fn after_a_loss<const N: usize>(bodies: [&str; N]) -> (Bench, [Header; N]) {
    let mut bench = Bench::new();
    let headers = bench.queue(bodies);
    headers.iter().zip(bodies).for_each(|(header, body)| store(&mut bench, header, body));
    wipe(&mut bench);
    (bench, headers)
}

/// A first block as another run would have signed it.
fn first_block(bench: &Bench, body: &str) -> Header {
    let (tip, bundle) = (bench.chain.included, post(body, None).bundle);
    let header = bench.foreign(tip, body);
    Header { head: head(header.rules, tip.head, &bundle), ..header }
}

fn assert_waits(bench: &mut Bench, parent: Option<BlockId>, what: &str) {
    let why = bench.ask(post("new", parent)).unwrap_err();
    // Until the lists have come, a post that names its parent may repeat a stored block.
    let is_sure = parent.is_none() || bench.core.has_surveyed();
    let code = if is_sure { Code::NotSynced } else { Code::Internal };
    assert!(why.code == code && why.detail.contains(what), "{why}");
    assert!(why.detail.starts_with(&bench.core.readiness(bench.now_ms).unwrap_err().detail));
}

/// The log, with this block's record damaged.
fn damaging(bench: &Bench, header: &Header) -> Vec<Record> {
    let read = |record: &Record| match record {
        Record::Signed(signed) if signed.header == *header => Record::Lacks(record.key()),
        sound => sound.clone(),
    };
    bench.disk.values().map(read).collect()
}

#[test]
fn an_empty_log_takes_up_its_stored_blocks_before_a_post_that_came_first() {
    let (mut bench, headers) = after_a_loss(["a", "b", "c"]);
    assert_eq!(bench.ask(post("new", None)).unwrap().parent, headers[2].id());
    bench.held.clear();
    bench.restart();
    bench.run(100);
    assert!(headers.iter().all(|it| bench.status(it).stage == Stage::Received));
    assert!(bench.handed_in.contains(&headers[0].id()));
}

#[test]
fn no_time_ends_a_doubt_but_a_repeat_a_denial_or_a_force_of_its_number_does() {
    for way_out in ["repeat", "denial", "force"] {
        let (mut bench, [first, second]) = after_a_loss(["a", "b"]);
        bench.stored.insert(second.id(), Err(Code::Unavailable));
        bench.restart_forcing(Vec::new(), Some(3));
        bench.run(120_000);
        assert_waits(&mut bench, Some(first.id()), &second.id().to_string());
        match way_out {
            "repeat" => drop(bench.ask(post("b", Some(first.id()))).unwrap()),
            "denial" => drop(bench.stored.remove(&second.id())),
            _ => bench.restart_forcing(Vec::new(), Some(2)),
        }
        let parent = if way_out == "repeat" { second } else { first };
        assert_eq!(bench.ask(post("new", None)).unwrap().parent, parent.id(), "{way_out}");
    }
}

#[test]
fn nothing_new_is_signed_before_a_quorum_has_listed() {
    let mut bench = Bench::new();
    bench.held.insert(1, Err(Code::Unavailable));
    wipe(&mut bench);
    bench.run(60_000);
    assert_waits(&mut bench, ORIGIN, "a quorum of validators");
    bench.restart_forcing(Vec::new(), Some(1));
    bench.run(10_100);
    assert_eq!(bench.ask(post("new", ORIGIN)).unwrap().number, 1);
}

/// Bug 2440.
#[test]
fn a_force_frees_no_stored_block_above_its_number() {
    let (mut bench, [first, second]) = after_a_loss(["a", "b"]);
    bench.restart_forcing(Vec::new(), Some(1));
    bench.run(100);
    assert_eq!(bench.ask(post("a", ORIGIN)).unwrap().id, first.id());
    bench.run(100);
    assert_eq!(bench.ask(post("new", None)).unwrap().parent, second.id());
}

#[test]
fn an_invalid_block_a_false_head_a_false_line_and_a_retired_keys_block_hold_no_place() {
    let mut bench = Bench::new();
    let sound = first_block(&bench, "a");
    let false_head = Header { head: lattice_protocol::Head::ZERO, ..sound.clone() };
    let false_line = Header { line: first_block(&bench, "b").line, ..sound.clone() };
    for (header, body) in
        [(first_block(&bench, INVALID), INVALID), (false_head, "a"), (false_line, "a")]
    {
        store(&mut bench, &header, body);
    }
    bench.stored.insert(sound.id(), Ok(post("a", None).bundle));
    let stolen = SignedHeader::new(&bench.net.validator_set, &bench.net.registrar, sound);
    bench.held.get_mut(&1).unwrap().as_mut().unwrap().push(stolen);
    wipe(&mut bench);
    assert_eq!(bench.ask(post("new", None)).unwrap().number, 1);
}

#[test]
fn many_siblings_in_doubt_do_not_hide_a_stored_one() {
    let mut bench = Bench::new();
    let siblings = Vec::from_iter((0..100).map(|it| first_block(&bench, &it.to_string())));
    for (nth, sibling) in siblings.iter().enumerate() {
        store(&mut bench, sibling, &nth.to_string());
        bench.stored.extend((nth != 99).then_some((sibling.id(), Err(Code::Unavailable))));
    }
    wipe(&mut bench);
    assert_eq!(bench.ask(post("new", None)).unwrap().parent, siblings[99].id());
}

/// Bug 1400. The log has only the drop, and the block was posted again under another key.
#[test]
fn an_old_log_takes_up_a_block_that_it_had_dropped() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    bench.drop_all();
    assert_eq!(bench.status(&first).stage, Stage::Dropped);
    store(&mut bench, &first, "a");
    bench.restart();
    assert_eq!(bench.ask(post("new", None)).unwrap().parent, first.id());
}

/// Bug 2181.
#[test]
fn a_damaged_record_keeps_its_place_through_restarts_until_it_is_repeated_or_given_up() {
    for is_repeated in [true, false] {
        let mut bench = Bench::new();
        let [first, second] = bench.queue(["a", "b"]);
        let records = damaging(&bench, &second);
        bench.disk.retain(|_, record| records.contains(record));
        bench.restart_with(records);
        for parent in [None, Some(first.id())] {
            assert_waits(&mut bench, parent, "block 2, whose record is damaged");
            bench.restart();
        }
        if is_repeated {
            assert_eq!(bench.ask(post("b", Some(first.id()))).unwrap().id, second.id());
        } else {
            bench.restart_forcing(bench.disk.values().cloned().collect(), Some(2));
            bench.run(100);
        }
        bench.restart();
        assert_eq!(bench.ask(post("new", None)).unwrap().number, 2 + u64::from(is_repeated));
    }
}

/// Bug 2800.
#[test]
fn a_failing_disk_does_not_hide_a_lost_block() {
    let mut bench = Bench::new();
    let [_, second] = bench.queue(["a", "b"]);
    bench.holds_writes = true;
    bench.restart_with(damaging(&bench, &second));
    bench.run(100);
    bench.handle(Event::DiskFails);
    let causes = Vec::from_iter(bench.core.hindrances(bench.now_ms).map(|it| it.detail));
    assert!(causes[0].contains("its disk") && causes[1].contains("block 2, whose"), "{causes:?}");
}

#[test]
fn a_damaged_record_keeps_no_place_on_its_parents_rival() {
    let mut bench = Bench::new();
    let rival = bench.foreign(bench.chain.included, "rival");
    let [_, second] = bench.queue(["a", "b"]);
    bench.finalize(&rival);
    bench.restart_with(damaging(&bench, &second));
    assert_eq!(bench.ask(post("new", None)).unwrap().parent, rival.id());
}

#[test]
fn a_damaged_bundle_is_fetched_from_the_validators() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    store(&mut bench, &first, "a");
    bench.disk.retain(|key, _| !key.is_bundle());
    bench.restart();
    bench.run(200);
    assert!(bench.handed_in.contains(&first.id()) && bench.disk.keys().any(|key| key.is_bundle()));
}

#[test]
fn a_list_gives_each_signature_once_and_ends_at_a_forgery_or_a_page_without_news() {
    let bench = Bench::new();
    let [a, b] = ["a", "b"].map(|body| bench.net.sign(first_block(&bench, body)));
    let stranger =
        SignedHeader::new(&bench.net.validator_set, &bench.net.registrar, a.body.clone());
    let forged = SignedHeader { signature: a.signature, ..b };
    let mut lists = Lists::new(bench.net.validator_set.clone(), &bench.chain);
    let (first, page) = (lists.first_page(), vec![stranger, a.clone(), a.clone()]);
    let next = lists.read(first, page.clone()).unwrap();
    assert_eq!((lists.read(next, page), lists.read(first, vec![forged])), (None, None));
    assert_eq!(lists.into_headers(), [a]);
}

fn change_validators(bench: &mut Bench) {
    let mut old = bench.net.clone();
    let params = old.validator_set.params().clone();
    bench.net = old.hand_over(&old.charter(old.everyone(), &[], params));
}

#[test]
fn a_block_that_an_earlier_epoch_has_stored_is_signed_again() {
    let (mut bench, headers) = after_a_loss(["a", "b"]);
    (0..2).for_each(|_| change_validators(&mut bench));
    assert_eq!(bench.ask(post("new", None)).unwrap().header.parent_line, headers[1].line);
    let in_third = |record: &&Record| matches!(record, Record::Signed(it) if it.epoch == 3);
    assert_eq!(bench.disk.values().filter(in_third).count(), 3);
}

/// Bug 2075 is the case of a chain that began later.
#[test]
fn a_silent_epoch_is_waited_for_unless_it_has_retired_or_never_had_the_chain() {
    for has_retired in [true, false] {
        let mut bench = Bench::new();
        (0..2).for_each(|_| change_validators(&mut bench));
        bench.held.insert(1, Err(Code::Unavailable));
        wipe(&mut bench);
        bench.run(60_000);
        assert_waits(&mut bench, None, "epoch 1's");
        if has_retired {
            bench.held.insert(1, Err(Code::Expired));
        } else {
            bench.first_epoch = 2;
            bench.restart();
        }
        assert_eq!(bench.ask(post("new", None)).unwrap().number, 1);
    }
}

#[test]
fn only_a_log_that_has_had_an_epochs_blocks_goes_on_without_its_lists() {
    for is_in_doubt in [false, true] {
        let (mut bench, [first]) = after_a_loss(["a"]);
        bench.stored.extend(is_in_doubt.then_some((first.id(), Err(Code::Unavailable))));
        change_validators(&mut bench);
        bench.run(1000);
        bench.held.insert(1, Err(Code::Unavailable));
        bench.restart();
        bench.run(11_000);
        assert_eq!(bench.ask(post("new", None)).is_err(), is_in_doubt);
    }
}
