use super::*;

#[tokio::test]
async fn burying_a_family_stops_a_delivery_that_began_meanwhile() {
    let net = lattice_relay::testing::Net::new(4, 1);
    let parent = net.header(&lattice_relay::testing::chain(0), 0);
    let queue = vec![parent.clone(), net.child(&parent.chain, parent.tip(), 0)];
    let family: Vec<_> = queue.iter().map(|one| BlockStatus::new(one, Stage::Orphaned)).collect();
    let mut ledger = Ledger::resume(Found { queue, ..Found::default() }, &Params::default());
    let delivery = tokio::spawn(tokio::time::sleep(std::time::Duration::from_secs(5)));
    ledger.alive.get_mut(&2).unwrap().task = Some(delivery.abort_handle());
    ledger.bury(&family);
    assert!(delivery.await.is_err_and(|error| error.is_cancelled()));
}

#[test]
fn a_look_that_was_overtaken_does_not_take_the_included_tip_back() {
    let (net, name) = (lattice_relay::testing::Net::new(4, 1), lattice_relay::testing::chain(0));
    let before = first_terms(&net).info;
    let after = ChainInfo { included: net.header(&name, 0).tip(), ..before.clone() };
    let mut ledger = Ledger::resume(Found::default(), &Params::default());
    let mut hear = |info: &ChainInfo, height| {
        ledger.hear(ProvenChain { height, info: info.clone() }, Instant::now());
        ledger.newest(ledger.terms.as_ref().unwrap())
    };
    assert_eq!(hear(&after, 2), Some(after.included));
    assert_eq!(hear(&before, 1), Some(after.included));
    assert_eq!(hear(&before, 3), Some(before.included), "an orphaning is followed");
}

pub fn first_terms(net: &lattice_relay::testing::Net) -> ProvenChain {
    ProvenChain {
        height: 1,
        info: net.state.chain(&lattice_relay::testing::chain(0)).unwrap().info(),
    }
}

/// Bug 196.
#[test]
fn the_second_block_of_a_number_has_its_turn_once_the_first_has_ended() {
    let (net, name) = (lattice_relay::testing::Net::new(4, 1), lattice_relay::testing::chain(0));
    let [one, other] = [0, 1].map(|variant| net.header(&name, variant));
    for is_final in [true, false] {
        let queue = vec![one.clone(), other.clone()];
        let mut ledger = Ledger::resume(Found { queue, ..Found::default() }, &Params::default());
        assert!(ledger.alive.is_empty() && ledger.next_spare().is_none(), "the lists come first");
        ledger.hear(first_terms(&net), Instant::now());
        ledger.take_up_spare();
        assert!(ledger.alive(one.id()).is_some() && ledger.next_spare().is_none());
        if is_final {
            ledger.raise(one.tip());
            ledger.alive.remove(&1);
        } else {
            ledger.bury(&[BlockStatus::new(&one, Stage::Refused)]);
        }
        ledger.take_up_spare();
        assert!(ledger.alive(other.id()).is_some());
    }
}
