use lattice_protocol::{Allowance, Reservation, ValidatorSet};

/// What a chain reserves of the validators: one mean block in each interval.
#[derive(clap::Args)]
pub struct ReservationArgs {
    /// The most time that one block may take [default: 800 for the default fuel, or as it is now]
    #[arg(long, value_name = "MS")]
    cpu_ms: Option<u32>,
    /// The time of its mean block [default: the most, unless the chain is fast; or as it is now]
    #[arg(long, value_name = "MS")]
    mean_cpu_ms: Option<u32>,
    /// The bundle of its mean block [default: the largest, unless the chain is fast; or as it is now]
    #[arg(long, value_name = "BYTES")]
    mean_bundle_bytes: Option<u32>,
}

impl ReservationArgs {
    pub fn or(&self, usual: Reservation) -> Reservation {
        Reservation {
            cpu_ms: self.cpu_ms.unwrap_or(usual.cpu_ms),
            mean_cpu_ms: self.mean_cpu_ms.or(usual.mean_cpu_ms),
            mean_bundle_bytes: self.mean_bundle_bytes.or(usual.mean_bundle_bytes),
        }
    }

    /// What the registrar grants with the rest of `new`. Whatever was at its default under the `old`
    /// allowance follows the new limits and interval.
    pub fn granted(
        &self,
        set: &ValidatorSet,
        old: Option<Allowance>,
        new: Allowance,
    ) -> Reservation {
        let usual =
            |it| lattice_relay::usual_reservation(set.thresholds(), set.params().machines, it);
        let usual_ms = |it: &Allowance| Reservation::usual(it.limits).cpu_ms;
        let chosen = old.filter(|old| old.reservation.cpu_ms != usual_ms(old));
        let kept_ms = chosen.map_or(usual_ms(&new), |old| old.reservation.cpu_ms);
        let cpu_ms = self.cpu_ms.unwrap_or(kept_ms);
        self.or(match old.filter(|old| old.reservation != usual(*old)) {
            Some(old) => Reservation { cpu_ms, ..old.reservation },
            None => usual(Allowance { reservation: Reservation::full(cpu_ms), ..new }),
        })
    }
}
