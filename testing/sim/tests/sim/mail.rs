//! Every message arrives once, and no single lost disk loses one. `lattice-sim --mail` plays more seeds.

use lattice_sim::{Counts, play_mail};

fn play_all(seeds: [u64; 4]) -> Counts {
    let mut counts = Counts::default();
    for seed in seeds {
        let own = play_mail(seed).unwrap().counts;
        assert!(own.get("mail:outlived") > 0, "no message of seed {seed} outlives its bundle");
        counts += &own;
    }
    counts
}

#[test]
#[ignore = "slow"]
fn messages_outlive_every_disk_in_turn() {
    assert_eq!(play_all([0, 2, 4, 6]).get("mail:disk_lost"), 4 * 7);
}

#[test]
#[ignore = "slow"]
fn messages_beyond_the_validators_room_outlive_either_gateways_disk() {
    assert!(play_all([1, 3, 5, 7]).get("mail:imported") > 0);
}
