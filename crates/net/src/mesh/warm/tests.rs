use super::*;

/// Plays an idle connection for 200 s. Gives the times of its writes in ms, and its padding's bytes.
fn idle(validators: usize, padding_bytes: usize, round_trip_ms: u64) -> (Vec<u64>, usize) {
    let start = Instant::now();
    let season = Season::new(validators, padding_bytes, start);
    let (mut warmth, mut sent_at) = (Warmth::new(padding_bytes, start), start);
    let (mut writes, mut padded, mut pong_ms) = (Vec::new(), 0, None);
    for ms in 0..200_000 {
        let (now, mut record) = (start + Duration::from_millis(ms), Vec::new());
        if pong_ms == Some(ms) {
            warmth.on_pong(now).unwrap();
        }
        warmth.signal(&season, &mut record, sent_at, now);
        warmth.pad(&mut record);
        match Frame::read(&mut &record[..]) {
            Ok(Frame::Ping) => pong_ms = Some(ms + round_trip_ms),
            Ok(Frame::Padding(bytes)) => padded += bytes.len(),
            _ => continue,
        }
        writes.push(ms);
        sent_at = now;
    }
    (writes, padded)
}

#[test]
fn a_distant_connection_is_padded_once_and_never_left_to_cool_until_the_season_ends() {
    let (writes, padded) = idle(64, 200_000, 100);
    assert!((200_000..220_000).contains(&padded));
    assert!(writes.windows(2).all(|pair| pair[1] - pair[0] < 300));
    assert!(writes.len() < 750 && (179_000..180_000).contains(writes.last().unwrap()));
}

#[test]
fn near_peers_small_bundles_and_large_networks_cost_at_most_one_ping() {
    assert_eq!(idle(64, 200_000, 19), (vec![0], 0));
    assert_eq!([idle(64, 0, 100), idle(600, 200_000, 100)], [(vec![], 0), (vec![], 0)]);
}

#[test]
fn only_a_large_message_begins_a_season() {
    let now = Instant::now();
    let season = Season::new(64, 0, now);
    let is_on = [FIRST_FLIGHT_BYTES, FIRST_FLIGHT_BYTES + 1].map(|bytes| {
        season.on_message(bytes, now);
        season.is_on(now)
    });
    assert_eq!(is_on, [false, true]);
}

#[test]
fn a_peer_cannot_flood_with_what_takes_no_credit() {
    let now = Instant::now();
    let mut warmth = Warmth::new(0, now);
    assert!(warmth.on_pong(now).is_err());
    assert!((0..100).any(|_| warmth.on_ping(now).is_err()));
    let taken = (0..).take_while(|_| warmth.on_padding().is_ok()).count();
    assert_eq!(taken, Warmth::new(usize::MAX, now).unsent);
}
