//! The kernel's TCP settings, and what each costs a block on links of 100 ms and 500 Mbit/s.

use super::{Finding, Grade};

const ROUND_TRIP_MS: u64 = 100;

pub fn examine() -> Vec<Finding> {
    judge(|name| std::fs::read_to_string(format!("/proc/sys/net/ipv4/{name}")).ok())
}

/// A setting that cannot be read, as on another system, is left out.
fn judge(read: impl Fn(&str) -> Option<String>) -> Vec<Finding> {
    let most = |name| read(name)?.split_whitespace().last()?.parse().ok();
    let idle = read("tcp_congestion_control").zip(read("tcp_slow_start_after_idle"));
    let idle = idle.map(|(control, restarts)| slow_start(control.trim(), restarts.trim() != "0"));
    let buffers = most("tcp_wmem").zip(most("tcp_rmem"));
    idle.into_iter().chain(buffers.map(|(send, receive)| self::buffers(send, receive))).collect()
}

/// BBR keeps its own estimate of the link, and ignores the setting.
fn slow_start(control: &str, restarts: bool) -> Finding {
    let is_slow = restarts && !control.starts_with("bbr");
    let found = if is_slow {
        format!(
            "{control} starts slowly again after an idle 0.3 s, so a message of over 14 kB \
             costs one more round trip each time that its size doubles"
        )
    } else {
        format!("{control} keeps its window while a connection is idle")
    };
    let advice = "set net.ipv4.tcp_slow_start_after_idle=0, or net.ipv4.tcp_congestion_control=bbr";
    Finding::new("tcp", Grade::of(is_slow, false), found, advice)
}

/// A connection carries at most one buffer in each round trip. Linux's defaults pass.
fn buffers(send: u64, receive: u64) -> Finding {
    let least = send.min(receive).max(1);
    let round_trips = u64::from(lattice_protocol::USUAL_BUNDLE_BYTES).div_ceil(least);
    let found = format!(
        "a connection may buffer {} KiB to send and {} KiB to receive, so 5 MiB take at least {} ms \
         over a round trip of {ROUND_TRIP_MS} ms",
        send >> 10,
        receive >> 10,
        round_trips * ROUND_TRIP_MS
    );
    let advice = "raise the last number of net.ipv4.tcp_wmem and of net.ipv4.tcp_rmem to 16777216";
    Finding::new("buffers", Grade::of(round_trips > 2, false), found, advice)
}

#[cfg(test)]
#[test]
fn a_window_that_closes_or_a_small_buffer_is_a_warning() {
    let grades = |control: &str, restarts: &str, send: u32| {
        let findings = judge(|name| match name {
            "tcp_congestion_control" => Some(format!("{control}\n")),
            "tcp_slow_start_after_idle" => Some(format!("{restarts}\n")),
            "tcp_wmem" => Some(format!("4096\t16384\t{send}\n")),
            _ => Some("4096\t131072\t6291456\n".into()),
        });
        findings.iter().map(|finding| finding.grade).collect::<Vec<_>>()
    };
    assert_eq!(grades("cubic", "1", 4 << 20), [Grade::Warn, Grade::Ok]);
    assert_eq!(grades("cubic", "0", 1 << 20), [Grade::Ok, Grade::Warn]);
    assert_eq!(grades("bbr", "1", 4 << 20), [Grade::Ok, Grade::Ok]);
    assert!(judge(|_| None).is_empty());
}
