//! A delivery calls a block lost only if the final block has another body there, or another past.

use lattice_client::{Client, Undelivered};
use lattice_protocol::{BlockId, Digest, Head, Header, Line, Proof, Tip};
use lattice_relay::testing::{Net, chain};

/// A client that can ask nobody, and the proof of a chain's second block.
fn second_block() -> (Client, Proof) {
    let mut net = Net::new(4, 1);
    let mut finalize = || {
        let serial = net.include(&chain(0));
        let ended = net.approve(serial);
        net.proof(&ended, 0)
    };
    let [_, proof] = [finalize(), finalize()];
    (Client::new(net.validator_set.clone()), proof)
}

async fn end(client: &Client, header: &Header, proof: &Proof) -> Undelivered {
    client.end_by_final(header, proof.clone()).await.unwrap().unwrap_err()
}

/// Bugs 1012, 1165, 1580 and 1825.
#[tokio::test]
async fn the_same_line_is_final_whatever_else_differs() {
    let (client, proof) = second_block();
    let (own, other) = (&proof.header, Digest([7; 32]));
    let with_mail: Proof =
        serde_json::from_str(include_str!("../../../../golden/proofs/full.proof.json")).unwrap();
    for twin in [
        Header { cpu_ms: Some(5), ..own.clone() },
        Header { parts: 2.try_into().unwrap(), head: Head(other.0), ..own.clone() },
        Header { rules: other, head: Head(other.0), ..own.clone() },
        Header { chunk_root: other, bundle_bytes: 999, mail: with_mail.header.mail, ..own.clone() },
        Header { parent: BlockId(other.0), parent_head: Head(other.0), ..own.clone() },
    ] {
        assert_eq!(end(&client, &twin, &proof).await, Undelivered::Twin(proof.clone().into()));
    }
}

/// Bugs 520 and 1180.
#[tokio::test]
async fn another_line_is_lost_although_the_heads_are_the_same() {
    let (client, proof) = second_block();
    let (own, to, stranger) = (&proof.header, proof.ruling.block, BlockId([7; 32]));
    let rival = own.clone().lined(own.parent_line, b"another body");
    assert_eq!(end(&client, &rival, &proof).await, Undelivered::Lost { to, is_sibling: true });

    let lost = Undelivered::Lost { to, is_sibling: false };
    let cousin = Header { parent: stranger, ..own.clone() }.lined(Line([7; 32]), b"any");
    assert_eq!(end(&client, &cousin, &proof).await, lost);
    let child = |parent: &Header| {
        let Tip { number, id, head, line } = parent.tip();
        Header { number: number + 1, parent: id, parent_head: head, ..own.clone() }
            .lined(line, b"c")
    };
    assert_eq!(end(&client, &child(&rival), &proof).await, lost);
    let on_a_twin = child(&Header { cpu_ms: Some(5), ..own.clone() });
    assert!(matches!(end(&client, &on_a_twin, &proof).await, Undelivered::Undetermined(_)));
    assert!(client.end_by_final(&child(own), proof.clone()).await.is_none());
}

/// A queue of version 3 has crossed without the file of its first block.
#[tokio::test]
async fn a_guessed_line_makes_no_block_lost() {
    let (client, proof) = second_block();
    let (own, old_id) = (&proof.header, BlockId([7; 32]));
    for number in [2, 3] {
        let guess = Tip::start(number - 1, old_id, own.parent_head).line;
        let crossed = Header { number, parent: old_id, ..own.clone() }.lined(guess, b"any");
        assert!(matches!(end(&client, &crossed, &proof).await, Undelivered::Undetermined(_)));
    }
}

/// Bugs 1012 and 1825.
#[tokio::test]
async fn blocks_without_lines_are_told_apart_by_their_bodies() {
    let proof: Proof =
        serde_json::from_str(include_str!("../../../../golden/release-1/proof.json")).unwrap();
    let (client, own) = (second_block().0, &proof.header);
    let twin = Header { cpu_ms: Some(5), rules: proof.genesis, head: Head::ZERO, ..own.clone() };
    assert_eq!(end(&client, &twin, &proof).await, Undelivered::Twin(proof.clone().into()));
    let cousin = Header { parent: BlockId([7; 32]), ..twin.clone() };
    assert!(matches!(end(&client, &cousin, &proof).await, Undelivered::Undetermined(_)));
    let rival = Header { bundle_bytes: own.bundle_bytes + 1, ..twin };
    assert!(matches!(end(&client, &rival, &proof).await, Undelivered::Lost { .. }));
}
