//! Bug 221. Proofs wait neither for pruning, nor for a sync for each block whose deadline moves.

use lattice_sim::{Conduct, Load, Setup, simulate};

#[test]
#[ignore = "slow"]
fn a_busy_network_with_a_short_retention_does_not_fall_behind() {
    let setup = Setup {
        chains: vec![Conduct::Honest; 20],
        loads: vec![Load { interval_ms: 500, phase_ms: Some(0), ..Load::TINY }; 20],
        retention_ms: 12_000,
        period_heights: 10,
        sync_ms: 10,
        ..Setup::new(221, 4)
    };
    simulate(&setup, async |world| {
        world.run_heights(2).await;
        world.produce();
        for second in 0..45 {
            world.run_for(1000).await;
            let handle = world.handle(0).unwrap();
            let behind_ms = world.now_ms().saturating_sub(handle.state().time_ms());
            assert!(behind_ms < 3000, "{behind_ms} ms behind after {second} s");
        }
        let saved = world.checker().saved();
        assert!(saved.len() > 1500, "only {} of 1,800 blocks", saved.len());
        assert!(!saved.iter().all(|truth| world.holds(0, truth)), "nothing was pruned");
    })
    .unwrap();
}
