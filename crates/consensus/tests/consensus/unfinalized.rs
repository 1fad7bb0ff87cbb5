//! Views that are notarized and never finalized.

use crate::{
    certificates::Pairings,
    net::{Net, run},
};
use lattice_consensus::{
    Mode,
    wire::{About, EngineMessage, Kind},
};
use lattice_net::Lane;
use lattice_protocol::probe;
use parking_lot::Mutex;
use std::{collections::BTreeSet, rc::Rc, sync::Arc};

/// Validator 2 is cut off, so a quorum needs validator 3, which takes no part in finalizing.
async fn stop_finality(net: &Net, views: u64) {
    net.world().frozen.insert(2);
    net.meddle(|from, to, lane, message| {
        let finalizes = matches!(EngineMessage::decode(&message), Some(EngineMessage::Vote { vote, .. })
            if About::read(&vote).is_some_and(|about| about.kind == Kind::Finalize));
        (lane != Lane::Engine || !finalizes || (from != 3 && to != 3)).then_some(message)
    });
    let last_view = net.last_signed(0) + views;
    net.until("the views pass", views * 2000, |net| net.last_signed(0) >= last_view).await;
}

fn heal(net: &Net) {
    net.world().meddler = None;
    net.world().frozen.clear();
}

fn blocks_voted_for(net: &Net) -> usize {
    net.world().signed.values().flatten().collect::<BTreeSet<_>>().len()
}

#[test]
fn blocks_stop_piling_up_while_nothing_is_final_and_the_log_recovers() {
    for restart in [false, true] {
        run(4, 101, async |net| {
            net.advance(3, 5000).await;
            let (top, blocks) = (net.top(), blocks_voted_for(net));
            stop_finality(net, 100).await;
            assert!(net.top() <= top + 1);
            assert!(blocks_voted_for(net) <= blocks + 33, "{}", blocks_voted_for(net));
            if restart {
                (0..4).for_each(|validator| net.crash(validator));
                (0..4).for_each(|validator| net.start(validator));
            }
            heal(net);
            net.advance(36, 30_000).await;
            net.time_an_entry(2, 1000).await;
        });
    }
}

/// The parent that is proposed again is then final already, and may be the genesis.
#[test]
fn the_log_recovers_from_a_long_run_of_views_without_a_block() {
    for heights in [0, 3] {
        run(4, 102, async |net| {
            if heights > 0 {
                net.advance(heights, 5000).await;
            }
            net.meddle(|_, _, lane, message| (lane != Lane::Log).then_some(message));
            net.until("the views pass", 900_000, |net| net.last_signed(0) > 45).await;
            heal(net);
            net.advance(2, 30_000).await;
        });
    }
}

/// R12. The block with the nonce is much older than the view that finalizes it.
#[test]
fn a_repeated_proposal_can_make_a_nonce_final() {
    run(7, 103, async |net| {
        net.advance(3, 5000).await;
        net.crash(6);
        net.disks[6].wipe();
        net.meddle(|_, _, lane, message| {
            let finalizes = matches!(EngineMessage::decode(&message), Some(EngineMessage::Vote { vote, .. })
                if About::read(&vote).is_some_and(|about| about.kind == Kind::Finalize));
            (lane != Lane::Engine || !finalizes).then_some(message)
        });
        net.start(6);
        net.until("the views pass", 200_000, |net| net.last_signed(0) > 50).await;
        assert_eq!(net.mode(6), Mode::Fenced);
        heal(net);
        net.advance(36, 30_000).await;
        let signed = net.world().signed.clone();
        assert!(!signed.keys().any(|&(signer, view, _)| signer == 6 && (10..50).contains(&view)));
    });
}

#[test]
fn memory_and_disk_stay_bounded_however_long_nothing_is_final() {
    run(4, 104, async |net| {
        net.advance(3, 5000).await;
        stop_finality(net, 600).await;
        let metrics = commonware_runtime::Metrics::encode(&net.context);
        let lines = metrics.lines().filter(|line| !line.starts_with('#'));
        let gauges = lines.filter(|line| line.contains("tracked_views"));
        let views = gauges.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap());
        let (views, bytes) = (views.max().unwrap(), net.disks[0].used_bytes());
        assert!(views < 300 && bytes < 2 << 20, "{views} views in memory, {bytes} bytes on disk");
        heal(net);
        net.advance(36, 30_000).await;
    });
}

/// The engine keeps something of every view until one is final.
#[test]
fn views_that_only_repeat_a_block_pass_no_faster_than_idle_ones() {
    run(4, 45, async |net| {
        net.advance(1, 3000).await;
        stop_finality(net, 36).await;
        let last = net.last_signed(0);
        net.sleep(3000).await;
        assert!((3..=7).contains(&(net.last_signed(0) - last)), "{}", net.last_signed(0) - last);
    });
}

/// How often validators' engines have been started, by the numbers in their metrics.
pub fn engine_starts(net: &Net) -> u64 {
    let metrics = commonware_runtime::Metrics::encode(&net.context);
    let numbers = metrics.split("instance=\"").skip(1).map(|rest| rest.split('"').next().unwrap());
    numbers.map(|number| number.parse().unwrap()).max().unwrap()
}

/// They are genuine, so no ban applies. Each start of the engine drops the votes that it has
/// collected, and begins the view's deadline again.
#[test]
#[ignore = "slow"]
fn replayed_notarizations_cost_no_check_and_no_restart_of_the_engine() {
    run(4, 105, async |net| {
        net.advance(3, 5000).await;
        stop_finality(net, 2).await;
        let stock = Arc::new(Mutex::new(BTreeSet::new()));
        let (kept, mut withhold) = (stock.clone(), net.world().meddler.take().unwrap());
        net.meddle(move |from, to, lane, message| {
            if let Some(EngineMessage::Certificate(certificate)) = EngineMessage::decode(&message)
                && About::read(&certificate).is_some_and(|about| about.kind == Kind::Notarize)
            {
                kept.lock().insert(message.clone());
            }
            withhold(from, to, lane, message)
        });
        net.until("the engine is renewed", 600_000, |net| engine_starts(net) > 1).await;
        net.sleep(2000).await;
        net.world().frozen.extend(1..4);
        net.sleep(3000).await;

        let (starts, pairings) = (engine_starts(net), Rc::new(Pairings::default()));
        probe::install(Some(pairings.clone()));
        let stock = stock.lock().clone();
        for old in stock.iter().cycle().take(1000) {
            net.inject(3, 0, Lane::Engine, old.clone());
            net.sleep(1).await;
        }
        probe::install(None);
        assert_eq!((engine_starts(net) - starts, pairings.0.get()), (0, 0));
    });
}
