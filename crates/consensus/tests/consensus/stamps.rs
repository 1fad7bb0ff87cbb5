//! Bug 1722: under version 2, a snapshot can have false stamps and the true root.

use crate::net::{Net, run, share_signature_work};
use lattice_consensus::wire::{ConsensusMessage, STAMPS_PIECE};
use lattice_net::Lane;
use lattice_protocol::{
    ChainUpdate, Entry, FROM_NEXT, FinalityCertificate, SignedChainUpdate, SigningKey, decode,
    encode,
};
use lattice_relay::{State, testing::rules};

const VICTIM: u16 = 2;
const LIAR: u16 = 3;
const FALSE: [u64; 4] = [1 << 50; 4];

async fn upgrade(net: &Net, sequence: u64) {
    let (chain, rules) = ("a".parse().unwrap(), rules(sequence + 2));
    let order = ChainUpdate::Upgrade { chain, sequence, rules, from_number: FROM_NEXT };
    let order = SignedChainUpdate::new(&net.validator_set, &SigningKey::new(&net.registrar), order);
    let is_done = |net: &Net| net.state(0).unwrap().chains().all(|it| it.sequence > sequence);
    let fits =
        |net: &Net| net.state(0).unwrap().check_chain_update(&net.validator_set, &order).is_ok();
    net.until("the order fits", 600_000, fits).await;
    net.consensus(0).submit(Entry::ChainUpdate(Box::new(order)));
    net.until("the order is final", 10_000, is_done).await;
}

/// The victim's first snapshot is forged. A fifth upgrade, which waits a quiet minute, would never fit it.
async fn deceive(net: &mut Net, peers_are_old: bool) {
    net.advance(1, 3000).await;
    net.crash(VICTIM);
    net.register_a_large_chain(0, ("a", 2000), 5000).await;
    for sequence in 0..4 {
        upgrade(net, sequence).await;
    }
    for _ in 0..270 {
        net.time_an_entry(0, 5000).await;
    }
    let chain = net.state(0).unwrap().loose_stamps().next().unwrap().1;
    let mut is_first = true;
    net.meddle(move |from, _, lane, message| {
        let Some(ConsensusMessage::Snapshot { height, piece, pieces, mut bytes }) =
            ConsensusMessage::decode(&message).filter(|_| lane == Lane::Log)
        else {
            return Some(message);
        };
        if piece == STAMPS_PIECE && from == LIAR {
            bytes = encode(&vec![(chain, FALSE.to_vec()); 2]).into();
        } else if piece == STAMPS_PIECE && peers_are_old {
            bytes.clear();
        } else if std::mem::take(&mut is_first) {
            let (certificate, mut state): (FinalityCertificate, State) = decode(&bytes).unwrap();
            state.restamp(&"a".parse().unwrap(), &FALSE);
            bytes = encode(&(certificate, state)).into();
        }
        Some(ConsensusMessage::Snapshot { height, piece, pieces, bytes }.encode())
    });
    net.start(VICTIM);
    net.advance(2, 10_000).await;
    assert_eq!(net.world().runs[usize::from(VICTIM)].starts.len(), 2);
}

fn is_deceived(net: &Net) -> bool {
    let [own, truth] = [VICTIM, 0].map(|one| net.state(one).unwrap());
    own.loose_stamps().ne(truth.loose_stamps())
}

#[test]
fn false_stamps_are_mended_before_the_network_needs_their_victim() {
    share_signature_work();
    run(4, 1722, async |net| {
        deceive(net, false).await;
        assert!(!is_deceived(net));
        net.crash(LIAR);
        upgrade(net, 4).await;
    });
}

#[test]
fn a_victim_that_nobody_corrects_takes_another_snapshot_and_does_not_stop() {
    share_signature_work();
    run(4, 1722, async |net| {
        deceive(net, true).await;
        net.crash(VICTIM);
        net.start(VICTIM);
        net.advance(2, 10_000).await;
        assert!(is_deceived(net));
        upgrade(net, 4).await;
        net.advance(2, 20_000).await;
        assert!(!is_deceived(net));
    });
}

#[test]
#[should_panic(expected = "not in time: the order is final")] // Open bug 1722.
fn a_victim_among_programs_of_version_2_can_complete_a_quorum() {
    share_signature_work();
    run(4, 1722, async |net| {
        deceive(net, true).await;
        net.crash(LIAR);
        upgrade(net, 4).await;
    });
}
