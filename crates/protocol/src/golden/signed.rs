//! Genuine proofs, and forgeries in which every signature is genuine.

use super::{
    Vectors,
    networks::{Epoch, hash, header},
    text,
};
use crate::{link::difference, *};
use serde_json::{Value, json};

pub fn add(vectors: &mut Vectors) {
    let limits = Limits { fuel: 1 << 30, memory_bytes: 1 << 26, bundle_bytes: 1 << 20 };
    let rules = Rules { module: b"\0asm\x01\0\0\0"[..].into(), limits };
    let chain = Registration {
        reservation: Reservation { cpu_ms: 90, mean_cpu_ms: Some(9), mean_bundle_bytes: None },
        first_head: Head(hash("first head").0),
        ..Registration::new(header().chain, SigningKey::new(&Seed([1; 32])).public(), rules)
    };
    // Two thirds of nine are no quorum.
    let first = Epoch::first(9, vec![chain.clone()]);
    one_epoch(vectors, &first);
    unsound_geneses(vectors, &Epoch::first(4, Vec::new()));
    changes(vectors, &first);
    super::retired::add(vectors, &first);
    first_release(vectors, &Epoch::first(5, vec![chain]));
    version_3(vectors, &first);
}

fn version_3(vectors: &mut Vectors, first: &Epoch) {
    let risen = first.next_of_version(3, 0, 0);
    vectors.genesis("risen", &risen.file);
    vectors.proof("risen", &risen.proof());
    vectors.valid("from version 2 to version 3", ["first", "risen"]);
    vectors.valid_if_trusted("from version 3 to version 2", ["risen", "plain"], 1);
    vectors.valid("within version 3", ["risen", "risen"]);
}

fn one_epoch(vectors: &mut Vectors, first: &Epoch) {
    let (plain, on) = (first.proof(), ["first", "plain"]);
    // A double cannot hold this number, nor tell it from the one below.
    let (number, parts) = (u64::MAX, 8.try_into().unwrap());
    let mail = Mail {
        parent_mailbox: hash("parent mailbox"),
        mailbox: hash("mailbox"),
        body: hash("body"),
        time_ms: 1 << 39,
        until_ms: Some(1 << 41),
        epoch: Some(1),
        opens: vec![header().chain],
        to: vec![header().chain.tag()],
    };
    let sparse = Some(Mail { until_ms: None, epoch: None, ..mail.clone() }.into());
    let full = Header { number, cpu_ms: Some(70), parts, mail: Some(mail.into()), ..header() };
    vectors.genesis("first", &first.file);
    vectors.proof("plain", &plain);
    vectors.proof("full", &first.ruling(full, RulingKind::Final, 2));
    vectors.valid("a plain header, and the least quorum", on);
    vectors.valid("a header with every field, and three relay headers", ["first", "full"]);
    let late = RelayHeader { view: u64::MAX, ..plain.finality_certificate.headers[0] };
    let of = |header| first.ruling(header, RulingKind::Final, 0);
    for (name, proof) in [
        ("all have signed", Epoch { signers: 9, ..first.clone() }.proof()),
        ("a header that states only its time", of(Header { cpu_ms: Some(0), ..header() })),
        ("a header that states only its mail", of(Header { mail: sparse, ..header() })),
        ("a header that states only its parts", of(Header { parts, ..header() })),
        (
            "the last view",
            Proof { finality_certificate: first.seal(plain.genesis, late, 0), ..plain.clone() },
        ),
    ] {
        vectors.case(name, on, &text(&proof)).expect(name);
    }
    for (name, proof) in [
        ("one signer too few", Epoch { signers: 6, ..first.clone() }.proof()),
        ("votes to notarize", Epoch { vote: "_NOTARIZE", ..first.clone() }.proof()),
        (
            "the same keys on another network",
            Proof { genesis: plain.genesis, ..under(first, hash("other")) },
        ),
    ] {
        vectors.forged(name, on, &proof, "not-finalized");
    }
    use RulingKind::*;
    for kind in [Invalid, Upheld, Orphaned, Lapsed, Cleared, Convicted] {
        let mut proof = first.ruling(header(), kind, 0);
        vectors.forged(&format!("a ruling of the kind {kind:?}"), on, &proof, "not-final");
        proof.ruling.kind = Final;
        vectors.forged(&format!("{kind:?}, passed off as final"), on, &proof, "not-ruled");
    }
}

/// A proof that `signers` have signed under this genesis hash.
fn under(signers: &Epoch, genesis: Digest) -> Proof {
    let proof = signers.proof();
    let ruled = proof.finality_certificate.headers[0].clone();
    Proof { genesis, finality_certificate: signers.seal(genesis, ruled, 0), ..proof }
}

/// The first validator signs none of these, so only a check of the genesis can refuse them.
fn unsound_geneses(vectors: &mut Vectors, sound: &Epoch) {
    type Flaw = fn(&mut [Member]);
    let flaws: [(&str, Flaw); 3] = [
        ("unproven-key", |all| all[0].voting = all[0].beacon),
        ("swapped-possession", |all| {
            (all[0].possession, all[1].possession) = (all[1].possession, all[0].possession)
        }),
        ("repeated-validator", |all| all[0] = all[1].clone()),
    ];
    for (name, flaw) in flaws {
        let mut genesis = sound.set.genesis().clone();
        flaw(&mut genesis.validators);
        vectors.genesis(name, &genesis.to_json());
        vectors.forged(name, [name, "plain"], &under(sound, genesis.hash()), "genesis");
    }
}

fn changes(vectors: &mut Vectors, first: &Epoch) {
    let second = first.next(2, 1);
    let third = second.next(6, 2);
    let epochs =
        [("first", "plain", first), ("second", "second", &second), ("third", "third", &third)];
    for (genesis, proof, epoch) in epochs {
        vectors.genesis(genesis, &epoch.file);
        vectors.proof(proof, &epoch.proof());
    }
    for (genesis, ..) in epochs {
        for (epoch, proof, own) in epochs {
            vectors.of_epoch(
                &format!("from the {genesis} epoch to the {epoch}"),
                [genesis, proof],
                own.set.epoch(),
            );
        }
    }
    let (on, proof) = (["first", "third"], third.proof());
    let with = |links: &[usize]| Proof {
        links: links.iter().map(|&at| proof.links[at].clone()).collect(),
        ..proof.clone()
    };
    vectors.case("only the link that is needed", ["second", "third"], &text(&with(&[1]))).unwrap();
    vectors.case("no link, and none needed", ["third", "third"], &text(&with(&[]))).unwrap();
    for links in [&[][..], &[0], &[1], &[1, 0], &[0, 0, 1]] {
        vectors.forged(&format!("the links {links:?}"), on, &with(links), "other-genesis");
    }
    let beyond = Proof { links: proof.links.clone(), ..first.proof() };
    vectors.forged("links beyond the proof's epoch", on, &beyond, "other-genesis");
    let retired = Proof { links: proof.links.clone(), ..under(&second, proof.genesis) };
    vectors.forged("the last epoch's keys", on, &retired, "not-finalized");

    let (on, link) = (["first", "second"], &proof.links[0]);
    let successor = second.set.hash();
    let closed_by =
        |closing| Proof { links: vec![Link { closing, ..link.clone() }], ..second.proof() };
    let few = Epoch { signers: 6, ..first.clone() };
    for (name, closing, refusal) in [
        ("a closing by too few", Some(few.closing(successor, 0)), "not-finalized"),
        ("a closing by the successor", Some(second.closing(successor, 0)), "not-finalized"),
        ("a closing for another successor", Some(first.closing(hash("other"), 0)), "other-genesis"),
        ("a padded closing", Some(first.closing(successor, 1)), "other-genesis"),
        ("no closing", None, "other-genesis"),
    ] {
        vectors.forged(name, on, &closed_by(closing), refusal);
    }
    let stayer = &difference(&first.set.genesis().keys(), &link.left)[..1];
    let [left, came] = [&link.left, &link.came].map(|keys| {
        let mut more = [keys, stayer].concat();
        more.sort();
        more
    });
    let respelt = Proof { links: vec![Link { left, came, ..link.clone() }], ..second.proof() };
    vectors.forged("a validator that leaves and comes", on, &respelt, "other-genesis");
    vectors.forged("a carry-over from version 2", on, &carried_by(first, first), "other-genesis");

    let rival = first.next(3, 3).proof();
    for genesis in ["second", "third"] {
        let name = format!("a rival of the second epoch, seen from the {genesis}");
        vectors.forged(&name, [genesis, "second"], &rival, "rival-link");
    }
}

/// A proof by `signers`, whom a link without a closing makes the successors of `old`.
fn carried_by(old: &Epoch, signers: &Epoch) -> Proof {
    let [former, keys] = [old, signers].map(|it| it.set.genesis().keys());
    let link = Link {
        epoch: 2,
        predecessor: old.set.hash(),
        rest: hash("rest"),
        opening: hash("opening"),
        left: difference(&former, &keys),
        came: difference(&keys, &former),
        closing: None,
    };
    let proof = under(signers, link.hash(signers.set.genesis()));
    Proof { links: vec![link], ..proof }
}

fn first_release(vectors: &mut Vectors, today: &Epoch) {
    let real: Proof =
        serde_json::from_str(include_str!("../../../../golden/release-1/proof.json")).unwrap();
    vectors.genesis("release-1", include_str!("../../../../golden/release-1/genesis.json"));
    vectors.proof("release-1", &real);
    vectors.valid("a proof that the first release made", ["release-1", "release-1"]);
    vectors.forged("another network's proof", ["first", "release-1"], &real, "other-genesis");

    let mut file: Value = serde_json::from_str(&today.file).unwrap();
    file["version"] = json!(1);
    file["chains"][0].as_object_mut().unwrap().remove("reservation");
    file["params"].as_object_mut().unwrap().remove("machines");
    (file["params"]["approval_span_ms"], file["params"]["idle_blocks"]) = (json!(9000), json!(5));
    let unstated = Epoch::new(text(&file), today.keys.clone());
    vectors.genesis("older", &unstated.file);
    vectors
        .case("version 1, without least_checkers", ["older", "plain"], &text(&unstated.proof()))
        .unwrap();
    file["params"]["least_checkers"] = json!(30);
    let old = Epoch::new(text(&file), today.keys.clone());
    let carried = Epoch::new(carry_over(&old, today.set.genesis().clone()), today.keys.clone());
    let later = carried.next(1, 1);
    let epochs = [("old", &old), ("carried", &carried), ("later", &later)];
    for (name, epoch) in epochs {
        vectors.genesis(name, &epoch.file);
        vectors.proof(name, &epoch.proof());
    }
    for (genesis, _) in epochs {
        for (proof, own) in epochs {
            vectors.of_epoch(
                &format!("from the {genesis} epoch to the {proof}"),
                [genesis, proof],
                own.set.epoch(),
            );
        }
    }
    let (strangers, rival) = (carried_by(&old, &later), carried_by(&old, &old));
    vectors.forged("a carry-over to other keys", ["old", "carried"], &strangers, "other-genesis");
    vectors.forged("a second carry-over", ["carried", "carried"], &rival, "other-genesis");
    let mut closed = carried.proof();
    closed.links[0].closing = Some(old.closing(carried.set.hash(), 0));
    vectors.forged("a closing in a carry-over", ["carried", "carried"], &closed, "other-genesis");
    for (name, header) in [
        ("the child of a carried tip", Header { number: header().number + 1, ..header() }),
        ("a sibling of a carried tip", Header { head: Head::ZERO, ..header() }),
        ("a chain that was not carried", Header { chain: "late".parse().unwrap(), ..header() }),
    ] {
        let late = old.ruling(header, RulingKind::Final, 0);
        let name = format!("the old network's proof of {name}");
        vectors.forged(&name, ["carried", "old"], &late, "left-behind");
    }
}

/// Its opening has something in every field.
fn carry_over(old: &Epoch, mut genesis: Genesis) -> String {
    let (own, part) = (genesis.chains.remove(0), b"\0asm"[..].into());
    let chains = vec![InheritedChain {
        allowance: own.allowance(),
        name: own.name,
        owner: own.owner,
        producers: own.producers,
        suspects: vec![genesis.registrar],
        sequence: 5,
        registrar_sequence: 6,
        suspended: true,
        tip: frozen::Tip { number: header().number, id: header().id(), head: header().head },
        proof: Some(old.proof()),
        rules: vec![(2, own.rules)],
        upload: vec![Part { module: hash("module"), module_bytes: 4, offset: 0, bytes: part }],
        invalid: vec![(2, BlockId(hash("invalid").0))],
    }];
    let disabled = vec![Offender { validator: 3, evidence: r#"{"é": 1}"#.into() }];
    genesis.follows = Some(Succession {
        seats: None,
        version_since: None,
        opening: Opening { height: 7, time_ms: 8, chains, disabled, awaited: None },
        ..Succession::after(&old.set, Vec::new())
    });
    genesis.to_json()
}
