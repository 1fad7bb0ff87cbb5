//! One real founder in a large ceremony. The others' letters are genuine, but they check nothing.

use super::*;
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::transcript::{Summary, Transcript, Version};
use lattice_protocol::{Params, encode};

fn cpu_s() -> f64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (cpu_s(), work());
    println!("{what}: {:.1} CPU-s", cpu_s() - began);
    result
}

#[test]
fn one_founder_in_a_crowd() {
    let size: u16 = std::env::var("FOUNDERS").map_or(600, |it| it.parse().unwrap());
    let mut seeds = Vec::from_iter((0..size).map(|_| Seed::random(&mut rand::rng())));
    seeds.sort_by_cached_key(|seed| seed.identity().public());
    let cards = seeds.iter().map(|seed| Card::new(seed, "a:1".into(), "http://a".into()));
    let plan = &Plan::new(Params::default(), seeds[0].identity().public(), cards.collect()).unwrap();
    let [shared, notebook] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let folder = Folder::open(shared.path(), plan).unwrap();
    let leader = agreement::Agreement::new(plan, 0).leader(0);
    let me = if leader == size - 1 { size - 2 } else { size - 1 };
    let others = || (0..size).filter(|&one| one != me);
    let letter = |one: u16, body| Letter::new(plan, &seeds[usize::from(one)], one, body);
    let start = || Attendee::new(plan, &seeds[usize::from(me)], (shared.path(), notebook.path()));
    let mut real = timed("deal", || start().unwrap());
    let mut step = |what| timed(what, || real.step(Duration::ZERO, false).unwrap());
    step("post the dealing");

    // The library keeps this private.
    let round = format!("{:?}", plan.round());
    let summary: Digest = round.split('"').nth(1).unwrap().parse().unwrap();
    let round = Transcript::resume(Summary::decode(Copying(&summary.0)).unwrap(), Version::V0);
    let mut founders = Vec::from_iter(seeds.iter().map(|seed| Founder::new(plan, seed).unwrap()));
    let mut acked = Vec::new();
    for (one, founder) in (0..).zip(&mut founders) {
        let dealing = founder.speak(false).remove(0);
        let Body::Dealing { commitment, .. } = &dealing.body else { panic!() };
        let mut ack = round.fork(b"ack");
        acked.push(ack.commit(plan.key(one).encode()).commit(&commitment[..]).summarize());
        if one != me {
            folder.post(&dealing).unwrap();
        }
    }
    step("check the dealings");
    for one in 0..size {
        let key = seeds[usize::from(one)].identity().parsed();
        let acks = (0..).zip(&acked).map(|(dealer, it)| (dealer, it.sign(&key).encode().to_vec()));
        let acks = letter(one, Body::Acks(acks.collect()));
        founders.iter_mut().for_each(|founder| _ = founder.hear(&acks));
        if one != me {
            folder.post(&acks).unwrap();
        }
    }
    step("count the acks");
    let mut logs = Vec::new();
    for one in others() {
        let log = founders[usize::from(one)].speak(false).remove(0);
        folder.post(&log).unwrap();
        let Body::Log(bytes) = log.body else { panic!() };
        logs.push(bytes);
    }
    step("check the logs, and choose");
    let choice = encode(&logs[..plan.thresholds().quorum()].to_vec());
    let id = ChoiceId::offer(plan, &folder, &choice).unwrap();
    folder.post(&letter(leader, Body::Proposal(0, id))).unwrap();
    let mut own = Folder::open(notebook.path(), plan).unwrap();
    while !step("check the choice, or vote") {
        for said in own.new_letters(plan).unwrap() {
            if matches!(said.body, Body::Vote(_) | Body::Certificate(..)) {
                others().for_each(|one| folder.post(&letter(one, said.body.clone())).unwrap());
            }
        }
    }
    let (outcome, _) = timed("find its share", || real.finish().unwrap());
    assert!(outcome.revealed.is_empty());
    let observed = timed("an observer", || observe(plan, shared.path()).unwrap());
    assert_eq!(observed.genesis, outcome.genesis);
    let bytes = |prefix| folder.named(prefix).unwrap().map(|it| it.1.len()).sum::<usize>();
    let all = bytes("") + bytes(choice::CHUNK) * usize::from(size - 1);
    println!("the folder, with everybody's chunks: {} MB", all / 1_000_000);
}
