use super::*;
use crate::harness::Harness;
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
    let [Job::Rebuild(header, chunks)] = &h.jobs()[..] else { panic!("no rebuild") };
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
