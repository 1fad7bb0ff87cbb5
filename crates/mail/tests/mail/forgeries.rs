//! R21: whatever a producer and its backers try, a message is genuine, whole, new and in its turn.

use crate::world::*;
use lattice_mail::{Envelope, Finality, Letter, Mailbox, Opened, Source};
use lattice_protocol::*;
use lattice_relay::testing::chain;
use rand::{RngExt, SeedableRng};

const FORGED: &str = "is not what chain-0 has sent";
const OUT_OF_TURN: &str = "starts at message";

fn with(letter: &Letter, change: impl FnOnce(&mut Letter)) -> Letter {
    let mut changed = letter.clone();
    change(&mut changed);
    changed
}

fn under(letter: &Letter, finality: Finality) -> Letter {
    with(letter, |it| it.source.finality = finality)
}

#[test]
fn no_message_is_replayed_reordered_omitted_changed_or_misaddressed() {
    let mut world = World::new(4, 3);
    let first = world.make(0, &[send(1, &["a", "b", "c"]), send(2, &["x"])].concat(), &[]);
    let (letter, later) = (first.letter(1), world.make(0, &send(1, &["d"]), &[]).letter(1));
    let other = world.make(2, &send(1, &["y"]), &[]).letter(1);
    let changes: [&dyn Fn(&mut Letter); 9] = [
        &|it| it.messages.swap(0, 1),
        &|it| drop(it.messages.remove(1)),
        &|it| drop(it.messages.pop()),
        &|it| it.messages.push("d".into()),
        &|it| it.messages[2] = "cc".into(),
        &|it| it.after.push(Digest::ZERO),
        &|it| it.source.row.received = 1,
        &|it| *it = first.letter(2),
        &|it| *it = under(&other, it.source.finality.clone()),
    ];
    for change in changes {
        world.rejects(&world.taking(1, &[&with(&letter, change)]), FORGED);
    }
    world.rejects(&world.taking(1, &[&later]), OUT_OF_TURN);
    world.rejects(&world.taking(1, &[&letter.only(1..3)]), OUT_OF_TURN);
    for letters in [[&letter, &letter], [&letter, &later], [&other, &letter]] {
        world.rejects(&world.taking(1, &letters), "one from each sender");
    }
    assert_eq!(world.verdict(&world.taking(1, &[&letter, &other])), Ok(()));

    world.make(1, b"", &[&letter.only(0..2)]);
    world.rejects(&world.taking(1, &[&letter]), OUT_OF_TURN);
    let mut reset =
        world.crafted(1, &Envelope::new(Mailbox::default(), 1, vec![letter.clone()]), b"");
    assert!(world.net.state.admit(&world.net.sign(reset.header.clone())).is_err());
    reset.header.mail.as_mut().unwrap().parent_mailbox = world.mailboxes[1].root();
    world.rejects(&reset, "does not agree with the header");
    world.make(1, b"", &[&Letter::join([&letter, &later], &later.source, 2..4).unwrap()]);
    assert_eq!(world.mailboxes[1].received(&chain(0)), 4);
}

#[test]
fn only_a_final_block_sends() {
    let mut world = World::new(12, 2);
    let (mut blocks, mut serials) = (Vec::new(), Vec::new());
    for body in [Vec::new(), send(1, &["a"])] {
        let prepared = world.prepare(0, &body, &[]).unwrap();
        serials.push(world.include(&world.honest(0, &prepared)));
        world.mailboxes[0] = prepared.opened.mailbox.clone();
        blocks.push(prepared.opened);
    }
    let letter = |finality| blocks[1].letter(&chain(1), finality).unwrap();
    let header = world.net.block(serials[1]).header.body.clone();
    world.rejects(&world.taking(1, &[&letter(world.tip(&header))]), "another block");

    for (serial, verdict, kind) in [
        (serials[1], Verdict::Valid, "Upheld"),
        (serials[0], Verdict::Invalid, "Orphaned"),
        (serials[1], Verdict::Invalid, "Invalid"),
    ] {
        let mut net = world.net.clone();
        let mut voters = net.everyone().filter(|one| !net.block(serial).backers.contains(one));
        let mut votes = vec![net.votes(voters.next().unwrap(), &[(serial, Verdict::Invalid)])];
        votes.extend(voters.map(|voter| net.votes(voter, &[(serial, verdict)])));
        let ruled = net.step(&votes);
        let proof = net.proof(&ruled, ruled.ruled.len() - 1);
        world.rejects(&world.taking(1, &[&letter(Finality::of_block(proof.clone()))]), kind);
        let renamed = Proof { ruling: Ruling { kind: RulingKind::Final, ..proof.ruling }, ..proof };
        world.rejects(
            &world.taking(1, &[&letter(Finality::of_block(renamed))]),
            "does not hold this ruling",
        );
    }
    let elsewhere = World::new(4, 2).make(0, &send(1, &["a"]), &[]).letter(1);
    world.rejects(&world.taking(1, &[&elsewhere]), "no quorum of this genesis");
    let claimed =
        ChainInfo { finalized: header.tip(), ..world.net.state.chain(&chain(0)).unwrap().info() };
    let proof = world.net.chain_proof(&world.net.state.chain(&chain(0)).unwrap().info(), 9);
    let false_tip = Finality::of_tip(1, header, ChainProof { chain: claimed, ..proof });
    world.rejects(&world.taking(1, &[&letter(false_tip)]), "does not hold this state");
}

#[test]
fn a_tip_that_was_proven_in_a_shortage_survives_its_encoding_and_no_change() {
    let mut world = World::new(4, 2);
    let Final { proof, opened } = world.make(0, &send(1, &["a"]), &[]);
    let usual = world.net.state.chain(&chain(0)).unwrap().info();
    let proven = world.net.chain_proof(&ChainInfo { granted_through: Some(7), ..usual.clone() }, 9);
    for granted_through in [Some(7), Some(8), None] {
        let chain_proof =
            ChainProof { chain: ChainInfo { granted_through, ..usual.clone() }, ..proven.clone() };
        let letter =
            opened.letter(&chain(1), Finality::of_tip(1, proof.header.clone(), chain_proof));
        let read: Letter = decode(&encode(&letter.unwrap())).unwrap();
        assert_eq!(
            read.verify(&world.net.validator_set, &chain(1)).is_ok(),
            granted_through == Some(7)
        );
    }
}

#[test]
fn a_padded_proof_is_paid_for_and_no_producer_chooses_it() {
    let mut world = World::new(4, 2);
    let Final { mut proof, opened } = world.make(0, &send(1, &["a"]), &[]);
    let seal = &mut proof.finality_certificate;
    for _ in 0..1000 {
        let last = seal.headers.last().unwrap();
        seal.headers.push(RelayHeader { parent: last.digest(), ..last.clone() });
    }
    let letter =
        |proof: &Proof| opened.letter(&chain(1), Finality::of_block(proof.clone())).unwrap();
    let finalization =
        finalize_as(&world.net.validator_set, &world.net.keys, seal.headers.last().unwrap());
    world.rejects(&world.taking(1, &[&letter(&proof)]), "no quorum");
    proof.finality_certificate.finalization = finalization.unwrap();
    assert!(world.offer(1, &piles([&letter(&proof)])).letters.is_empty());
    assert!(world.make(1, b"", &[&letter(&proof)]).opened.envelope.cost().fuel() > 1_300_000);
}

#[test]
fn an_idle_senders_messages_cross_three_epochs_and_retired_keys_prove_nothing() {
    let mut world = World::new(4, 2);
    let letter = world.make(0, &send(1, &["a", "b", "c", "d"]), &[]).letter(1);
    let last = world.make(0, b"it sends nothing", &[]);
    let mut piles = piles([&letter]);
    for number in 0..3 {
        world.change_validators();
        let old = world.taking(1, &[&letter.only(number..number + 1)]);
        let counts = |world: &World| {
            world.net.state.admit_letters(&world.net.validator_set, &old.header).is_ok()
        };
        assert_eq!((world.verdict(&old), counts(&world)), (Ok(()), number == 0));
        world.net.idle(60_000);
        assert!(!counts(&world) && world.offer(1, &piles).letters.is_empty());

        let epoch = world.net.validator_set.epoch();
        let mut lie = old.clone();
        lie.header.mail.as_mut().unwrap().epoch = Some(epoch);
        world.rejects(&lie, "does not agree with the header");
        for (claimed, why) in
            [(epoch, "no quorum"), (epoch + 1, "another genesis"), (0, "another genesis")]
        {
            let relabelled =
                with(&letter.only(number..number + 1), |it| it.source.finality.epoch = claimed);
            world.rejects(&world.taking(1, &[&relabelled]), why);
        }

        let source = Source { finality: world.tip(&last.proof.header), ..last.letter(1).source };
        let pile = piles.get_mut(&chain(0)).unwrap();
        pile.anchor = Some(Letter::join([], &source, 4..4).unwrap().into());
        world.make(1, b"", &[&pile.letter(number..number + 1, &(epoch..=epoch)).unwrap()]);
        assert_eq!(world.offer(1, &piles).turns.len() as u64, 3 - number);
    }
}

#[test]
fn the_header_and_the_envelope_say_only_what_the_rules_do() {
    let mut world = World::new(4, 3);
    let letter = world.make(0, &send(1, &["a", "b"]), &[]).letter(1);
    world.make(1, b"", &[]);
    let body = [now(9000), send(2, &["x"]), skip(0, 1)].concat();
    let prepared = world.prepare(1, &body, &[&letter]).unwrap();
    let good = world.honest(1, &prepared);
    let changes: [fn(&mut Mail); 9] = [
        |it| it.parent_mailbox = Digest::ZERO,
        |it| it.mailbox = it.parent_mailbox,
        |it| it.body = Digest::ZERO,
        |it| it.time_ms -= 1,
        |it| it.until_ms = None,
        |it| it.until_ms = it.until_ms.map(|ms| ms + 1),
        |it| it.epoch = None,
        |it| it.opens.clear(),
        |it| it.to.clear(),
    ];
    for change in changes {
        let mut block = good.clone();
        change(block.header.mail.as_mut().unwrap());
        world.rejects(&block, "does not agree with the header");
    }
    // The envelope is no part of the line.
    let line = good.header.parent_line.then(&good.bundle);
    assert_eq!(good.header.line, good.header.parent_line.then(&body));
    world
        .rejects(&Block { header: Header { line, ..good.header.clone() }, ..good.clone() }, "line");
    let in_parts = Header { parts: 2.try_into().unwrap(), ..good.header.clone() };
    world.rejects(&Block { header: in_parts, ..good.clone() }, "has one part");
    for bundle in [good.bundle.clone(), body.clone().into()] {
        world.rejects(&world.block(1, prepared.head, bundle, None), "must be prepared first");
    }
    world.rejects(
        &world.block(1, prepared.head, body.clone().into(), Some(prepared.opened.mail())),
        "well-formed",
    );

    for other in [
        [now(9001), send(2, &["x"]), skip(0, 1)],
        [now(9000), send(2, &["y"]), skip(0, 1)],
        [now(9000), send(2, &["x", "x"]), skip(0, 1)],
        [now(9000), send(0, &["x"]), skip(0, 1)],
        [now(9000), Vec::new(), skip(0, 1)],
        [now(9000), send(2, &["x"]), skip(0, 2)],
    ] {
        let envelope = world.prepare(1, &other.concat(), &[&letter]).unwrap().opened.envelope;
        let mut block = world.crafted(1, &envelope, &body);
        block.header.head = prepared.head;
        world.rejects(&block, "something else than the envelope says");
    }
    let earlier =
        Envelope::new(world.mailboxes[1].clone(), world.mailboxes[1].time_ms - 1, Vec::new());
    world.rejects(&world.crafted(1, &earlier, b""), "before its parent's");
    assert_eq!(world.verdict(&good), Ok(()));
}

/// A changed envelope gets the header and the head that suit it, so only the proofs stand in its way.
#[test]
fn no_changed_envelope_panics_or_delivers_what_was_not_sent() {
    let mut world = World::new(4, 3);
    let first = world.make(0, &send(1, &["a", "bb", "ccc", "d", "e"]), &[]).letter(1);
    let second = world.make(2, &send(1, &["x"]), &[]);
    let second = under(&second.letter(1), world.tip(&second.proof.header));
    world.make(1, &send(0, &["y"]), &[&first.only(0..1)]);
    let good = world
        .prepare(1, &[send(0, &["z"]), now(5)].concat(), &[&first.only(1..3), &second])
        .unwrap();
    let delivered = |it: &Envelope| {
        Vec::from_iter(
            it.letters.iter().map(|it| (it.sender().clone(), it.numbers(), it.messages.clone())),
        )
    };
    let (mut rng, mut judged) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
    for at in 0..good.bundle.len() {
        let mut bundle = good.bundle.to_vec();
        match rng.random_range(0..8) {
            0 => bundle.truncate(at),
            1 => bundle.insert(at, rng.random()),
            2 => bundle[at] = 255,
            _ => bundle[at] ^= 1 << rng.random_range(0..8),
        }
        let Ok(Opened { envelope, body, .. }) = Opened::new(&bundle.into()) else { continue };
        judged += 1;
        if world.verdict(&world.crafted(1, &envelope, &body)).is_ok() {
            assert_eq!(delivered(&envelope), delivered(&good.opened.envelope), "byte {at}");
        }
    }
    assert!(judged > good.bundle.len() / 2);
}
