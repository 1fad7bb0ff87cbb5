//! One body can have several envelopes. Its post outlives each of them, and each id keeps its own bytes.

use crate::bench::{Bench, enclosed, enclosed_with};
use lattice_http::{Code, wire::Stage};
use lattice_mail::Leeway;
use lattice_producer::{Bundle, Event, Post, Purpose, Record, Stated, Wishes, deliver::Outcome};
use lattice_protocol::{BlockId, Header, SignedHeader};

/// Three blocks with the times 1, 2 and 3.
fn queue(bench: &mut Bench) -> [Header; 3] {
    [1, 2, 3].map(|time_ms| {
        let bundle = enclosed(&[time_ms as u8], time_ms - 1, time_ms);
        bench.ask(Post::new(bundle, None)).unwrap().header
    })
}

/// What another gateway makes of the first body, with its bundle.
fn twin(bench: &Bench) -> (Header, Bundle) {
    let bundle = enclosed(&[1], 0, 50);
    let (chunk_root, bundle_bytes) = (bundle.hash(), bundle.bytes().len() as u32);
    let (mail, plain) =
        (Post::new(bundle.clone(), None).mail, bench.foreign(bench.chain.included, "\x01"));
    (Header { mail, chunk_root, bundle_bytes, ..plain }, bundle)
}

/// Validators refuse the post's present block, until it has another or is dropped.
fn refuse(bench: &mut Bench, post: &Header) {
    let (block, end_ms) = (bench.status(post).id, bench.now_ms + 120_000);
    bench.refused.insert(block);
    while (bench.status(post).id, bench.status(post).stage) == (block, Stage::Received) {
        for call in std::mem::take(&mut bench.calls) {
            let code = if call.block == block { Code::WrongMail } else { Code::Busy };
            bench.handle(Event::Called(call, Outcome::Failed(Some(code.because("so they say")))));
        }
        bench.run(100);
        assert!(bench.now_ms < end_ms, "nothing comes of the refusal");
    }
}

/// Each post is offered in a new envelope, which follows its parent's. A restart finds the same.
fn assert_go_on(bench: &mut Bench, posts: &[Header]) {
    let now = Vec::from_iter(posts.iter().map(|it| bench.status(it).header));
    bench.restart();
    bench.run(100);
    for (old, new) in posts.iter().zip(now) {
        let (status, parent) = (bench.status(old), bench.core.header(new.parent));
        assert_eq!(
            (status.stage, status.replaces, status.id),
            (Stage::Received, Some(old.id()), new.id())
        );
        assert_eq!((new.number, new.line), (old.number, old.line));
        let mailbox = parent.and_then(Header::mailbox).unwrap_or(lattice_protocol::Digest::ZERO);
        assert_eq!(new.mail.as_ref().unwrap().parent_mailbox, mailbox);
        assert!(bench.handed_in.contains(&new.id()) || old != &posts[0]);
    }
    assert_each_has_its_bundle(bench);
}

/// The bench's root of a bundle is its hash.
fn assert_each_has_its_bundle(bench: &Bench) {
    for record in bench.disk.values() {
        if let Record::Signed(signed) = record {
            assert_eq!(signed.header.chunk_root, signed.bundle);
        }
    }
}

/// Bug 3031.
#[test]
fn a_queue_behind_a_twin_with_another_mailbox_is_prepared_again() {
    let mut bench = Bench::new();
    let ((twin, _), posts) = (twin(&bench), queue(&mut bench));
    bench.finalize(&twin);
    bench.run(100);
    assert_eq!(bench.status(&posts[1]).parent, twin.id());
    assert_go_on(&mut bench, &posts[1..]);
    let repeat = Post::new(enclosed(&[2], 1, 2), Some(posts[0].id()));
    assert_eq!(bench.ask(repeat).unwrap().id, bench.status(&posts[1]).id);
}

/// Bug 4003.
#[test]
fn a_block_that_has_grown_too_old_is_prepared_again_with_its_descendants() {
    let mut bench = Bench::new();
    let posts = queue(&mut bench);
    refuse(&mut bench, &posts[0]);
    assert_go_on(&mut bench, &posts);
}

#[test]
fn the_first_envelope_still_ends_its_post_if_it_is_final_after_all() {
    let mut bench = Bench::new();
    let posts = queue(&mut bench);
    refuse(&mut bench, &posts[0]);
    let second = bench.status(&posts[0]).header;
    bench.finalize(&posts[0]);
    bench.run(100);
    let end = bench.status(&second);
    assert_eq!((end.stage, end.id, end.lost_to), (Stage::Final, posts[0].id(), None));
    assert_eq!(bench.status(&posts[1]).parent, posts[0].id());
    assert_go_on(&mut bench, &posts[1..]);
}

#[test]
fn a_post_waits_for_an_envelope_and_is_dropped_only_if_it_can_have_none() {
    let mut bench = Bench::new();
    let ((twin, _), posts) = (twin(&bench), queue(&mut bench));
    bench.unprepared = Some(Code::Unavailable);
    bench.finalize(&twin);
    bench.run(60_000);
    let status = bench.status(&posts[1]);
    assert_eq!(status.stage, Stage::Received);
    assert!(status.waiting_for.unwrap().contains("the bench says no"));
    bench.unprepared = Some(Code::WrongMail);
    bench.run(60_000);
    assert_eq!([&posts[1], &posts[2]].map(|it| bench.status(it).stage), [Stage::Dropped; 2]);
}

#[test]
fn a_body_whose_every_envelope_grows_too_old_frees_its_parent_in_the_end() {
    let mut bench = Bench::new();
    let [post, ..] = queue(&mut bench);
    for _ in 0..17 {
        assert_eq!(bench.status(&post).stage, Stage::Received);
        refuse(&mut bench, &post);
    }
    assert_eq!(bench.status(&post).stage, Stage::Dropped);
}

#[test]
fn the_posted_bundle_mends_a_later_envelope_that_the_disk_has_lost() {
    let mut bench = Bench::new();
    let [post, ..] = queue(&mut bench);
    refuse(&mut bench, &post);
    bench.disk.retain(|key, _| !key.is_bundle());
    bench.restart();
    bench.run(100);
    let status = bench.ask(Post::new(enclosed(&[1], 0, 1), Some(BlockId::ZERO))).unwrap();
    bench.run(100);
    assert_eq!((status.id, &bench.handed_in), (post.id(), &[post.id()].into()));
}

/// Bug 4007.
#[test]
fn a_repeat_of_an_included_block_queues_that_blocks_own_bundle() {
    let mut bench = Bench::new();
    let (twin, bundle) = twin(&bench);
    bench.include(&twin);
    let repeat = || Post::new(enclosed(&[1], 0, 1), Some(BlockId::ZERO));
    assert_eq!(bench.ask(repeat()).unwrap_err().code, Code::Internal, "nobody gives its bundle");
    bench.stored.insert(twin.id(), Ok(bundle.clone()));
    let status = bench.ask(repeat()).unwrap();
    assert_eq!((status.id, status.stage), (twin.id(), Stage::Included));
    assert!(
        bench.disk.values().any(|it| *it == Record::Bundle { number: 1, bundle: bundle.clone() })
    );
    assert_each_has_its_bundle(&bench);
}

/// Bugs 4007 and 4043. Release 4 could write such a record, and its bundle counts as unreadable.
#[test]
fn a_header_that_was_queued_with_another_envelope_gets_its_own_from_the_validators() {
    let mut bench = Bench::new();
    let ((twin, bundle), _) = (twin(&bench), queue(&mut bench));
    let first = bench.disk.values().find_map(|record| match record {
        Record::Signed(it) if it.header.number == 1 => Some(it.clone()),
        _ => None,
    });
    let wrong = lattice_producer::Signed { header: twin.clone(), ..first.unwrap() };
    bench.disk.clear();
    bench.stored.insert(twin.id(), Ok(bundle));
    bench.restart_with(vec![Record::Lacks(wrong.bundle_key()), Record::Signed(wrong)]);
    bench.run(100);
    assert_eq!(bench.handed_in, [twin.id()].into());
    assert_each_has_its_bundle(&bench);
}

/// Bug 4421. In the bench every new envelope gives another head.
#[test]
fn a_head_that_a_repeat_has_stated_is_kept_across_a_restart() {
    let mut bench = Bench::new();
    let [post, ..] = queue(&mut bench);
    let wishes = Wishes { head: Some(post.head), ..Wishes::default() };
    let repeat = Post { wishes, ..Post::new(enclosed(&[1], 0, 1), Some(BlockId::ZERO)) };
    assert_eq!(bench.ask(repeat).unwrap().head, post.head);
    bench.restart();
    refuse(&mut bench, &post);
    assert_eq!((bench.status(&post).stage, bench.status(&post).head), (Stage::Dropped, post.head));
}

/// A new disk takes the first block up from the validators.
fn taken_up(bench: &mut Bench) -> Header {
    let [post, ..] = queue(bench);
    let held = SignedHeader::new(&bench.net.validator_set, &bench.net.producer, post.clone());
    bench.held.insert(1, Ok(vec![held]));
    bench.stored.insert(post.id(), Ok(enclosed(&[1], 0, 1)));
    bench.disk.clear();
    bench.restart();
    bench.run(1000);
    post
}

/// Bug 4421.
#[test]
fn a_block_that_is_taken_up_keeps_its_head() {
    let mut bench = Bench::new();
    let post = taken_up(&mut bench);
    refuse(&mut bench, &post);
    assert_eq!((bench.status(&post).stage, bench.status(&post).head), (Stage::Dropped, post.head));
}

fn repeat() -> Post {
    Post::new(enclosed(&[1], 0, 1), Some(BlockId::ZERO))
}

/// Bug 4541.
#[test]
fn only_its_teams_post_without_a_head_frees_the_head_of_a_block_that_is_taken_up() {
    for (purpose, states_it, end) in [
        (Purpose::Block, false, Stage::Received),
        (Purpose::Block, true, Stage::Dropped),
        (Purpose::Trial, false, Stage::Dropped),
    ] {
        let mut bench = Bench::new();
        let post = taken_up(&mut bench);
        let wishes = Wishes { head: states_it.then_some(post.head), ..Wishes::default() };
        bench.send(Post { purpose, wishes, ..repeat() });
        bench.run(100);
        bench.restart();
        refuse(&mut bench, &post);
        assert_eq!(bench.status(&post).stage, end, "{purpose:?}, {states_it}");
    }
}

/// Bug 4540. The bench prepares nothing again of which anything is stated.
#[test]
fn a_time_or_take_that_a_repeat_has_stated_is_kept_until_the_post_is_dropped() {
    let stated = [Leeway { time: false, take: true }, Leeway { time: true, take: false }];
    for (leeway, purpose) in stated.into_iter().zip([Purpose::Trial, Purpose::Block]) {
        let mut bench = Bench::new();
        let [post, ..] = queue(&mut bench);
        let second = Post::new(enclosed_with(leeway, &[1], 0, 1), Some(BlockId::ZERO));
        bench.send(Post { purpose, ..second });
        bench.run(100);
        bench.restart();
        refuse(&mut bench, &post);
        let reason = bench.status(&post).reason.unwrap();
        assert!(reason.contains(&format!("{:?}", Stated::from(leeway))), "{reason}");
        bench.refused.clear();
        bench.ask(repeat()).unwrap();
        refuse(&mut bench, &post);
        assert_eq!(bench.status(&post).stage, Stage::Received);
    }
}

/// Bug 4422.
#[test]
fn only_the_envelope_that_is_final_is_worth_keeping() {
    let mut bench = Bench::new();
    let [post, ..] = queue(&mut bench);
    refuse(&mut bench, &post);
    let replaced = |bench: &Bench| {
        Vec::from_iter(bench.core.blocks_at(1).map(|it| bench.core.is_replaced(it.1)))
    };
    assert_eq!(replaced(&bench), [false, false]);
    let second = bench.status(&post).header;
    bench.finalize(&second);
    bench.run(100);
    assert_eq!(replaced(&bench), [true, false]);
}
