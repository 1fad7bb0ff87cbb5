//! Exactly a third is fenced, as 200 of 600 would be, so the others are one short of a quorum.

use crate::net::{Net, run, share_signature_work};
use lattice_consensus::{
    Mode,
    wire::{EngineMessage, Shown},
};
use lattice_net::Lane;

fn wipe(net: &mut Net, validators: std::ops::Range<u16>) {
    validators.clone().for_each(|validator| net.crash(validator));
    validators.clone().for_each(|validator| net.disks[usize::from(validator)].wipe());
    validators.for_each(|validator| net.start(validator));
}

/// At any stage of a view. The witness sees that no forgotten vote is contradicted.
#[test]
fn the_relay_chain_goes_on_after_exactly_a_third_has_lost_its_disks() {
    share_signature_work();
    for size in [6, 15] {
        run(size, 401, async |net| {
            for cut_ms in [0, 9, 16, 23, 30, 37, 44] {
                net.advance(2, 20_000).await;
                net.sleep(150).await;
                net.consensus(0).submit(net.nonce(0, cut_ms).1);
                net.sleep(cut_ms).await;
                wipe(net, 1..1 + size / 3);
            }
            net.advance(2, 20_000).await;
        });
    }
}

#[test]
fn it_also_goes_on_if_all_the_others_restart() {
    run(6, 402, async |net| {
        net.advance(2, 5000).await;
        (2..6).for_each(|validator| net.crash(validator));
        wipe(net, 0..2);
        net.sleep(3000).await;
        (2..6).for_each(|validator| net.start(validator));
        net.advance(2, 40_000).await;
    });
}

/// Only validator 5 can tell them of the last blocks, since 2 and 3 lie and 4 was cut off.
#[test]
fn they_sign_nothing_until_every_one_of_the_others_has_answered() {
    run(6, 403, async |net| {
        net.advance(2, 5000).await;
        net.world().frozen.insert(4);
        net.advance(5, 20_000).await;
        net.meddle(|from, _, lane, message| match EngineMessage::decode(&message) {
            Some(EngineMessage::Shown(_)) if lane == Lane::Engine && (2..4).contains(&from) => {
                Some(EngineMessage::Shown(Shown { skipped: u64::MAX, ..Shown::default() }).encode())
            }
            // Validator 4 hears nothing more, so it can skip no later view by itself.
            Some(EngineMessage::Shown(shown)) if lane == Lane::Engine && from == 4 => {
                Some(EngineMessage::Shown(Shown { skipped: u64::MAX, ..shown }).encode())
            }
            Some(EngineMessage::Hello | EngineMessage::Shown(_)) if lane == Lane::Engine => {
                Some(message)
            }
            _ => None,
        });
        net.sleep(100).await;
        net.world().frozen = [5].into();
        wipe(net, 0..2);
        let signed = |net: &Net| net.world().signed.keys().filter(|key| key.0 < 2).count();
        let before = signed(net);
        net.sleep(60_000).await;
        assert_eq!((signed(net), net.mode(0), net.mode(1)), (before, Mode::Fenced, Mode::Fenced));
        net.world().frozen.clear();
        net.sleep(25_000).await;
        assert!(signed(net) > before);
        net.world().meddler = None;
        net.advance(2, 30_000).await;
    });
}

/// R5. The wiped may have sent intents for the next view. If one of the others still could, liars might
/// hold both a sum that settles its block and the votes that skip it.
#[test]
fn they_skip_no_view_whose_intents_could_still_add_up() {
    run(6, 404, async |net| {
        net.advance(2, 5000).await;
        net.meddle(|from, _, lane, message| match EngineMessage::decode(&message) {
            Some(EngineMessage::Shown(shown)) if lane == Lane::Engine && from == 5 => {
                Some(EngineMessage::Shown(Shown { skipped: 0, ..shown }).encode())
            }
            _ => Some(message),
        });
        wipe(net, 0..2);
        net.sleep(100).await;
        let before = [0, 1].map(|wiped| net.last_signed(wiped));
        net.sleep(60_000).await;
        assert_eq!([0, 1].map(|wiped| net.last_signed(wiped)), before);
        net.world().meddler = None;
        net.advance(2, 20_000).await;
    });
}

/// Together they are a third. The liar claims to know nothing, or to be fenced too, and casts no vote.
#[test]
fn a_wiped_validator_recovers_although_a_liar_gives_the_worst_answers() {
    for fenced in [false, true] {
        run(7, 405, async |net| {
            net.advance(2, 5000).await;
            net.meddle(move |from, _, lane, message| match EngineMessage::decode(&message) {
                _ if from != 6 || lane != Lane::Engine => Some(message),
                Some(EngineMessage::Shown(_)) => {
                    Some(EngineMessage::Shown(Shown { fenced, ..Shown::default() }).encode())
                }
                _ => None,
            });
            let before = net.last_signed(0);
            wipe(net, 0..1);
            net.sleep(25_000).await;
            assert!(net.mode(0) == Mode::Voting && net.last_signed(0) > before);
        });
    }
}
