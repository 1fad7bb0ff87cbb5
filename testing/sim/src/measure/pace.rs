//! Whether the event loops and the relay chain kept up while the load lasted.

use crate::World;
use lattice_scenario::score::percentiles;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pace {
    /// How much of the time the event loop was at work, in percent, for each honest validator that
    /// was up at the end.
    pub busy_percents: Vec<f64>,
    /// The time from each relay block to the next.
    pub gaps_ms: Vec<f64>,
}

impl Pace {
    pub(super) async fn during(world: &mut World, load: impl AsyncFnOnce(&mut World)) -> Self {
        let (began_ms, height) = (world.now_ms(), world.checker().height());
        world.machines.iter().for_each(|machine| _ = machine.take_worked());
        load(world).await;
        let took_s = (world.now_ms() - began_ms).max(1) as f64 / 1000.0;
        let honest = world.checker().honest().iter();
        let worked = honest.filter_map(|&one| world.machines[usize::from(one)].take_worked());
        let times_ms = world.checker().relay_times_ms(height);
        Self {
            busy_percents: worked.map(|time| 100.0 * time.as_secs_f64() / took_s).collect(),
            gaps_ms: times_ms.windows(2).map(|two| (two[1] - two[0]) as f64).collect(),
        }
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:32}{:>8}{:>8}{:>8}", "while the load lasted", "p50", "p99", "max")?;
        let rows = [
            ("event loop busy, %", &self.busy_percents),
            ("between relay blocks, ms", &self.gaps_ms),
        ];
        for (name, values) in rows {
            let [p50, p99, max] = percentiles(&mut values.clone(), [50, 99, 100]);
            writeln!(f, "  {name:30}{p50:8.1}{p99:8.1}{max:8.1}")?;
        }
        writeln!(f)
    }
}
