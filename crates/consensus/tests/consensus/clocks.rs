//! Wall clocks that jump, even on most validators at once.

use crate::net::{Net, run, run_as};
use lattice_policy::Config as Policy;
use lattice_protocol::Params;

const HOUR_MS: i64 = 3_600_000;

fn lead_ms(net: &Net) -> i64 {
    net.state(3).unwrap().time_ms() as i64 - net.now_ms() as i64
}

#[test]
fn log_time_ignores_a_passing_jump_and_follows_one_that_lasts() {
    run(4, 107, async |net| {
        net.advance(3, 5000).await;
        for skew_ms in [HOUR_MS, 0] {
            (0..3).for_each(|validator| net.set_skew_ms(validator, skew_ms));
            net.advance(10, 8000).await;
            assert!(lead_ms(net).abs() < 2000, "{}", lead_ms(net));
        }
        (0..4).for_each(|validator| net.set_skew_ms(validator, HOUR_MS));
        net.until("it follows", 65_000, |net| lead_ms(net) > HOUR_MS - 2000).await;
    });
}

/// A validator that starts cannot tell a clock that is ahead from a long outage.
#[test]
fn a_log_that_got_ahead_of_the_clocks_carries_on_and_lets_them_gain_on_it() {
    run(4, 108, async |net| {
        net.advance(3, 5000).await;
        (0..3).for_each(|validator| net.crash(validator));
        (0..3).for_each(|validator| net.skews_ms[validator] = HOUR_MS);
        (0..3).for_each(|validator| net.start(validator));
        net.advance(3, 10_000).await;
        assert!(lead_ms(net) > HOUR_MS - 2000);

        (0..3).for_each(|validator| net.set_skew_ms(validator, 0));
        net.advance(3, 10_000).await;
        let (lead_before_ms, began_ms) = (lead_ms(net), net.now_ms());
        for _ in 0..50 {
            net.time_an_entry(0, 1000).await;
        }
        // Rate limits and timers go by relay time, so it must not stand still either.
        let gained_ms = lead_before_ms - lead_ms(net);
        assert!((1..(net.now_ms() - began_ms) as i64 / 2).contains(&gained_ms), "{gained_ms}");
    });
}

/// Bug 173. A chain's allowance fills at twice its rate in relay time, so at under half speed every
/// chain falls behind. Here the votes take far longer than a leader waits.
#[test]
fn a_busy_log_that_is_ahead_of_the_clocks_keeps_most_of_its_speed_on_slow_links() {
    for (size, delay_ms) in [(4, 100), (4, 250), (13, 100)] {
        run_as(Params::default(), Policy::default(), size, 173, async |net| {
            net.advance(3, 5000).await;
            (0..size).for_each(|validator| net.crash(validator));
            net.skews_ms.fill(HOUR_MS);
            (0..size).for_each(|validator| net.start(validator));
            net.advance(3, 10_000).await;
            (0..size).for_each(|validator| net.set_skew_ms(validator, 0));
            net.world().delay_ms = delay_ms;
            net.advance(3, 10_000).await;

            let (lead_before_ms, began_ms) = (lead_ms(net), net.now_ms());
            for number in 0..300 {
                net.consensus(0).submit(net.nonce(0, number).1);
                net.sleep(100).await;
            }
            let gained_ms = lead_before_ms - lead_ms(net);
            let most_ms = (net.now_ms() - began_ms) as i64 / 3;
            assert!((1..most_ms).contains(&gained_ms), "{size}, {delay_ms} ms: {gained_ms}");
        });
    }
}

#[test]
fn votes_are_sent_again_after_the_clocks_were_set_back() {
    run(4, 109, async |net| {
        net.advance(3, 5000).await;
        net.meddle(|_, _, _, _| None);
        net.sleep(5000).await;
        (0..4).for_each(|validator| net.set_skew_ms(validator, -900_000));
        net.world().meddler = None;
        net.advance(3, 10_000).await;
    });
}
