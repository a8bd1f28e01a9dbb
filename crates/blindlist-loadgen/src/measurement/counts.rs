//! The raw counts of a run, which add up over processes, and the figures that follow from them.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_client::SlotCounters;
use blindlist_protocol::Generation;
use serde::{Deserialize, Serialize};

use super::statistics::{ResultSummary, SlotSummary, Statistics, combine_counters, count_ended_slots};
use crate::{Milliseconds, Verdict};

/// The samples, one per second, in each element of [`Measurement::windows`].
const WINDOW_SAMPLE_COUNT: usize = 30;
const ADOPTION_PERCENT: u64 = 99;

/// The sessions' cumulative counters and their state at one time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub offset: Duration,
    pub slots: SlotCounters,
    pub connected_count: usize,
    /// The sessions that answer from each version.
    pub clients_by_version: BTreeMap<u64, u64>,
    pub socket_drops: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// The figures between two samples.
#[derive(Clone, Debug, Serialize)]
pub(super) struct IntervalSummary {
    #[serde(flatten)]
    pub results: ResultSummary,
    pub slots: SlotSummary,
    /// These two are from the end of the interval.
    connected_clients: usize,
    clients_by_version: BTreeMap<u64, u64>,
    /// UDP payload of all sessions.
    sent_bytes: u64,
    received_bytes: u64,
    /// If these two are high, the generator and not the service is the bottleneck.
    socket_drops: u64,
    max_link_lateness_ms: Milliseconds,
}

/// Everything that was measured in a run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RunCounts {
    pub clients: usize,
    /// The checks for which a client never delivered a result.
    pub missing_results: u64,
    pub(super) statistics: Statistics,
    /// One at time 0, one per second, and one at the end of the measured window.
    pub samples: Vec<Sample>,
    pub max_lateness: Duration,
}

/// The figures of a run. Results cover every check; slots and sockets cover the window from 0 to the duration.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    clients: usize,
    duration_ms: u64,
    missing_results: u64,
    #[serde(flatten)]
    totals: IntervalSummary,
    /// The slots that were due and not on time, including those that clients without a version did not send.
    missed_slots: u64,
    /// UDP payload in both directions.
    bytes_per_client_per_second: f64,
    windows: Vec<Window>,
}

/// The slots that ended in 30 seconds of a run, or in the rest of it.
#[derive(Clone, Debug, Serialize)]
struct Window {
    start_ms: u64,
    #[serde(flatten)]
    slots: SlotSummary,
}

impl Sample {
    fn merge(&mut self, other: &Self) {
        self.offset = self.offset.max(other.offset);
        self.slots = combine_counters(self.slots, other.slots, u64::saturating_add);
        self.connected_count += other.connected_count;
        for (&version, count) in &other.clients_by_version {
            *self.clients_by_version.entry(version).or_default() += count;
        }
        self.socket_drops += other.socket_drops;
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
    }
}

fn summarize_slots(start: &Sample, end: &Sample) -> SlotSummary {
    SlotSummary::new(combine_counters(end.slots, start.slots, u64::saturating_sub), end.offset - start.offset)
}

impl IntervalSummary {
    pub fn new(statistics: &Statistics, start: &Sample, end: &Sample, lateness: Duration) -> Self {
        Self {
            results: statistics.create_summary(),
            slots: summarize_slots(start, end),
            connected_clients: end.connected_count,
            clients_by_version: end.clients_by_version.clone(),
            sent_bytes: end.sent_bytes - start.sent_bytes,
            received_bytes: end.received_bytes - start.received_bytes,
            socket_drops: end.socket_drops - start.socket_drops,
            max_link_lateness_ms: Milliseconds(lateness),
        }
    }
}

impl RunCounts {
    #[cfg(test)]
    pub fn record_outcome(&mut self, start: Duration, outcome: &super::Outcome) {
        self.statistics.record_outcome(start, outcome);
    }

    /// Adds the counts of another process with the same start and duration.
    pub fn merge(&mut self, other: &Self) {
        self.clients += other.clients;
        self.missing_results += other.missing_results;
        self.statistics.merge(&other.statistics);
        self.samples.resize_with(self.samples.len().max(other.samples.len()), Sample::default);
        self.samples.iter_mut().zip(&other.samples).for_each(|(sample, other)| sample.merge(other));
        self.max_lateness = self.max_lateness.max(other.max_lateness);
    }

    /// Returns the offset of the first sample in which 99% of the sessions use `version` or a newer one.
    pub fn find_adoption_offset(&self, version: u64) -> Option<Duration> {
        let has_adopted = |sample: &&Sample| {
            let count: u64 = sample.clients_by_version.range(version..).map(|(_, count)| count).sum();
            count > 0 && 100 * count >= ADOPTION_PERCENT * self.clients as u64
        };
        self.samples.iter().find(has_adopted).map(|sample| sample.offset)
    }

    /// Returns `None` for a run without sessions.
    pub fn create_measurement(&self, generation: &Generation, duration: Duration) -> Option<Measurement> {
        let (start, end) = self.samples.first().zip(self.samples.last()).filter(|_| self.clients > 0)?;
        let totals = IntervalSummary::new(&self.statistics, start, end, self.max_lateness);
        // Whatever its phase, each client has this many requests that are both sent and due within the window.
        let request_count =
            duration.saturating_sub(generation.deadline()).div_duration_f64(generation.request_interval());
        let min_due_count = request_count as u64 * self.clients as u64 * u64::from(generation.slots_per_request);
        let byte_count = (totals.sent_bytes + totals.received_bytes) as f64;
        let seconds = (end.offset - start.offset).as_secs_f64().max(1e-3);
        let last_index = self.samples.len() - 1;
        let create_window = |index: usize| Window {
            start_ms: 1000 * index as u64,
            slots: summarize_slots(&self.samples[index], &self.samples[last_index.min(index + WINDOW_SAMPLE_COUNT)]),
        };
        Some(Measurement {
            clients: self.clients,
            duration_ms: duration.as_millis() as u64,
            missing_results: self.missing_results,
            missed_slots: count_ended_slots(totals.slots.counters).max(min_due_count) - totals.slots.counters.on_time,
            bytes_per_client_per_second: (100.0 * byte_count / seconds / self.clients as f64).round() / 100.0,
            windows: (0..last_index).step_by(WINDOW_SAMPLE_COUNT).map(create_window).collect(),
            totals,
        })
    }
}

impl Measurement {
    pub(crate) fn check_slots(&self, max_missed_share: f64, verdict: &mut Verdict) {
        let due_count = self.missed_slots + self.totals.slots.counters.on_time;
        verdict.require_share("--max-missed-slot-share", max_missed_share, self.missed_slots, due_count);
    }

    pub(crate) fn check_results(&self, max_refused_share: f64, verdict: &mut Verdict) {
        let results = &self.totals.results;
        verdict.require_zero("missing_results", self.missing_results);
        verdict.require_share("--max-refused-share", max_refused_share, results.refused, results.lookups);
    }
}
