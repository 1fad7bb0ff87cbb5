//! An epoch stops before its chains have all arrived.

use super::promised::{revive, snapshot};
use crate::{
    evidence::{Evidence, Item},
    replay::Unsettled,
};
use lattice_protocol::{Arrival, Change, Machines};
use lattice_relay::testing::{Net, chain};

#[test]
fn the_last_epochs_whole_handover_stands_in_for_the_arrivals_and_no_other_does() {
    let mut old = Net::new(4, 2);
    let slow = old.include(&chain(1));
    let (id, params) = (old.block(slow).id, old.validator_set.params().clone());
    let (mut rival, chartered) = (old.clone(), old.charter(0..4, &[None], params.clone()));
    let mut new = old.close(&chartered);
    let part = old.arrival();
    new.step(&[Change::Arrival(part.clone()).into()]);
    old.idle(60_000);
    old.approve(slow);
    rival.approve(slow);
    rival.close(&rival.charter(0..4, &[], params));

    let item = |it: Arrival| Item::Arrival(it.into());
    let mut forged = old.arrival();
    forged.leaves[1].record = rival.arrival().leaves[0].record.clone();
    let false_ones = vec![item(part), item(rival.arrival()), item(forged)];
    for state in [vec![snapshot(&new)], Vec::new()] {
        let items = [state, false_ones.clone()].concat();
        let refused =
            Evidence::of(new.validator_set.clone(), items.clone()).successor(Machines::AMPLE);
        assert!(refused.is_err_and(|why| why.is::<Unsettled>()));
        let successor = revive(&new, [items, vec![item(old.arrival())]].concat());
        assert_eq!(successor.account.tips[&chain(1)], (1, id));
        assert!(successor.account.without_owner.is_empty() && successor.account.tips.len() == 2);
        assert!(successor.closing.time_ms >= old.state.time_ms(), "no mailbox's time may fall");
    }
}
