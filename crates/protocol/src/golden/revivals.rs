//! A revival, whose genesis holds its closing (R23).

use super::{
    Vectors,
    networks::{Epoch, relay_header},
};
use crate::*;

pub fn add(vectors: &mut Vectors) {
    let stopped = Epoch::first(4, Vec::new());
    let next = stopped.next_of_version(4, 0, 0);
    let (last, mut genesis) = (stopped.proof(), next.set.genesis().clone());
    let state = Closing::root(next.set.hash(), Handover::of_revival().digest());
    let seal = stopped.seal(stopped.set.hash(), relay_header(state, last.ruling.leaf()), 0);
    genesis.follows.as_mut().unwrap().revival = Some(seal.clone());
    let revived = Epoch::new(genesis.to_json(), next.keys.clone());
    assert!(revived.set.has_revived(&stopped.set) && !next.set.has_revived(&stopped.set));

    assert_eq!(
        [&revived, &next].map(|it| it.set.founding_hash()),
        [&stopped, &next].map(|it| it.set.hash())
    );

    for (name, epoch) in [("stopped", &stopped), ("revived", &revived)] {
        vectors.genesis(name, &epoch.file);
    }
    vectors.proof("revived", &revived.proof());
    vectors.proof(
        "closing",
        &Proof { index: 0, path: Vec::new(), finality_certificate: seal, ..last },
    );
    vectors.valid("from a stopped epoch to its revival", ["stopped", "revived"]);
    vectors.valid("within a revival", ["revived", "revived"]);
    vectors.valid("a block that the closing of a revival makes final", ["stopped", "closing"]);
}
