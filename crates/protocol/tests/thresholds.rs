//! The libraries tolerate fewer than a third, and we promise safety at exactly a third. These are
//! the facts that make each borrowed threshold enough. `journal/decisions/aims/thresholds.md` has the reasoning.

use commonware_utils::{Faults, N3f1};
use lattice_protocol::{MAX_VALIDATORS, Thresholds};

fn all_thresholds() -> impl Iterator<Item = (usize, Thresholds)> {
    (4..=MAX_VALIDATORS).map(|size| (size, Thresholds::new(size)))
}

#[test]
fn our_quorum_is_the_librarys_but_we_tolerate_one_more_liar_when_three_divides_the_size() {
    for (size, thresholds) in all_thresholds() {
        assert_eq!(N3f1::quorum(size) as usize, thresholds.quorum());
        let extra = thresholds.faulty() - N3f1::max_faults(size) as usize;
        assert_eq!(extra, usize::from(size.is_multiple_of(3)));
    }
}

#[test]
fn two_quorums_share_an_honest_validator() {
    for (size, thresholds) in all_thresholds() {
        assert!(2 * N3f1::quorum(size) as usize - size > thresholds.faulty(), "{size}");
    }
}

#[test]
fn honest_shares_and_the_constant_term_pin_a_dealers_polynomial() {
    for (size, thresholds) in all_thresholds() {
        let (coefficients, honest) = (N3f1::quorum(size) as usize, size - thresholds.faulty());
        assert_eq!(honest < coefficients, size.is_multiple_of(3), "shares alone, {size}");
        assert!(honest + 1 >= coefficients, "{size}");
        // Proofs of possession are checked by those who ack, so a log needs an honest ack.
        assert!(size - N3f1::max_faults(size) as usize > thresholds.faulty(), "{size}");
    }
}

#[test]
fn the_liars_shares_and_all_that_a_dealer_may_reveal_do_not_make_a_beacon() {
    for (size, thresholds) in all_thresholds() {
        let known = thresholds.faulty() + N3f1::max_faults(size) as usize;
        assert!(known < N3f1::quorum(size) as usize, "{size}");
    }
}

#[test]
fn the_honest_signers_of_a_saved_certificate_can_rebuild_the_bundle() {
    for (size, thresholds) in all_thresholds() {
        let honest_holders = thresholds.two_thirds() - thresholds.faulty();
        assert!((1..=honest_holders).contains(&thresholds.data_chunks()), "{size}");
    }
}
