//! Quick proofs. Their cases have a file of their own.

use super::{
    Vectors, edits,
    networks::{Epoch, hash, header},
    text,
};
use crate::*;

/// The last `count` validators sign this point.
fn signed(epoch: &Epoch, header: Header, count: usize, message: bls::Hashed) -> QuickProof {
    let signers = epoch.keys.len() - count..epoch.keys.len();
    let sign = |keys: &ValidatorKeys| bls::sign(&keys.seed.voting(), &message).into();
    QuickProof {
        version: 3,
        genesis: epoch.set.hash(),
        header,
        signature: BlsSignature::sum(epoch.keys[signers.clone()].iter().map(sign)).unwrap(),
        signers: signers.map(|it| it as ValidatorIndex).collect(),
        links: epoch.set.links(),
    }
}

fn proven_by(epoch: &Epoch, header: Header, count: usize) -> QuickProof {
    let message = Digest::of("quick vote", &(epoch.set.hash(), header.id()));
    signed(epoch, header, count, bls::Hashed::of(&message))
}

pub fn add(vectors: &mut Vectors) {
    let old = Epoch::first(4, Vec::new());
    let lined = old.next_of_version(4, 0, 0);
    let (later, block) = (lined.next(1, 1), lined.proof().header);
    let wide = later.next(0, 8);
    let proof = |epoch: &Epoch| proven_by(epoch, block.clone(), epoch.signers);
    vectors.genesis("lined-wide", &wide.file);
    vectors.proof("quick", &proof(&lined));
    vectors.proof("quick-wide", &proof(&wide));
    vectors.valid("a quick proof", ["lined", "quick"]);
    vectors.valid("from version 2", ["unlined", "quick"]);
    vectors.valid("nine of twelve", ["lined-wide", "quick-wide"]);
    vectors.valid("two epochs on", ["lined", "quick-wide"]);
    vectors.valid_if_trusted("of a retired epoch", ["lined-later", "quick"], 2);

    let on = ["lined-wide", "quick-wide"];
    let unlinked = QuickProof { links: Vec::new(), ..proof(&wide) };
    vectors.case("without its links", on, &text(&unlinked)).unwrap();
    vectors.case("by everybody", on, &text(&proven_by(&wide, block.clone(), 12))).unwrap();
    vectors.forged(
        "without the links that lead to it",
        ["lined", on[1]],
        &unlinked,
        "other-genesis",
    );
    vectors.forged("by a rival successor", on, &proof(&later.next(1, 9)), "rival-link");
    vectors.forged("of a block without lines", on, &proven_by(&wide, header(), 9), "wrong-format");
    let of_another = |kind, genesis: Digest| {
        let message = bls::Hashed::of(&Digest::of(kind, &(genesis, block.id())));
        signed(&wide, block.clone(), 9, message)
    };
    let mut padded = proof(&wide);
    padded.signers = Signers::from_iter(0..8);
    padded.signers.insert(8);
    padded.signers.remove(8);
    let stranger = proof(&wide).signers.iter().chain([12]).collect();
    let infinity = BlsSignature(std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 }));
    for (name, forgery) in [
        ("by two thirds, which is one too few", proven_by(&wide, block.clone(), 8)),
        ("a quorum's approvals", of_another("approval", wide.set.hash())),
        ("votes on another network", of_another("quick vote", hash("another network"))),
        ("a signer beyond the last", QuickProof { signers: stranger, ..proof(&wide) }),
        ("signers that end in a zero", padded),
        ("the point at infinity", QuickProof { signature: infinity, ..proof(&wide) }),
    ] {
        vectors.forged(name, on, &forgery, "not-finalized");
    }
    edits::every_field(vectors, ["unlined", "quick"], "");
}

#[test]
fn votes_add_up_to_the_documented_proof_once_the_forger_is_found() {
    let epoch = Epoch::first(7, Vec::new()).next_of_version(4, 0, 0);
    let header = epoch.proof().header;
    let mut votes = QuickVotes::new(header.clone());
    for (signer, keys) in (0..).zip(&epoch.keys).skip(1) {
        let block = if signer == 1 { BlockId::ZERO } else { header.id() };
        votes.add(signer, &QuickVote::new(&epoch.set, keys, block));
    }
    let sifted = votes.prove(&epoch.set).unwrap_err();
    assert_eq!(sifted.bad, [1]);
    votes.signatures.learn(&sifted);
    let proof = QuickProof { links: epoch.set.links(), ..votes.prove(&epoch.set).unwrap() };
    assert_eq!(proof, proven_by(&epoch, header, 5));
}
