use super::*;

const MB: usize = 1_000_000;

/// Sends (from, to, lane, bytes) at once on links of 1 MB/s and 100 ms, and gives the
/// millisecond at which each arrives.
fn arrivals(messages: &[(u16, u16, Lane, usize)]) -> Vec<Option<u128>> {
    arrivals_on(Hardware::REFERENCE, messages)
}

fn arrivals_on(hardware: Hardware, messages: &[(u16, u16, Lane, usize)]) -> Vec<Option<u128>> {
    let mut links = Links::new(Hardware { mbit_s: 8, ..hardware }, 4);
    for (id, &(from, to, lane, bytes)) in messages.iter().enumerate() {
        links.send(Duration::ZERO, Route { from, to, lane }, bytes, id);
    }
    let mut times = vec![None; messages.len()];
    while let Some(due) = links.due() {
        links.advance(due).into_iter().for_each(|id| times[id] = Some(due.as_millis()));
    }
    times
}

fn are_about(times: &[Option<u128>], expected: &[u128]) -> bool {
    let near = |(time, &ms): (&Option<u128>, &u128)| time.unwrap().abs_diff(ms) <= 40;
    times.iter().zip(expected).all(near)
}

#[test]
fn each_direction_of_each_link_is_shared() {
    let bulk = |from, to| (from, to, Lane::Bulk, MB);
    assert!(are_about(&arrivals(&[bulk(0, 1), bulk(1, 0), bulk(2, 3)]), &[1050; 3]));
    assert!(are_about(&arrivals(&[bulk(0, 1), bulk(0, 2)]), &[2050; 2]));
    assert!(are_about(&arrivals(&[bulk(1, 0), bulk(2, 0)]), &[2050; 2]));
    assert!(are_about(&arrivals(&[bulk(0, 1), bulk(0, 1)]), &[1050, 2050]));
}

#[test]
fn a_vote_overtakes_a_bundle_and_a_full_queue_drops() {
    let (bundle, vote) = ((0, 1, Lane::Bulk, 5 * MB), (0, 1, Lane::Engine, 100));
    let times = arrivals(&[bundle, bundle, bundle, vote]);
    assert!(times[1].is_some() && times[2].is_none(), "{times:?}");
    assert!(are_about(&times[3..], &[70]), "{times:?}");
}

#[test]
fn in_one_queue_a_vote_waits_for_a_bundle_and_packets_can_have_a_price() {
    let (bundle, vote) = ((0, 1, Lane::Bulk, MB), (0, 2, Lane::Engine, 100));
    let fifo = Hardware { sharing: Sharing::Fifo, ..Hardware::REFERENCE };
    assert!(are_about(&arrivals_on(fifo, &[bundle, vote]), &[1050, 1050]));
    let dear = Hardware { packet_us: 10_000, ..Hardware::REFERENCE };
    assert!(are_about(&arrivals_on(dear, &[vote; 100])[99..], &[1060]));
}

/// Sends (millisecond, bytes) over one connection with slow start, at 100 ms and 500 Mbit/s, and
/// gives the milliseconds that the last message took.
fn last_takes(messages: &[(u64, usize)]) -> u64 {
    last_takes_on(Hardware::REFERENCE, messages)
}

fn last_takes_on(hardware: Hardware, messages: &[(u64, usize)]) -> u64 {
    let mut links = Links::new(Hardware { slow_start: true, ..hardware }, 2);
    for &(at_ms, bytes) in messages {
        let route = Route { from: 0, to: 1, lane: Lane::Bulk };
        links.send(Duration::from_millis(at_ms), route, bytes, at_ms);
    }
    let mut took_ms = 0;
    while let Some(due) = links.due() {
        for sent_ms in links.advance(due) {
            took_ms = due.as_millis() as u64 - sent_ms;
        }
    }
    took_ms
}

/// The figures are Linux's with CUBIC: see `journal/decisions/testing/gate.md`.
#[test]
fn a_cold_connection_is_as_slow_as_real_tcp() {
    for (bytes, real_ms) in [(13_700, 52), (16_700, 154), (90_000, 258), (5 << 20, 895)] {
        let took_ms = last_takes(&[(0, bytes)]);
        assert!(took_ms.abs_diff(real_ms) * 20 <= real_ms, "{bytes} bytes took {took_ms} ms");
    }
}

#[test]
fn a_connection_cools_when_idle_unless_a_few_bytes_keep_it_warm() {
    let after_a_trickle = |every_ms| {
        let trickle = (1000..6000).step_by(every_ms).map(|at_ms| (at_ms, 6));
        let bundles = [(0, 5 << 20), (6000, 5 << 20)];
        last_takes(&trickle.chain(bundles).collect::<Vec<_>>())
    };
    assert!(after_a_trickle(200) < 250);
    assert!(after_a_trickle(5000) > 850);
}

#[test]
fn a_connection_that_stays_warm_is_slow_only_the_first_time() {
    let hardware = Hardware { stays_warm: true, ..Hardware::REFERENCE };
    assert!(last_takes_on(hardware, &[(0, 5 << 20)]) > 850);
    assert!(last_takes_on(hardware, &[(0, 5 << 20), (6000, 5 << 20)]) < 250);
}
