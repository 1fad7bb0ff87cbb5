use super::*;
use crate::{harness::Harness, jobs::Job, reads::jobs::ReadsJob};
use lattice_relay::testing::chain;

const NONCE: Nonce = 5;

type Answer = oneshot::Receiver<Result<Bytes, Failure>>;

fn ask(h: &mut Harness, rebuilds: &mut Rebuilds, client: u8, header: &Header) -> Answer {
    let (reply, answer) = oneshot::channel();
    let waiter = Waiter::Client([10, 0, 0, client].into(), reply);
    rebuilds.start(&mut h.ctx, NONCE, header.clone(), waiter);
    answer
}

#[test]
fn two_clients_share_one_rebuild_from_proven_chunks() {
    let (mut h, mut rebuilds) = (Harness::new(7), Rebuilds::default());
    let block = h.block(&chain(0), 1000);
    let answers = [1, 2].map(|client| ask(&mut h, &mut rebuilds, client, &block.header.body));
    assert_eq!(h.sent().len(), 1);
    let not_its_own = h.chunk_of(&block, 0);
    rebuilds.on_chunk(&mut h.ctx, 6, block.id, &not_its_own);
    for holder in 0..h.ctx.thresholds().data_chunks() as ValidatorIndex {
        assert!(h.jobs().is_empty());
        let chunk = h.chunk_of(&block, holder);
        rebuilds.on_chunk(&mut h.ctx, holder, block.id, &chunk);
    }
    let [Job::Reads(ReadsJob::Rebuild(header, chunks))] = &h.jobs()[..] else {
        panic!("no rebuild")
    };
    let bundle = h.ctx.code.rebuild(&header.chunk_root.0, 1000, chunks).unwrap();
    rebuilds.finish(&block.id, Ok(bundle));
    for mut answer in answers {
        assert_eq!(answer.try_recv().unwrap(), Ok(block.bundle.clone()));
    }
}

#[test]
fn denials_prove_nothing_to_a_client_that_came_after_they_were_asked_for() {
    let (mut h, mut rebuilds) = (Harness::new(7), Rebuilds::default());
    let header = h.net.header(&chain(0), 0);
    let [mut first, mut later] = [1, 2].map(|client| ask(&mut h, &mut rebuilds, client, &header));
    for holder in h.net.everyone() {
        rebuilds.fetch_of(&header.id()).unwrap().on_released(holder, NONCE);
    }
    h.pass(h.ctx.policy.answer_ms + 1);
    rebuilds.on_tick(&mut h.ctx);
    assert_eq!(first.try_recv().unwrap(), Err(Failure::NotOwed));
    assert_eq!(later.try_recv().unwrap(), Err(Failure::Scarce));
}

#[test]
fn a_client_that_took_every_place_gives_up_half_and_never_touches_repairs() {
    let (mut h, mut rebuilds) = (Harness::new(7), Rebuilds::default());
    let places = u64::from(MOST_BYTES / LEAST_BYTES);
    let mut flood = |h: &mut Harness, client: u8| -> Vec<Answer> {
        let salts = (0..2 * places).map(|n| n + 1000 * u64::from(client));
        let headers: Vec<_> = salts.map(|salt| h.net.header(&chain(0), salt)).collect();
        headers.iter().map(|header| ask(h, &mut rebuilds, client, header)).collect()
    };
    let open = |answers: &[Answer]| answers.iter().filter(|one| one.is_empty()).count() as u64;
    let first = flood(&mut h, 1);
    assert_eq!(open(&first), places);
    let second = flood(&mut h, 2);
    assert_eq!([open(&first), open(&second)], [places / 2; 2]);

    let header = h.net.header(&chain(1), 0);
    rebuilds.start(&mut h.ctx, NONCE, header, Waiter::Repair);
    assert_eq!(rebuilds.count() as u64, places + 1);
}

#[test]
fn silence_ends_repairs_rebuild_soon_and_a_clients_later() {
    let (mut h, mut rebuilds) = (Harness::new(7), Rebuilds::default());
    let [for_client, for_repair] = [0, 1].map(|index| h.net.header(&chain(index), 0));
    let mut answer = ask(&mut h, &mut rebuilds, 1, &for_client);
    rebuilds.start(&mut h.ctx, NONCE, for_repair, Waiter::Repair);
    h.pass(h.ctx.policy.silence_ms + 1);
    rebuilds.on_tick(&mut h.ctx);
    assert!(matches!(rebuilds.for_repair[..], [(_, Err(Failure::Silence))]));
    assert!(answer.is_empty());
    h.pass(LIFE_MS);
    rebuilds.on_tick(&mut h.ctx);
    assert_eq!(answer.try_recv().unwrap(), Err(Failure::Silence));
}

#[test]
fn a_rebuild_takes_only_a_part_of_the_window_while_checks_need_the_links() {
    let asked = [false, true].map(|checks_need_links| {
        let (mut h, mut rebuilds) = (Harness::new(31), Rebuilds::default());
        h.ctx.link.is_needed_by_checks = checks_need_links;
        let header = Header { bundle_bytes: USUAL_BUNDLE_BYTES, ..h.net.header(&chain(0), 0) };
        let _answer = ask(&mut h, &mut rebuilds, 1, &header);
        h.sent().iter().map(|(to, _)| to.len()).sum::<usize>()
    });
    assert_eq!(asked, [11, 3]);
}

#[test]
fn one_client_cannot_pile_up_requests_for_one_block() {
    let (mut h, mut rebuilds) = (Harness::new(7), Rebuilds::default());
    let header = h.net.header(&chain(0), 0);
    let mut answers = [0; MOST_WAITERS + 1].map(|_| ask(&mut h, &mut rebuilds, 1, &header));
    assert_eq!(answers[MOST_WAITERS].try_recv().unwrap(), Err(Failure::Busy));
    assert!(
        answers[MOST_WAITERS - 1].is_empty() && ask(&mut h, &mut rebuilds, 2, &header).is_empty()
    );
}

#[test]
fn a_rebuild_that_waits_for_room_in_the_window_has_not_met_silence() {
    use lattice_policy::{Config, window::Window};
    let (mut h, mut rebuilds) = (Harness::new(31), Rebuilds::default());
    h.ctx.link.window = Window::new(&Config { first_window_bytes: 1, ..Config::default() });
    let headers = [0, 1].map(|salt| h.net.header(&chain(0), salt));
    for header in &headers {
        rebuilds.start(&mut h.ctx, NONCE, header.clone(), Waiter::Repair);
        h.pass(1);
    }
    for _ in 0..5 {
        h.pass(1000);
        rebuilds.on_tick(&mut h.ctx);
    }
    assert_eq!(rebuilds.for_repair, [(headers[0].id(), Err(Failure::Silence))]);
}

/// Repair need not wait, but a holder's "released" makes a client's answer certain.
#[test]
fn a_rebuild_that_too_many_lack_ends_at_once_but_a_clients_waits_a_moment() {
    let (mut h, mut rebuilds) = (Harness::new(7), Rebuilds::default());
    let headers = [0, 1].map(|salt| h.net.header(&chain(0), salt));
    let _answer = ask(&mut h, &mut rebuilds, 1, &headers[0]);
    rebuilds.start(&mut h.ctx, NONCE, headers[1].clone(), Waiter::Repair);
    for (holder, header) in h
        .ctx
        .peers
        .holders()
        .into_iter()
        .flat_map(|one| headers.iter().map(move |header| (one, header)))
    {
        rebuilds.on_lack(&mut h.ctx, holder, header.id(), false);
    }
    let open = [100, 200].map(|ms| {
        h.pass(ms);
        rebuilds.on_tick(&mut h.ctx);
        rebuilds.count()
    });
    assert_eq!(open, [1, 0]);
}

/// Bug 1667. Chunks come one after another over 8 Mbit/s, and repair keeps six rebuilds going.
#[test]
fn repair_rebuilds_large_bundles_over_a_thin_link() {
    use crate::wire::Message;
    use std::collections::VecDeque;
    let (mut h, mut rebuilds) = (Harness::new(4), Rebuilds::default());
    let blocks = Vec::from_iter((0..20).map(|nth| h.block(&chain(0), (5 << 20) - nth)));
    let place = |id| blocks.iter().position(|it| it.id == id).unwrap();
    let (mut wanted, mut link, mut free_at) = (VecDeque::from_iter(0..20), VecDeque::new(), 0);
    for _ in 0..6000 {
        h.pass(100);
        rebuilds.on_tick(&mut h.ctx);
        let failed = rebuilds.for_repair.drain(..).filter(|(_, result)| result.is_err());
        wanted.extend(failed.map(|(block, _)| place(block)));
        if let Some(nth) = wanted.pop_front_if(|_| rebuilds.count() < 6) {
            rebuilds.start(&mut h.ctx, NONCE, blocks[nth].header.body.clone(), Waiter::Repair);
        }
        for (holders, message) in h.sent() {
            let Message::Want { block, .. } = message else { continue };
            for holder in holders {
                if holder == h.ctx.me {
                    rebuilds.on_lack(&mut h.ctx, holder, block, false);
                } else {
                    free_at = h.ctx.now.max(free_at) + 2621;
                    link.push_back((free_at, holder, place(block)));
                }
            }
        }
        if let Some((_, holder, nth)) = link.pop_front_if(|it| it.0 <= h.ctx.now) {
            let chunk = h.chunk_of(&blocks[nth], holder);
            rebuilds.on_chunk(&mut h.ctx, holder, blocks[nth].id, &chunk);
        }
        for job in h.jobs() {
            let Job::Reads(ReadsJob::Rebuild(header, _)) = job else { continue };
            rebuilds.finish(&header.id(), Ok(Bytes::new()));
        }
    }
    assert_eq!(wanted.len() + rebuilds.count(), 0, "left after 600 s, where 105 would do");
}
