//! Which of its chain's reservations a block is above, in words for its team.

use lattice_protocol::{ChainInfo, Header};
use lattice_relay::weight_ms;

/// `None` if it takes no more of the rate than one interval.
pub(crate) fn shortage(chain: &ChainInfo, header: &Header) -> Option<String> {
    let (reserved, charge_ms) = (chain.reserved(), weight_ms(chain, header));
    (charge_ms > u64::from(chain.interval_ms)).then_some(())?;
    let without_time = weight_ms(chain, &Header { cpu_ms: Some(0), ..header.clone() });
    let (used, mean, cure) = if without_time < charge_ms {
        let time_ms = header.time_ms(chain.rules_of(header).cpu_ms);
        (format!("{time_ms} ms of CPU time"), reserved.mean_cpu_ms(), "--mean-cpu-ms")
    } else {
        let bytes = format!("{} bytes of the validators' disks and links", header.bundle_bytes);
        (bytes, reserved.mean_bundle_bytes(), "--mean-bundle-bytes")
    };
    Some(format!(
        "block {} takes {used}, and its chain has reserved a mean of {mean}, so it is charged \
         {charge_ms} ms of the rate: make lighter blocks, or ask the registrar for a higher {cure}",
        header.number
    ))
}
