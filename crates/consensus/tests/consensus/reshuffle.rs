//! The first beacon reshuffles the leaders within a few views.

use crate::net::run;
use lattice_protocol::Entry;
use lattice_relay::testing::beacon;

/// Each seed cuts the power a height later, so that some lose the reshuffle and some have just passed it.
#[test]
fn the_first_reshuffle_splits_nobody_off_who_is_absent_wiped_or_restarted() {
    for heights in 0..14 {
        run(4, (1 << 32) + heights, async |net| {
            net.advance(1, 3000).await;
            net.crash(3);
            net.consensus(0).submit(Entry::Beacon(beacon(&net.validator_set, &net.keys, 0)));
            net.until("the leaders are reshuffled", 10_000, |net| net.counted("reshuffles") > 0)
                .await;
            for _ in 0..heights {
                net.time_an_entry(0, 10_000).await;
            }
            (0..3).for_each(|validator| net.crash(validator));
            if heights % 2 == 0 {
                net.disks[3].wipe();
            }
            (0..4).for_each(|validator| net.start(validator));
            net.advance(15, 60_000).await;
        });
    }
}
