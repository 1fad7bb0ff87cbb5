//! A third abstain, so that every honest validator's vote is needed, and hinder one of them.

use crate::play::{LIMIT_MS, Times, add_chains, assert_no_stall, load, play, with_liars};
use lattice_adversary::Behaviour::{Censor, ForgeCertificates, ForgePieces, NeverFinalize, Silent};
use lattice_sim::Hardware;

/// Each forgery costs a pairing, and the engine reads no vote while a certificate waits.
#[test]
#[ignore = "long"]
fn forged_certificates_do_not_stop_the_relay_chain() {
    let mut setup = with_liars(151, &[Silent, ForgeCertificates]);
    // A simulated validator has one event loop, which would catch a forger by the first packet. A
    // real one has by then queued the whole burst on another thread, so let a burst come at once.
    setup.hardware = Some(Hardware { mbit_s: 100_000, ..Hardware::REFERENCE });
    add_chains(&mut setup, 3, load(6000, 10_000, 2.0));
    assert_no_stall(&setup, Times { lies_from_s: 10, duration_s: 100 });
}

/// The liars pass on no pieces either, so that honest validators must pull.
#[test]
#[ignore = "long"]
fn false_pieces_of_honest_blocks_put_off_no_pull() {
    let mean_ms = |behaviours: &[_]| {
        let mut setup = with_liars(151, behaviours);
        add_chains(&mut setup, 60, load(6000, 2000, 2.0));
        let waits = play(&setup, Times { lies_from_s: 6, duration_s: 60 }, async |_, _| {});
        waits.assert_under(LIMIT_MS);
        waits.mean_ms()
    };
    let control_ms = mean_ms(&[Censor, NeverFinalize]);
    let attacked_ms = mean_ms(&[Censor, NeverFinalize, ForgePieces]);
    assert!(attacked_ms < control_ms * 5 / 4, "{attacked_ms} ms against {control_ms} ms");
}
