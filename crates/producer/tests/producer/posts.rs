//! Which posts are taken, and when.

use crate::bench::{Bench, INVALID, head, post};
use lattice_http::{Code, wire::Stage};
use lattice_producer::{Answer, Ask, Event, Post, Wishes};
use lattice_protocol::{BlockId, Digest, RulesInfo, Terms, queue};

/// Bug 1790. The clock is the bench's own.
#[test]
fn a_chain_of_100_ms_that_awaits_each_answer_keeps_up_unless_a_look_takes_longer() {
    for (round_trip_ms, is_current) in [(100, true), (110, false)] {
        let mut bench = Bench::new();
        bench.round_trip_ms = round_trip_ms;
        bench.set_interval(100);
        let (began_ms, mut parent) = (bench.now_ms, BlockId::ZERO);
        for turn in 0..100 {
            bench.run((began_ms + 100 * turn).saturating_sub(bench.now_ms));
            let next = Post { is_current, ..post(&turn.to_string(), Some(parent)) };
            parent = bench.ask(next).unwrap().id;
        }
        assert!(bench.now_ms <= began_ms + 100 * 100, "it is {} ms in", bench.now_ms - began_ms);
    }
}

/// Bug 2180. The bench makes a relay block in each millisecond.
#[test]
fn a_start_takes_a_whole_queue_if_its_chain_has_long_been_idle() {
    for (idle_ms, room) in [(0, 5..21), (2000, 21..22)] {
        let mut bench = Bench::new();
        bench.set_interval(6000);
        bench.chain.burst = 16;
        (0..20).for_each(|_| bench.finalize(&bench.foreign(bench.chain.finalized, "old")));
        bench.restart();
        bench.now_ms += idle_ms;
        bench.run(100);
        let taken = (0..).take_while(|it| bench.ask(post(&format!("{it}"), None)).is_ok()).count();
        assert!(room.contains(&taken), "{taken} after {idle_ms} ms");
    }
}

#[test]
fn a_look_goes_on_beside_the_upload() {
    let mut bench = Bench::new();
    bench.queue(["a"]);
    bench.round_trip_ms = 100;
    bench.handle(Event::Approach);
    let began = Some(bench.core.moment());
    bench.run(100);
    let uploaded_ms = bench.now_ms;
    bench.ask(Post { began, ..post("b", None) }).unwrap();
    assert!(bench.now_ms < uploaded_ms + 30);
}

/// Bug 1020.
#[test]
fn an_old_look_takes_no_post_behind_a_queued_block() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    bench.is_cut_off = true;
    let rival = bench.foreign(first.tip(), "theirs");
    [&first, &rival].into_iter().for_each(|it| bench.finalize(it));
    let ticket = bench.send(post("b", Some(first.id())));
    bench.run(100);
    bench.is_cut_off = false;
    assert_eq!(bench.reply_to(ticket).unwrap_err().lost_to, Some(rival.id().into()));
}

#[test]
fn an_old_look_takes_no_post_behind_an_included_block() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    bench.include(&first);
    bench.run(30);
    let rival = bench.foreign(first.tip(), "theirs");
    bench.include(&rival);
    assert_eq!(bench.ask(post("b", Some(first.id()))).unwrap_err().code, Code::Contested);
}

#[test]
fn posts_that_overlap_share_their_round_trips_and_keep_their_order() {
    let mut bench = Bench::new();
    let began_ms = bench.now_ms;
    bench.round_trip_ms = 100;
    let tickets = ["a", "b", INVALID, "c", "d"].map(|body| bench.send(post(body, None)));
    let numbers = tickets.map(|it| bench.reply_to(it).map(|it| it.number).map_err(|it| it.code));
    assert_eq!(numbers, [Ok(1), Ok(2), Err(Code::InvalidBlock), Ok(3), Ok(4)]);
    assert!(bench.now_ms < began_ms + 120);
}

#[test]
fn in_an_outage_only_a_repeat_is_answered() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    bench.is_cut_off = true;
    bench.restart();
    let repeat = bench.ask(post("a", Some(BlockId::ZERO))).unwrap();
    assert_eq!((repeat.id, repeat.at_least), (first.id(), true));
    for body in ["b", INVALID] {
        let post = Post { is_current: false, ..post(body, Some(first.id())) };
        assert_eq!(bench.ask(post).unwrap_err().code, Code::Internal, "it may be a repeat");
    }
    assert!(bench.core.readiness(bench.now_ms).is_err() && bench.handed_in.is_empty());
}

#[test]
fn a_long_run_leaves_a_refusal_its_time_for_a_look() {
    let mut bench = Bench::new();
    bench.job_ms = 6000;
    let post = Post { is_current: false, ..post(INVALID, None) };
    assert_eq!(bench.ask(post).unwrap_err().code, Code::InvalidBlock);
}

#[test]
fn bad_posts_are_refused_and_leave_nothing_on_disk() {
    let mut bench = Bench::new();
    bench.chain.schedule[0].limits.bundle_bytes = 10;
    let wishes = Wishes { rules: Some(Digest::ZERO), ..Wishes::default() };
    for (post, code) in [
        (post("", None), Code::EmptyBundle),
        (post("eleven long", None), Code::TooLarge),
        (post("a", Some(BlockId([7; 32]))), Code::UnknownParent),
        (Post { wishes, ..post("a", None) }, Code::WrongRules),
    ] {
        assert_eq!(bench.ask(post).unwrap_err().code, code);
    }
    bench.chain.suspended = true;
    assert_eq!(bench.ask(post("a", None)).unwrap_err().code, Code::Suspended);
    assert!(bench.disk.is_empty());
}

#[test]
fn the_queue_is_limited_by_its_length_and_by_the_chains_rate() {
    for (interval_ms, most) in [(100, queue(100)), (6000, 16 + 5)] {
        let mut bench = Bench::new();
        bench.set_interval(interval_ms);
        let mut replies = (0..).map(|turn: u64| bench.ask(post(&turn.to_string(), None)));
        assert!(replies.by_ref().take(most as usize).all(|reply| reply.is_ok()));
        assert_eq!(replies.next().unwrap().unwrap_err().code, Code::Busy);
    }
}

fn order(bench: &mut Bench, module: u8) -> RulesInfo {
    let terms = Terms { module: Digest([module; 32]), ..bench.chain.schedule[0].terms() };
    bench.chain.schedule.truncate(1);
    bench.chain.schedule.push(RulesInfo::new(terms, bench.chain.included.number + 1, u64::MAX));
    bench.chain.schedule[1]
}

/// Bug 303.
#[test]
fn no_200_rests_on_terms_that_an_order_can_overwrite() {
    let mut bench = Bench::new();
    order(&mut bench, 1);
    let ticket = bench.send(post("a", Some(BlockId::ZERO)));
    bench.run(1000);
    let second = order(&mut bench, 2);
    assert_eq!(bench.reply_to(ticket).unwrap_err().code, Code::Dropped);

    let doubt = bench.ask(post("a", Some(BlockId::ZERO))).unwrap_err();
    assert_eq!(doubt.code, Code::Internal);
    let header = bench.handed_in.iter().find_map(|id| bench.core.status(*id)).unwrap().header;
    bench.include(&header);
    let status = bench.ask(post("a", Some(BlockId::ZERO))).unwrap();
    assert_eq!((status.stage, status.header.rules), (Stage::Included, second.hash));
}

#[test]
fn a_stated_head_picks_the_module_that_gives_it() {
    let mut bench = Bench::new();
    let (old, post) = (bench.chain.schedule[0].hash, post("a", None));
    order(&mut bench, 1);
    let wishes =
        Wishes { head: Some(head(old, bench.chain.included.head, &post.bundle)), ..post.wishes };
    assert_eq!(bench.ask(Post { wishes, ..post }).unwrap().header.rules, old);
}

#[test]
fn a_glance_takes_a_new_block_on_its_own_line_and_gives_no_other_answer() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    bench.glances = true;
    bench.include(&first);
    let second = bench.ask(post("b", Some(first.id()))).unwrap();
    assert!(!second.at_least);
    assert!(bench.ask(post("b", Some(first.id()))).unwrap().at_least);
    assert_eq!(bench.ask(post(INVALID, Some(second.id))).unwrap_err().code, Code::Internal);
}

#[test]
fn a_glimpse_of_a_block_that_it_no_longer_offers_takes_no_replacement() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    bench.handle(Event::GiveUp(1));
    bench.run(1000);
    bench.glances = true;
    bench.handle(Event::Approach);
    let began = bench.core.moment();
    bench.is_cut_off = true;
    bench.handle(Event::Answer(Ask::Glance(began), Ok(Answer::OwnLine(first.tip()))));
    let replacement = Post { began: Some(began), ..post("b", Some(BlockId::ZERO)) };
    assert_eq!(bench.ask(replacement).unwrap_err().code, Code::Internal);
}

/// Bug 4544.
#[test]
fn a_glance_does_not_tell_how_far_another_gateways_block_has_come() {
    let mut bench = Bench::new();
    let theirs = bench.foreign(bench.chain.included, "a");
    bench.include(&theirs);
    bench.run(100);
    bench.handle(Event::Answer(Ask::Header(theirs.id(), None), Ok(Answer::Header(theirs.clone()))));
    bench.handle(Event::Approach);
    let began = bench.core.moment();
    bench.is_cut_off = true;
    bench.finalize(&theirs);
    bench.handle(Event::Answer(Ask::Glance(began), Ok(Answer::OwnLine(theirs.tip()))));
    let ticket = bench.send(Post { began: Some(began), ..post("a", Some(BlockId::ZERO)) });
    bench.run(100);
    bench.is_cut_off = false;
    assert_eq!(bench.reply_to(ticket).unwrap().stage, Stage::Final);
}
