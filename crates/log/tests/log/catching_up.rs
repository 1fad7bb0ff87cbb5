//! Coming back from behind.

use crate::net::{Net, run};
use lattice_host::Lane;
use lattice_log::{Mode, wire::LogMessage};

async fn work(net: &Net, count: usize) {
    for _ in 0..count {
        net.time_an_entry(0, 5000).await;
    }
}

/// Validator 3 spoils the last byte of every block and snapshot that it serves.
fn serve_lies(net: &Net) {
    net.meddle(|from, _, lane, message| match LogMessage::decode(&message) {
        Some(LogMessage::Finals { .. } | LogMessage::Snapshot { .. })
            if from == 3 && lane == Lane::Log =>
        {
            let mut bytes = message.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            Some(bytes.into())
        }
        _ => Some(message),
    });
}

#[test]
fn an_isolated_validator_gets_every_height_within_a_second_or_two() {
    run(4, 20, async |net| {
        net.advance(1, 3000).await;
        serve_lies(net);
        net.world().frozen.insert(2);
        work(net, 40).await;
        net.world().frozen.clear();
        net.advance(1, 2000).await;
        assert_eq!(net.world().runs[2].starts, [0]);
        assert_eq!(net.modes(2).last_chunk(), Some(&[Mode::Voting, Mode::Behind, Mode::Voting]));
        assert_eq!(net.log(2).header(20).await, net.log(0).header(20).await);
    });
}

#[test]
fn far_behind_it_jumps_to_a_snapshot_and_restarts_from_its_own() {
    run(4, 21, async |net| {
        net.advance(1, 3000).await;
        serve_lies(net);
        net.crash(2);
        // The snapshot has several pieces.
        for name in ["a", "bb", "ccc"] {
            net.register_a_large_chain(0, (name, 900_000), 3000).await;
        }
        work(net, 270).await;
        net.disks[2].wipe();
        net.start(2);
        net.advance(2, 4000).await;
        let starts = net.world().runs[2].starts.clone();
        assert!(matches!(starts[..], [0, jump] if jump >= 270), "{starts:?}");

        let top = net.top();
        (0..4).for_each(|validator| net.crash(validator));
        (0..4).for_each(|validator| net.start(validator));
        net.advance(2, 10_000).await;
        let world = net.world();
        assert!(world.runs.iter().all(|run| run.starts.len() == 1 && run.starts[0] + 66 >= top));
    });
}

#[test]
fn damaged_blocks_and_snapshots_are_fetched_again() {
    run(4, 22, async |net| {
        net.advance(1, 3000).await;
        work(net, 70).await;
        net.crash(2);
        (0..20).for_each(|_| assert!(net.disks[2].flip_bit_in("log-blocks")));
        (0..5).for_each(|_| assert!(net.disks[2].flip_bit_in("log-snapshots")));
        net.start(2);
        net.advance(1, 5000).await;
        assert!(!net.modes(2).contains(&Mode::Fenced));

        // And rot that is found only when a block is read.
        (0..20).for_each(|_| assert!(net.disks[2].flip_bit_in("log-blocks")));
        let mut missed = 0;
        for height in 1..70 {
            if net.log(2).block(height).await.is_none() {
                missed += 1;
                net.sleep(100).await;
            }
            assert_eq!(
                net.log(2).block(height).await.unwrap().0,
                net.log(0).block(height).await.unwrap().0
            );
        }
        assert!(missed > 0);
    });
}
