//! The report as an SVG chart: bytes per tick over time, with one panel for each kind of link.

use std::collections::BTreeMap;

use crate::report::merge_intervals;
use crate::{Interval, LinkReport, Report, ViolationKind};

const WIDTH: f64 = 900.0;
const LEFT: f64 = 290.0;
const RIGHT: f64 = WIDTH - 20.0;
const HEADER_HEIGHT: f64 = 62.0;
const PANEL_HEIGHT: f64 = 46.0;
/// The height of a link's expected volume above its panel's baseline.
const VALUE_HEIGHT: f64 = 24.0;
const MAX_PANEL_COUNT: usize = 24;
const STYLE: &str = "text{font:12px sans-serif;fill:#222}.note{fill:#666}.axis{stroke:#ccc}\
    .ticks{stroke:#1f6fb2;stroke-width:2.5}.gap{stroke:#e69f00;stroke-width:4}.violation{fill:#d62728}\
    .load{stroke:#222;stroke-width:1.5;fill:none}";

struct Canvas {
    elements: Vec<String>,
    duration_seconds: f64,
    baseline: f64,
}

impl Canvas {
    fn to_x(&self, time: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (time / self.duration_seconds).clamp(0.0, 1.0)
    }

    fn add_text(&mut self, class: &str, x: f64, y: f64, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;");
        self.elements.push(format!(r#"<text class="{class}" x="{x:.1}" y="{y:.1}">{text}</text>"#));
    }

    fn add_segments(&mut self, class: &str, mut intervals: Vec<Interval>, y: f64) {
        merge_intervals(&mut intervals);
        let format_segment = |interval: &Interval| {
            let start = self.to_x(interval.start);
            format!("M{start:.1} {y:.1}H{:.1}", self.to_x(interval.end).max(start + 0.5))
        };
        let path: String = intervals.iter().map(format_segment).collect();
        self.elements.push(format!(r#"<path class="{class}" d="{path}"/>"#));
    }

    fn start_panel(&mut self, height: f64, title: &str, note: &str) {
        self.baseline += height;
        self.add_text("", 10.0, self.baseline - 18.0, title);
        self.add_text("note", 10.0, self.baseline - 3.0, note);
        self.add_segments("axis", vec![Interval { start: 0.0, end: self.duration_seconds }], self.baseline);
    }

    fn add_load_panel(&mut self, load: &[(f64, f64)]) {
        let peak = load.iter().map(|sample| sample.1).fold(1.0, f64::max);
        self.start_panel(2.0 * PANEL_HEIGHT, "Real load", &format!("lookups/s, 0 to {peak:.0}"));
        let format_point = |&(time, rate): &(f64, f64)| {
            format!("{:.1},{:.1} ", self.to_x(time), self.baseline - 1.7 * PANEL_HEIGHT * rate / peak)
        };
        let points: String = load.iter().map(format_point).collect();
        self.elements.push(format!(r#"<polyline class="load" points="{points}"/>"#));
    }

    fn add_link_panel(&mut self, title: &str, links: &[&LinkReport]) {
        let (volume, tick_ms) = (links[0].per_tick, links[0].tick_ms);
        let plural = if volume.datagram_count == 1 { "" } else { "s" };
        let note =
            format!("{} datagram{plural}, {} bytes per {tick_ms:.0} ms", volume.datagram_count, volume.byte_count);
        self.start_panel(PANEL_HEIGHT, &format!("{title} ({} links)", links.len()), &note);
        let runs = links.iter().flat_map(|link| link.runs.iter().copied());
        self.add_segments("ticks", runs.collect(), self.baseline - VALUE_HEIGHT);
        let pairs = links.iter().flat_map(|link| link.runs.windows(2));
        let gaps = pairs.map(|pair| Interval { start: pair[0].end, end: pair[1].start });
        self.add_segments("gap", gaps.collect(), self.baseline);
        for violation in links.iter().flat_map(|link| &link.violations) {
            let ratio = match violation.kind {
                ViolationKind::ChangedVolume(actual) => actual.byte_count as f64 / volume.byte_count.max(1) as f64,
                ViolationKind::SurplusTick | ViolationKind::UnsteadyRate | ViolationKind::ShiftedOffset => 2.0,
                ViolationKind::SilentWhileRunning { .. } | ViolationKind::MissingTicks => 0.0,
            };
            let (x, y) = (self.to_x(violation.time), self.baseline - VALUE_HEIGHT * ratio.min(1.75));
            self.elements.push(format!(r#"<circle class="violation" cx="{x:.1}" cy="{y:.1}" r="2.5"/>"#));
        }
    }

    fn add_time_axis(&mut self) {
        let magnitude = 10_f64.powf((self.duration_seconds / 4.0).log10().floor().max(0.0));
        let factor = [1.0, 2.0].into_iter().find(|factor| self.duration_seconds <= 10.0 * factor * magnitude);
        let step = factor.unwrap_or(5.0) * magnitude;
        for index in 0..=(self.duration_seconds / step) as u32 {
            let time = f64::from(index) * step;
            self.add_text("note", self.to_x(time) - 8.0, self.baseline + 18.0, &format!("{time:.0} s"));
        }
    }
}

/// Returns `worker` for `a-worker-3`, and `client` or `address` for an endpoint without a name.
fn get_role<'a>(name: &'a str, link: &LinkReport) -> &'a str {
    let is_peer_named = link.is_client_link && [&link.source, &link.destination].iter().any(|name| name.contains('-'));
    name.split('-').find(|part| part.len() > 1 && part.chars().all(char::is_alphabetic)).unwrap_or(if is_peer_named {
        "client"
    } else {
        "address"
    })
}

/// Returns an SVG chart of `report`. `load` holds (Unix seconds, lookups per second) for a panel above the links.
pub fn render_plot(report: &Report, load: &[(f64, f64)]) -> String {
    let mut groups = BTreeMap::<_, Vec<&LinkReport>>::new();
    for link in report.links.iter().filter(|link| link.tick_count + link.violation_count > 0) {
        let title = format!("{} → {}", get_role(&link.source, link), get_role(&link.destination, link));
        groups.entry((!link.is_client_link, title, link.per_tick)).or_default().push(link);
    }
    let mut groups: Vec<_> = groups.into_iter().collect();
    groups.sort_by_key(|(_, links)| links.iter().all(|link| link.violation_count == 0));

    let duration_seconds = report.duration_seconds.max(1e-3);
    let mut canvas = Canvas { elements: Vec::new(), duration_seconds, baseline: HEADER_HEIGHT - 14.0 };
    canvas.add_text("", 10.0, 20.0, &format!("Bytes per tick on {} links: {}", report.links.len(), report.verdict));
    let legend = "Blue: identical ticks. Orange: a link misses whole ticks (sender paused or dead). Red: violation.";
    canvas.add_text("note", 10.0, 38.0, legend);
    if !load.is_empty() {
        let load: Vec<_> = load.iter().map(|&(time, rate)| (time - report.start_unix_seconds, rate)).collect();
        canvas.add_load_panel(&load);
    }
    for ((_, title, _), links) in groups.iter().take(MAX_PANEL_COUNT) {
        canvas.add_link_panel(title, links);
    }
    canvas.add_time_axis();
    let height = canvas.baseline + 30.0;
    format!(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{WIDTH}\" height=\"{height}\" viewBox=\"0 0 {WIDTH} {height}\">\n\
         <style>{STYLE}</style>\n<rect width=\"100%\" height=\"100%\" fill=\"#fff\"/>\n{}\n</svg>\n",
        canvas.elements.join("\n")
    )
}
