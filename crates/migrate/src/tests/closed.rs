//! Bug 4521. Restored homes know nothing of the closing, but one who revives a later epoch does.

use crate::{evidence::Evidence, heirs::Lineages, replay::Closed};
use lattice_protocol::Machines;
use lattice_relay::testing::Net;

#[test]
fn whoever_brings_a_later_epoch_to_the_folder_stops_the_revival_of_an_earlier_one() {
    let (mut old, shared) = (Net::new(4, 1), tempfile::tempdir().unwrap());
    let open = |net: &Net| Lineages::open(shared.path(), &net.validator_set).unwrap();
    let mut restored = open(&old);
    let chartered = old.charter(0..4, &[], old.validator_set.params().clone());
    let new = old.close(&chartered);
    new.validator_set.learn_closing(&old.arrival().closing()).unwrap();
    assert!(restored.closing().unwrap().is_none());

    assert!(
        open(&new).closing().unwrap().is_none()
            && open(&Net::new(7, 1)).closing().unwrap().is_none()
    );
    let known = Evidence::of(old.validator_set.clone(), restored.closing().unwrap());
    assert!(known.successor(Machines::AMPLE).is_err_and(|why| why.is::<Closed>()));
}
