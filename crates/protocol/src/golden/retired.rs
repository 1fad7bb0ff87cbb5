//! Proofs of earlier epochs, with and without a later epoch's word.

use super::{
    Vectors, edits,
    networks::{Epoch, hash, header, relay_header},
    text,
};
use crate::{merkle::Tree, *};

/// `later` says that the chain arrived with the last of these blocks.
fn anchored(proof: &Proof, descendants: &[Header], later: &Epoch) -> Proof {
    let last = descendants.last().unwrap_or(&proof.header);
    let leaf = Anchor::leaf(&last.chain, last.number, last.id());
    let (tree, readers, state) =
        (Tree::new(vec![hash("chain"), hash("places"), leaf]), hash("readers"), hash("state"));
    let signed = relay_header(StateWitness::state_root(tree.root(), readers, state), Digest::ZERO);
    let anchor = Anchor {
        genesis: later.set.hash(),
        descendants: descendants.to_vec(),
        index: 2,
        path: tree.path(2),
        readers,
        state,
        seal: later.seal(later.set.hash(), signed, 0),
        links: later.proof().links.into_iter().skip(proof.links.len()).collect(),
    };
    Proof { anchor: Some(anchor.into()), ..proof.clone() }
}

pub fn add(vectors: &mut Vectors, first: &Epoch) {
    let second = first.next(2, 1);
    let (third, plain) = (second.next(6, 2), first.proof());
    let child = |it: &Header| Some(Header { number: it.number + 1, parent: it.id(), ..it.clone() });
    let line = Vec::from_iter(std::iter::successors(child(&plain.header), child).take(2));
    let (by_second, by_third) =
        (anchored(&plain, &line, &second), anchored(&second.proof(), &[], &third));
    vectors.proof("anchored", &by_second);
    vectors.proof("anchored-tip", &by_third);
    for genesis in ["first", "second"] {
        vectors.valid(
            &format!("an anchor of the second epoch, seen from the {genesis}"),
            [genesis, "anchored"],
        );
    }
    for genesis in ["first", "second", "third"] {
        vectors.valid(
            &format!("an idle chain's tip, seen from the {genesis}"),
            [genesis, "anchored-tip"],
        );
    }
    vectors.valid_if_trusted("the anchor of a retired epoch", ["third", "anchored"], 2);

    let on = ["second", "anchored"];
    let anchor = by_second.anchor.clone();
    for (name, header) in [
        ("a sibling of an older block", Header { head: Head::ZERO, ..header() }),
        ("a sibling of the last block", Header { head: Head::ZERO, ..line[1].clone() }),
        ("a child of the last block", child(&line[1]).unwrap()),
    ] {
        let invented = first.ruling(header, RulingKind::Final, 0);
        vectors.forged(&format!("retired keys prove {name}"), on, &invented, "retired");
        let borrowed = Proof { anchor: anchor.clone(), ..invented.clone() };
        vectors.forged(&format!("{name}, with a true anchor"), on, &borrowed, "not-anchored");
        let own = anchored(&invented, &[], first);
        vectors.forged(&format!("{name}, which they anchor themselves"), on, &own, "not-anchored");
    }
    let few = anchored(&plain, &line, &Epoch { signers: second.signers - 1, ..second.clone() });
    vectors.forged("an anchor by too few", on, &few, "not-finalized");
    let rival = anchored(&plain, &line, &first.next(3, 3));
    vectors.forged("an anchor by a rival successor", on, &rival, "rival-link");
    let mut null: serde_json::Value = serde_json::from_str(&text(&plain)).unwrap();
    null["anchor"] = serde_json::Value::Null;
    assert_eq!(vectors.case("a null anchor", ["first", "plain"], &text(&null)), Err("malformed"));
    edits::every_field(vectors, ["first", "anchored"], "/anchor");
}

/// Bug 1341.
#[test]
fn a_later_genesis_refuses_a_block_that_retired_keys_invent() {
    let first = Epoch::first(4, Vec::new());
    for number in [1, u64::MAX] {
        let invented = first.ruling(Header { number, ..header() }, RulingKind::Final, 0);
        assert!(invented.verify(&first.next(1, 1).set).is_err(), "retired keys proved it");
    }
}
