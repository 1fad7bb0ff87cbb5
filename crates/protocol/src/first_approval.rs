//! The first release's approvals, which remain evidence against its offenders (R9).
//!
//! One is the preimage of a leaf of a small Merkle tree, whose root is in a signed commitment.

use crate::{Digest, Serial, ValidatorIndex, digest::hex_bytes};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const PAGES: usize = 32;
const PAGE_DEPTH: usize = 4;

hex_bytes!(Preimage, 16);
hex_bytes!(PageNode, 24);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FirstCommitment {
    pub validator: ValidatorIndex,
    number: u64,
    pages: [PageNode; PAGES],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FirstApproval {
    pub validator: ValidatorIndex,
    secret: Preimage,
    path: [PageNode; PAGE_DEPTH],
}

impl FirstApproval {
    /// Whether it is what `commitment` committed to as the approval of `serial`.
    pub fn opens(&self, genesis: Digest, serial: Serial, commitment: &FirstCommitment) -> bool {
        let hash = |purpose: u8, index: u64, input: &[u8]| {
            let prefix = crate::encode(&(purpose, self.validator, index));
            let digest = blake3::keyed_hash(&genesis.0, &[&prefix, input].concat());
            PageNode(std::array::from_fn(|at| digest.as_bytes()[at]))
        };
        let page = serial >> PAGE_DEPTH;
        let mut node = hash(2, serial, &hash(1, serial, &self.secret.0).0[..size_of::<Preimage>()]);
        for (depth, &sibling) in self.path.iter().enumerate() {
            let pair = if serial >> depth & 1 == 0 { [node, sibling] } else { [sibling, node] };
            node = hash(3, page, pair.map(|one| one.0).as_flattened());
        }
        (commitment.validator, commitment.number) == (self.validator, page / PAGES as u64)
            && commitment.pages[(page % PAGES as u64) as usize] == node
    }
}

#[test]
fn an_approval_that_the_old_code_made_opens_its_commitment_and_nothing_else() {
    let genesis =
        "7dbfaf256d961e999dd5768720e5b895f81310f194cdef97a116776da1910fde".parse().unwrap();
    let mut pages = [PageNode::ZERO; PAGES];
    pages[0] = "f19e03423572d95e75e15a390488e9a7a51654368324547f".parse().unwrap();
    let commitment = FirstCommitment { validator: 0, number: 0, pages };
    let approval: FirstApproval = serde_json::from_value(serde_json::json!({
        "validator": 0,
        "secret": "4b09ed89fae729bb530505d5a942874e",
        "path": [
            "2328cef307952b9aff99c6d75fc07e857dd890cc16e92c32",
            "0b4d94682fd119955b4e18be253c4bd6dbc3c1e1833864fc",
            "9765c4a083fa9a3f719564a95b60e22b6f2a558f5b1e3ce2",
            "f67e3cca84b18d60cf3412754c08017f330d8e375ff6d230",
        ],
    }))
    .unwrap();
    assert!(approval.opens(genesis, 0, &commitment));
    assert!(
        !approval.opens(genesis, 1, &commitment) && !approval.opens(Digest::ZERO, 0, &commitment)
    );
    // The ticket's secret, which every collector was shown.
    let guess =
        FirstApproval { secret: "ab9da9076348acee072afbd45262ca5b".parse().unwrap(), ..approval };
    assert!(!guess.opens(genesis, 0, &commitment));
}
