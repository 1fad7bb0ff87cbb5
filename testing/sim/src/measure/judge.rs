//! Holds a scripted run to the limits that a drill of the same scenario has.

use super::Figures;
use crate::{Journey, producer};
use lattice_scenario::{
    Scenario,
    plan::Plan,
    score::{Class, MAX_LAG_MS, Measured, quorate_ms},
};
use std::collections::BTreeMap;

impl Figures {
    /// What a drill would report as broken about the waits.
    pub fn misses(&self, scenario: &Scenario) -> Vec<String> {
        let plan = Plan::new(scenario);
        let mut misses = scenario.expect.misses(self.measured(scenario, &plan));
        misses.extend(self.classes(scenario).iter().filter_map(|(name, class)| class.miss(name)));
        let quorate = plan.quorate();
        let is_late = |one: &&Journey| {
            let accepted_ms = one.received_ms.map(|ms| self.on_clock(ms));
            let from_ms = scenario.lag_from_ms(self.on_clock(one.made_ms), accepted_ms);
            let until_ms = self.on_clock(self.proven_ms(one).unwrap_or(self.end_ms));
            from_ms.is_some_and(|from_ms| quorate_ms(&quorate, from_ms..until_ms) >= MAX_LAG_MS)
        };
        if let late @ 1.. = self.journeys.iter().filter(is_late).count() {
            misses.push(format!("{late} blocks waited 60 s or more with a quorum there"));
        }
        let service = self.service();
        if service.iter().any(|&served| scenario.is_starved(served, &service)) {
            misses.push(format!("a chain got under half the mean service: {service:?}"));
        }
        misses
    }

    /// The waits of each class of chains that the scenario names.
    pub fn classes(&self, scenario: &Scenario) -> BTreeMap<String, Class> {
        let plan = Plan::new(scenario);
        let places = (0..plan.chains.len()).map(|place| (producer::name(place).to_string(), place));
        let places = BTreeMap::from_iter(places);
        let wait = |one: &Journey| {
            let proven_ms = self.proven_ms(one).map(|ms| self.on_clock(ms));
            (places[&one.chain], self.on_clock(one.made_ms), proven_ms)
        };
        plan.classes(&Vec::from_iter(self.journeys.iter().map(wait)))
    }

    /// One line for each final block, with a line of titles. Times are in milliseconds.
    pub fn blocks_csv(&self) -> String {
        let line = |one: &Journey| {
            let (timeline, stages) = (one.timeline.as_ref()?, self.stages_ms(one)?);
            let (due, stages) =
                (self.on_clock(one.made_ms), stages.map(|ms| ms.to_string()).join(","));
            let disputed = u8::from(timeline.disputed_ms.is_some());
            Some(format!("{},{due},{stages},{},{disputed}\n", one.chain, timeline.level))
        };
        let lines = String::from_iter(self.journeys.iter().filter_map(line));
        format!("chain,due,saved,included,drawn,approved,proven,level,disputed\n{lines}")
    }

    fn measured(&self, scenario: &Scenario, plan: &Plan) -> Measured {
        let times = |one: &Journey| {
            (self.on_clock(one.made_ms), self.proven_ms(one).map(|ms| self.on_clock(ms)))
        };
        let waits: Vec<_> = self.journeys.iter().map(times).collect();
        let seconds = |&(due_ms, final_ms): &(u64, Option<u64>)| {
            final_ms.map_or(f64::INFINITY, |final_ms| (final_ms - due_ms) as f64 / 1000.0)
        };
        let scored = waits.iter().filter(|(due_ms, _)| *due_ms >= plan.first_trouble_ms());
        let mut scored: Vec<_> = scored.map(seconds).collect();
        scored.sort_by(f64::total_cmp);
        let p99 = (scored.len() * 99).div_ceil(100).checked_sub(1);
        let accepted_ms = self.accepted_ms().last().map_or(0, |ms| ms + self.one_way_ms);
        Measured {
            p99_s: p99.map_or(0.0, |index| scored[index]),
            max_lag_s: waits.iter().map(seconds).fold(0.0, f64::max),
            accepted_max_s: accepted_ms as f64 / 1000.0,
            recover_s: scenario.recovery_s(plan, &waits).unwrap_or(0.0),
        }
    }

    /// A time on the scenario's clock.
    fn on_clock(&self, true_ms: u64) -> u64 {
        true_ms.saturating_sub(self.began_ms)
    }
}
