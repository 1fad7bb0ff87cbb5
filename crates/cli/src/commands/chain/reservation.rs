use lattice_protocol::{Allowance, Limits, Reservation, ValidatorSet};

/// What a chain reserves of the validators: one mean block in each interval.
#[derive(clap::Args)]
pub struct ReservationArgs {
    /// The most time that one block may take, up to 4000 [default: it follows the fuel, from 800 at the default, and is less if the chain is fast; or as it is now. A cut of fuel leaves it]
    #[arg(long, value_name = "MS")]
    cpu_ms: Option<u32>,
    /// The time that its mean block declares [default: the most, or as it is now]
    #[arg(long, value_name = "MS")]
    mean_cpu_ms: Option<u32>,
    /// The bundle of its mean block [default: the largest, unless the chain is fast; or as it is now. A cut with a distant --from leaves it]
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

    /// For a cut of the bundles that begins far ahead. The mean changes at once, and each large block
    /// until then would count as many.
    pub fn keep_mean_bundle(&self, old: Allowance, new: &mut Allowance) {
        if self.mean_bundle_bytes.is_none()
            && new.limits.bundle_bytes < old.limits.bundle_bytes
            && new.mean_bundle_bytes() < old.mean_bundle_bytes()
        {
            new.reservation.mean_bundle_bytes = Some(old.mean_bundle_bytes());
        }
    }

    /// What the registrar grants with the rest of `new`. Whatever was at its default under the `old`
    /// allowance follows the new limits and interval.
    ///
    /// But the time changes at once, and queued blocks keep their fuel. So it does not fall with the
    /// fuel, and with the interval only where it is also the mean, which each interval reserves.
    pub fn granted(
        &self,
        set: &ValidatorSet,
        old: Option<Allowance>,
        new: Allowance,
    ) -> Reservation {
        let usual =
            |it| lattice_relay::usual_reservation(set.thresholds(), set.params().machines, it);
        let Some(old) = old else { return self.or(usual(new)) };
        let (now, was, follows) = (old.reservation, usual(old), usual(new));
        fn follow<T: PartialEq>(now: T, was: T, follows: T) -> T {
            if now == was { follows } else { now }
        }
        let limits = Limits { fuel: new.limits.fuel.max(old.limits.fuel), ..new.limits };
        let least_ms = self.or(now).mean_cpu_ms.map_or(0, |_| now.cpu_ms);
        let cpu_ms = usual(Allowance { limits, ..new }).cpu_ms.max(least_ms);
        // A mean above the largest bundle was only kept for a cut, and must not hold back a raise.
        let outgrown = old.limits.bundle_bytes + 1..new.limits.bundle_bytes;
        let is_outgrown = now.mean_bundle_bytes.is_some_and(|it| outgrown.contains(&it));
        self.or(Reservation {
            cpu_ms: follow(now.cpu_ms, was.cpu_ms, cpu_ms),
            mean_bundle_bytes: follow(
                if is_outgrown { was.mean_bundle_bytes } else { now.mean_bundle_bytes },
                was.mean_bundle_bytes,
                follows.mean_bundle_bytes,
            ),
            ..now
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stated mean after the bundles are raised from `cut`.
    fn raised(mean: u32, cut: u32, raise: u32) -> Option<u32> {
        let net = lattice_relay::testing::Net::new(4, 1);
        let mut old = net.state.chains().next().unwrap().allowance();
        old.limits.bundle_bytes = cut;
        old.interval_ms = 6000;
        old.reservation.mean_bundle_bytes = Some(mean);
        let mut new = old;
        new.limits.bundle_bytes = raise;
        let unsaid = ReservationArgs { cpu_ms: None, mean_cpu_ms: None, mean_bundle_bytes: None };
        unsaid.granted(&net.validator_set, Some(old), new).mean_bundle_bytes
    }

    /// Bugs 2091 and 2092.
    #[test]
    fn a_raise_past_a_kept_mean_ends_it_and_one_up_to_a_chosen_mean_does_not() {
        assert_eq!(raised(20_000, 10_000, 400_000), None);
        assert_eq!(raised(400_000, 200_000, 400_000), Some(400_000));
    }

    #[test]
    #[should_panic(expected = "the kept mean stays")] // Open bug 2000.
    fn a_distant_cut_that_is_called_off_holds_back_no_raise() {
        let mean = raised(20_000, 10_000, 20_000).and_then(|it| raised(it, 20_000, 400_000));
        assert_eq!(mean, None, "the kept mean stays");
    }

    #[test]
    #[should_panic(expected = "the chosen mean is gone")] // Open bug 2001.
    fn a_chosen_mean_outlasts_a_cut_below_it() {
        assert_eq!(raised(100_000, 50_000, 400_000), Some(100_000), "the chosen mean is gone");
    }
}
