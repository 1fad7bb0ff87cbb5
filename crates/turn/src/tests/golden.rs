//! One turn among four, with everything that is signed, sealed or derived.

use crate::{Turner, charter, dealer::Dealer};
use lattice_protocol::{
    Digest, Entry, KeySigned, Seed, Signed, decode, encode,
    turn::{Acks, Act, Card, Next, Settings, Step, Terms, Wish, part_digest},
};
use lattice_relay::{golden::Golden, testing::Net};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

fn step(golden: &mut Golden, net: &mut Net, name: &str, entry: Entry) {
    golden.value(name, &entry);
    net.step(&[entry]);
}

#[test]
fn the_steps_and_the_charter_are_as_pinned() {
    let (golden, net) = (&mut Golden::default(), &mut Net::new(4, 0));
    let (old, rng) = (net.validator_set.clone(), &mut ChaCha20Rng::seed_from_u64(0));
    let [newcomer, rotated] = [1, 2].map(|byte| Seed([byte; 32]));
    let admit = Act::Admit(Card::joining(&newcomer, "a:1".into(), "http://a".into()).into());
    step(golden, net, "admission", net.decree(admit));
    let rotate = Wish::Rotate(Card::replacing(&rotated, net.identity(3).public()).into());
    step(golden, net, "rotation", net.request(3, rotate));
    let terms = Terms::new(&Settings::of(old.genesis()), 4);
    step(golden, net, "terms", net.request(0, Wish::Accept(Some(terms))));
    net.skip(old.params().retention_ms);
    step(golden, net, "call", Step::Call(1).into());
    *net = net.clone().started();
    net.skip(10_000);

    let info = net.state.turn_info(&old).attempt.unwrap();
    let next: Next = decode(&net.state.turn_part(&info.next).unwrap()).unwrap();
    golden.value("next", &next);
    let players = Vec::from_iter(charter::players(&old, &next).into_iter().map(|it| it.member));
    let seeds =
        [&net.keys[0].seed, &net.keys[1].seed, &net.keys[2].seed, &rotated].map(Seed::clone);
    for &me in &info.dealers[..2] {
        let dealer = Dealer::new(rng, (info.next, me), &players);
        let signed = Signed::new(&old, &net.identity(me), dealer.dealing.clone());
        step(golden, net, &format!("dealing {me}"), Step::Dealing(signed).into());
        let digests: [Digest; 1] = [part_digest(&encode(&dealer.dealing))];
        let place =
            |seed: &Seed| players.iter().position(|it| it.identity == seed.identity().public());
        for seed in &seeds {
            let (player, subject) =
                (place(seed).unwrap() as u16, Acks::subject_of(info.next, &digests));
            let acks = Acks { player, dealers: [me].into_iter().collect(), subject };
            let signed = KeySigned::new(&old, &seed.identity(), acks);
            step(golden, net, &format!("ack {me} {player}"), Step::Acks(signed).into());
        }
        let reveal = dealer.reveal(&seeds.iter().map(|it| place(it).unwrap() as u16).collect());
        let signed = Signed::new(&old, &net.identity(me), reveal);
        step(golden, net, &format!("reveal {me}"), Step::Reveal(signed).into());
    }

    let (info, mut turner) = (net.state.turn_info(&old), Turner::new(old.clone(), Vec::new()));
    let genesis = loop {
        let todo = turner.step(rng, &info, 0);
        if let Some(charter) = todo.charter {
            break charter.genesis().clone();
        }
        assert!(!todo.fetch.is_empty());
        todo.fetch.iter().for_each(|it| turner.learn(&net.state.turn_part(it).unwrap()));
    };
    golden.text("charter", genesis.proposal().unwrap().charter);
    golden.value("sealed shares", &genesis.follows.as_ref().unwrap().shares);
    for (name, seed) in [("acked", &rotated), ("revealed", &newcomer)] {
        golden.bytes(&format!("{name} share"), &genesis.keys_of(seed).unwrap().share.0);
    }
    std::mem::take(golden).check("turns.txt");
}
