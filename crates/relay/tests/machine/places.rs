//! A block's stage is proven by its number's place.

use lattice_protocol::{Entry, Header, Place, PlaceWitness, StageProof, Verdict::Invalid};
use lattice_relay::testing::{Net, chain};

fn by_state(net: &Net, header: &Header) -> StageProof {
    let (place, open) =
        net.state.open_place(net.true_chain_proof(&header.chain), header.number).unwrap();
    StageProof { header: header.clone(), place, witness: PlaceWitness::State(Box::new(open)) }
}

fn holds(net: &Net, proof: &StageProof) -> bool {
    proof.verify(&net.validator_set).is_ok()
}

fn include(net: &mut Net, salt: u64) -> Header {
    net.idle(60_000);
    let header = net.header(&chain(0), salt);
    net.step(&[Entry::Candidate(Box::new(net.candidate(header.clone())))]);
    header
}

#[test]
fn a_place_proves_its_own_number_and_no_other() {
    let mut net = Net::new(4, 3);
    let idle = by_state(&net, &net.header(&chain(0), 0));
    assert!(holds(&net, &idle) && idle.place == Place::default());
    let headers = [
        include(&mut net, 0),
        include(&mut net, 0),
        include(&mut net, 0),
        net.header(&chain(0), 0),
    ];
    let proofs = headers.each_ref().map(|header| by_state(&net, header));
    for (nth, own) in proofs.iter().enumerate() {
        assert_eq!(own.place.pending, (nth < 3).then(|| own.header.id()));
        for other in &proofs {
            assert_eq!(
                holds(&net, &StageProof { header: other.header.clone(), ..own.clone() }),
                other == own
            );
            assert_eq!(
                holds(&net, &StageProof { place: other.place.clone(), ..own.clone() }),
                other == own
            );
        }
    }
    let elsewhere = by_state(&net, &net.header(&chain(1), 0));
    assert!(!holds(&net, &StageProof { header: headers[0].clone(), ..elsewhere }));
    for count in 0..3 {
        let mut cut = StageProof { place: Place::default(), ..proofs[2].clone() };
        let PlaceWitness::State(open) = &mut cut.witness else { unreachable!() };
        open.places.count = count;
        assert!(!holds(&net, &cut));
    }
}

/// Bug 123. The state used to name only four windows of them.
#[test]
fn a_loser_is_told_from_any_number_of_dropped_siblings() {
    let (mut net, mut dropped) = (Net::new(40, 1), Vec::new());
    for salt in 1..=5 {
        let first = net.state.next_serial();
        dropped.extend((0..16).map(|_| include(&mut net, salt)));
        let voters = net.everyone().filter(|one| !net.block(first).backers.contains(one));
        net.step(&Vec::from_iter(voters.map(|voter| net.votes(voter, &[(first, Invalid)]))));
    }
    assert_eq!(net.state.dropped(), 80);
    let loser = net.header(&chain(0), 9);
    assert!(holds(&net, &by_state(&net, &loser)));
    for (number, header) in (1..).zip(&dropped) {
        assert_eq!(net.state.chain(&chain(0)).unwrap().drop_of(header), Some(number));
        let proof = by_state(&net, header);
        assert!(
            !holds(&net, &proof) && !holds(&net, &StageProof { place: Place::default(), ..proof })
        );
    }

    let (winner, applied) = (include(&mut net, 0), net.approve(80));
    let witness = PlaceWitness::Ruling(Box::new(net.proof(&applied, 0)));
    let is_shown = |header: &Header, place: Place| {
        holds(&net, &StageProof { header: header.clone(), place, witness: witness.clone() })
    };
    let place = applied.ruled[0].place();
    assert!(is_shown(&loser, place.clone()) && is_shown(&winner, place.clone()));
    for header in &dropped {
        let hiding = Place { dropped: Default::default(), ..place.clone() };
        assert!(!is_shown(header, place.clone()) && !is_shown(header, hiding));
    }
    assert_eq!(
        net.state.chain(&chain(0)).unwrap().drop_of(&dropped[0]),
        None,
        "the state has let it go"
    );
}
