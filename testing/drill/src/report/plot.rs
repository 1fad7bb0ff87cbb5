//! The wait and the load over time, with faults and attacks marked, as SVG.

use crate::{audit::Evidence, record::Load};
use std::collections::BTreeSet;

const WIDTH: f64 = 960.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 16.0;
/// Rows above the panels, for the names of faults.
const LABEL_ROWS: usize = 3;
const LABEL_ROW: f64 = 13.0;
const TITLE: f64 = 30.0;
const BLUE: &str = "#1f6feb";
const RED: &str = "#cf222e";

type Measure = (&'static str, fn(&Load) -> f32);

const LOADS: [Measure; 3] = [
    ("Cores, all honest validators", |load| load.cores),
    ("Mbit/s out, all honest validators", |load| load.mbit_s_out),
    ("Memory in MB, each honest validator", |load| load.rss_mb / load.running.max(1) as f32),
];

struct Canvas {
    shapes: Vec<String>,
    duration_s: f64,
    /// Where the next panel begins.
    bottom: f64,
}

pub fn plot(evidence: &Evidence) -> String {
    let duration_s = evidence.plan.duration_ms as f64 / 1000.0;
    let top = LABEL_ROWS as f64 * LABEL_ROW + 4.0;
    let mut canvas = Canvas { shapes: Vec::new(), duration_s, bottom: top };
    canvas.waits(evidence);
    let load = total_load(evidence);
    for (title, measure) in LOADS {
        let values: Vec<f64> = load.iter().map(|sample| measure(sample).into()).collect();
        canvas.series(title, &values);
    }
    canvas.troubles(evidence);
    canvas.time_axis();
    let (height, shapes) = (canvas.bottom + 24.0, canvas.shapes.join("\n"));
    format!(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{WIDTH}\" height=\"{height}\" \
         viewBox=\"0 0 {WIDTH} {height}\" font-family=\"sans-serif\" font-size=\"11\">\n\
         <rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n{shapes}\n</svg>\n"
    )
}

fn total_load(evidence: &Evidence) -> Vec<Load> {
    let seconds = evidence.records.iter().map(|record| record.load.len()).min().unwrap_or(0);
    let mut total = vec![Load::default(); seconds];
    for record in evidence.records {
        for (sum, sample) in total.iter_mut().zip(&record.load) {
            sum.running += sample.running;
            sum.cores += sample.cores;
            sum.rss_mb += sample.rss_mb;
            sum.mbit_s_out += sample.mbit_s_out;
        }
    }
    total
}

/// A round step that cuts `span` into at most `parts`.
fn step(span: f64, parts: f64) -> f64 {
    let least = span.max(1e-3) / parts;
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0].map(|m| m * power).into_iter().find(|&s| s >= least).unwrap_or(10.0 * power)
}

impl Canvas {
    fn x(&self, seconds: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (seconds / self.duration_s).min(1.0)
    }

    fn text(&mut self, x: f64, y: f64, style: &str, text: &str) {
        self.shapes.push(format!("<text x=\"{x:.1}\" y=\"{y:.1}\" {style}>{text}</text>"));
    }

    fn rule(&mut self, y: f64, style: &str) {
        self.shapes.push(format!("<path d=\"M{LEFT} {y:.1}H{RIGHT}\" {style}/>"));
    }

    /// Draws an empty panel, and returns the way from a value to its height on the canvas.
    fn panel(&mut self, title: &str, height: f64, most: f64) -> impl Fn(f64) -> f64 + use<> {
        self.text(LEFT, self.bottom + TITLE - 9.0, "font-weight=\"bold\" font-size=\"12\"", title);
        self.bottom += TITLE + height;
        let (bottom, step) = (self.bottom, step(most, 4.0));
        let lines = (most / step).ceil().max(1.0);
        let y = move |value: f64| bottom - height * (value / (lines * step)).min(1.0);
        for line in 0..=lines as u32 {
            let value = (f64::from(line) * step * 1e4).round() / 1e4;
            self.rule(y(value), "stroke=\"#d8dee4\"");
            self.text(LEFT - 6.0, y(value) + 4.0, "text-anchor=\"end\"", &value.to_string());
        }
        y
    }

    fn waits(&mut self, evidence: &Evidence) {
        let (waits, limit) = (evidence.waits(), evidence.first().scenario.expect.p99_s);
        let finite = waits.iter().map(|wait| wait.seconds()).filter(|wait| wait.is_finite());
        let title = "Each block's wait in seconds, by when it was due (red: never final)";
        let y = self.panel(title, 220.0, finite.chain(limit).fold(0.0, f64::max));
        if let Some(limit) = limit {
            self.rule(y(limit), "stroke=\"#57606a\" stroke-dasharray=\"5 4\"");
            self.text(RIGHT, y(limit) + 12.0, "text-anchor=\"end\"", "the limit for p99");
        }
        for wait in waits {
            let (x, y) = (self.x(wait.due_ms as f64 / 1000.0), y(wait.seconds()));
            let fill = if wait.final_ms().is_some() { BLUE } else { RED };
            self.shapes.push(format!(
                "<circle cx=\"{x:.1}\" cy=\"{y:.1}\" r=\"2\" fill=\"{fill}\" opacity=\".55\"/>"
            ));
        }
    }

    fn series(&mut self, title: &str, values: &[f64]) {
        let y = self.panel(title, 90.0, values.iter().copied().fold(0.0, f64::max));
        let point = |(i, &value)| format!("{:.1},{:.1}", self.x(i as f64 + 0.5), y(value));
        let points = values.iter().enumerate().map(point).collect::<Vec<_>>().join(" ");
        self.shapes
            .push(format!("<polyline points=\"{points}\" fill=\"none\" stroke=\"{BLUE}\"/>"));
    }

    fn troubles(&mut self, evidence: &Evidence) {
        let plan = &evidence.plan;
        let mut marks: Vec<_> = (plan.strikes.iter())
            .map(|s| (s.during.clone(), format!("{:?} {}", s.action, s.victims.len())))
            .collect();
        for from_ms in plan.attackers.values().map(|a| a.from_ms).collect::<BTreeSet<_>>() {
            let count = plan.attackers.values().filter(|a| a.from_ms == from_ms).count();
            marks.push((from_ms..from_ms, format!("{count} attack")));
        }
        marks.sort_by_key(|mark| mark.0.start);
        for (nth, (during, label)) in marks.into_iter().enumerate() {
            let [x, end] = [during.start, during.end].map(|at| self.x(at as f64 / 1000.0));
            let (top, width) = ((nth % LABEL_ROWS) as f64 * LABEL_ROW + 2.0, end - x);
            let height = self.bottom - top;
            self.shapes.push(format!(
                "<rect x=\"{x:.1}\" y=\"{top}\" width=\"{width:.1}\" height=\"{height}\" \
                 fill=\"{RED}\" opacity=\".06\"/>\
                 <path d=\"M{x:.1} {top}v{height}\" stroke=\"{RED}\" opacity=\".6\"/>"
            ));
            self.text(x + 3.0, top + 10.0, &format!("fill=\"{RED}\""), &label.to_lowercase());
        }
    }

    fn time_axis(&mut self) {
        let step = step(self.duration_s, 14.0).max(1.0);
        for tick in 0..=(self.duration_s / step) as u32 {
            let at = f64::from(tick) * step;
            self.text(self.x(at), self.bottom + 16.0, "text-anchor=\"middle\"", &format!("{at} s"));
        }
    }
}
