use super::*;
use crate::harness::Harness;

fn synced(validators: ValidatorIndex) -> (Harness, Inventories) {
    let (h, mut inventories) = (Harness::new(validators), Inventories::default());
    inventories.on_synced(&h.ctx);
    (h, inventories)
}

/// Lets `ms` pass, with no block waiting for repair. Gives the peers that are asked for a page.
fn tick(h: &mut Harness, inventories: &mut Inventories, ms: u64) -> Vec<ValidatorIndex> {
    h.pass(ms);
    inventories.on_tick(&mut h.ctx, &BTreeMap::new());
    h.sent().into_iter().flat_map(|(to, _)| to).collect()
}

fn last_pages(inventories: &mut Inventories, peers: &[ValidatorIndex]) {
    peers.iter().for_each(|&peer| inventories.on_page(peer, None, None, false));
}

#[test]
fn a_sample_is_read_first_and_then_as_many_more_as_the_proof_needs() {
    let (mut h, mut inventories) = synced(61);
    let sample = tick(&mut h, &mut inventories, 0);
    assert_eq!(sample.len(), h.ctx.policy.sample_peers);
    last_pages(&mut inventories, &sample);
    tick(&mut h, &mut inventories, 0);
    assert_eq!(inventories.unread(&h.ctx), 0);

    inventories.read_more(&h.ctx);
    let more = tick(&mut h, &mut inventories, 0);
    let thresholds = h.ctx.thresholds();
    assert_eq!(sample.len() + more.len(), thresholds.size() - thresholds.data_chunks());
    last_pages(&mut inventories, &more);
    tick(&mut h, &mut inventories, 0);
    assert_eq!(inventories.unsettled(&h.ctx), 0);
}

#[test]
fn a_list_that_left_a_doubt_settles_nothing_and_is_read_again_ever_more_rarely() {
    let (mut h, mut inventories) = synced(4);
    let (pause_ms, needed) = (h.ctx.policy.silence_ms, inventories.unsettled(&h.ctx));
    let everybody = tick(&mut h, &mut inventories, 0);
    for pause_ms in [pause_ms, 2 * pause_ms] {
        inventories.doubt(&everybody);
        last_pages(&mut inventories, &everybody);
        tick(&mut h, &mut inventories, 0);
        assert_eq!(inventories.unsettled(&h.ctx), needed);
        assert!(tick(&mut h, &mut inventories, pause_ms - 1).is_empty());
        assert_eq!(tick(&mut h, &mut inventories, 1), everybody);
    }
}

#[test]
fn a_page_that_was_not_the_one_asked_for_settles_nothing() {
    let (mut h, mut inventories) = synced(4);
    let needed = inventories.unsettled(&h.ctx);
    tick(&mut h, &mut inventories, 0);
    inventories.on_page(1, Some(7), None, false);
    inventories.on_page(2, None, None, false);
    tick(&mut h, &mut inventories, 0);
    assert_eq!(inventories.unsettled(&h.ctx), needed - 1);
}

#[test]
fn a_list_waits_while_repair_is_behind_with_its_blocks_and_the_others_go_on() {
    let (mut h, mut inventories) = synced(4);
    tick(&mut h, &mut inventories, 0);
    inventories.on_page(1, None, Some(9), true);
    inventories.on_page(2, None, Some(9), true);
    inventories.on_tick(&mut h.ctx, &BTreeMap::from([(1, INVENTORY_PAGE + 1)]));
    let sent = h.sent();
    assert!(matches!(&sent[..], [(to, Message::AskInventory { before: Some(9) })] if to == &[2]));
}

#[test]
fn done_waits_neither_for_a_silent_peer_nor_for_an_endless_list() {
    let (mut h, mut inventories) = synced(7);
    let (silent, endless) = (5, 6);
    tick(&mut h, &mut inventories, 0);
    last_pages(&mut inventories, &[1, 2, 3, 4]);
    let (step_ms, began_at) = (h.ctx.policy.resend_ms, h.ctx.now);
    let mut before = None;
    while h.ctx.now <= began_at + h.ctx.policy.inventory_wait_ms {
        assert!(inventories.unread(&h.ctx) > 0);
        inventories.on_page(endless, before.replace(1), Some(1), false);
        tick(&mut h, &mut inventories, step_ms);
        if h.ctx.now == began_at + 3 * step_ms {
            assert!(inventories.owed_by(silent).is_none());
        }
    }
    assert_eq!(inventories.unread(&h.ctx), 0);
}

#[test]
fn one_peers_newest_blocks_are_checked_now_and_then() {
    let (mut h, mut inventories) = synced(4);
    let everybody = tick(&mut h, &mut inventories, 0);
    last_pages(&mut inventories, &everybody);
    assert!(tick(&mut h, &mut inventories, 0).is_empty());
    let spot_check_ms = h.ctx.policy.spot_check_ms;
    assert_eq!(tick(&mut h, &mut inventories, spot_check_ms).len(), 1);
}

/// A validator of 61 that has read its first sample of lists.
fn sampled() -> (Harness, Inventories) {
    let (mut h, mut inventories) = synced(61);
    let sample = tick(&mut h, &mut inventories, 0);
    last_pages(&mut inventories, &sample);
    assert!(tick(&mut h, &mut inventories, 0).is_empty());
    (h, inventories)
}

#[test]
fn after_falling_behind_a_few_peers_newest_blocks_are_read() {
    let (mut h, mut inventories) = sampled();
    inventories.on_synced(&h.ctx);
    assert_eq!(tick(&mut h, &mut inventories, 0).len(), h.ctx.policy.few_peers());
}

#[test]
fn endless_lists_do_not_keep_the_others_from_being_read() {
    let (mut h, mut inventories) = sampled();
    let mut asked = BTreeSet::new();
    let counts = Vec::from_iter((0..35).map(|_| {
        inventories.read_more(&h.ctx);
        for peer in tick(&mut h, &mut inventories, 1000) {
            inventories.on_page(peer, Some(1), Some(1), false);
            asked.insert(peer);
        }
        asked.len()
    }));
    assert!(counts[0] == counts[25] && counts[34] == 2 * counts[0], "{counts:?}");
}
