//! The raw counts of a run, which add up over processes, and the figures that follow from them.

use std::time::Duration;

use blindlist_protocol::LinkProfile;
use serde::{Deserialize, Serialize};

use super::sample::{IntervalSummary, Sample, SeriesLine, compute_rate, summarize_slots};
use super::statistics::{ResultSummary, SlotSummary, Statistics, UnansweredChecks, count_ended_slots};
use crate::Verdict;

/// The least length of each element of [`Measurement::windows`] other than the last.
const WINDOW_DURATION: Duration = Duration::from_secs(30);
const ADOPTION_PERCENT: u64 = 99;
/// A session's slots are due from this long after the first sample in which it has started.
const JOIN_ALLOWANCE: Duration = Duration::from_secs(5);
/// A client skips a tick that is later than this.
const MAX_HARMLESS_LATENESS: Duration = Duration::from_millis(250);

/// Everything that was measured in a run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RunCounts {
    pub clients: usize,
    /// The end of the measured window.
    pub duration: Duration,
    pub sample_interval: Duration,
    /// See [`count_min_due_slots`](Self::count_min_due_slots).
    pub min_due_count: u64,
    /// See [`count_mean_due_slots`](Self::count_mean_due_slots).
    pub mean_due_count: u64,
    pub(super) statistics: Statistics,
    /// One at each multiple of `sample_interval` from time 0, and one at the end of the measured window.
    pub samples: Vec<Sample>,
}

/// The figures of a run. Results cover every check; slots and sockets cover the window from 0 to the duration.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    clients: usize,
    duration_ms: u64,
    #[serde(flatten)]
    unanswered: UnansweredChecks,
    #[serde(flatten)]
    results: ResultSummary,
    #[serde(flatten)]
    totals: IntervalSummary,
    /// A lower bound of the slots that were due and not on time. A session can skip one tick without raising it.
    missed_slots: u64,
    /// The sessions' time divided by their tick, whether or not they sent.
    due_slots: u64,
    /// The slots on time, as a share of `due_slots`. The sessions' phases can move it to either side in a short run.
    due_on_time_share: Option<f64>,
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

impl RunCounts {
    #[cfg(test)]
    pub fn record_outcome(&mut self, start: Duration, is_harmless: bool, outcome: &super::CheckOutcome) {
        self.statistics.record_outcome(start, is_harmless, outcome);
    }

    /// Adds the counts of another process with the same time 0 and sample interval.
    pub fn merge(&mut self, mut other: Self) {
        self.clients += other.clients;
        self.duration = self.duration.max(other.duration);
        self.min_due_count += other.min_due_count;
        self.mean_due_count += other.mean_due_count;
        self.statistics.merge(&other.statistics);
        let sample_count = self.samples.len().max(other.samples.len());
        for samples in [&mut self.samples, &mut other.samples] {
            // A process that has ended keeps its totals, and has no sessions.
            let Sample { offset, totals, .. } = samples.last().cloned().unwrap_or_default();
            samples.resize(sample_count, Sample { offset, totals, ..Sample::default() });
        }
        self.samples.iter_mut().zip(&other.samples).for_each(|(sample, other)| sample.merge(other));
    }

    /// Sets the due slots of one process from its samples. `link_profile` is the deployment's first.
    pub fn set_due_counts(&mut self, link_profile: &LinkProfile) {
        self.min_due_count = self.count_min_due_slots(link_profile);
        self.mean_due_count = self.count_mean_due_slots(link_profile);
    }

    /// Returns the slots that are due within the window if the sessions' phases are spread evenly.
    fn count_mean_due_slots(&self, link_profile: &LinkProfile) -> u64 {
        let count_requests = |pair: &[Sample]| {
            let rate = pair[0].sessions.compute_request_rate(link_profile.request_interval_ms);
            rate * pair[1].offset.saturating_sub(pair[0].offset).as_secs_f64()
        };
        let request_count: f64 = self.samples.windows(2).map(count_requests).sum();
        (request_count * f64::from(link_profile.slots_per_request)).round() as u64
    }

    /// Returns the slots that are both sent and due within the window, whatever its sessions' phases.
    ///
    /// It counts none while the sessions use several link profiles.
    fn count_min_due_slots(&self, link_profile: &LinkProfile) -> u64 {
        let find_profile = |sample: &Sample| sample.sessions.find_common_profile(link_profile.request_interval_ms);
        let periods = Vec::from_iter(self.samples.chunk_by(|left, right| find_profile(left) == find_profile(right)));
        let count_requests = |(index, samples): (usize, &&[Sample])| {
            let tick = Duration::from_millis(find_profile(&samples[0])?.1.into());
            let end = if index + 1 == periods.len() { self.duration } else { samples.last()?.offset };
            let ready = (index == 0).then_some((Duration::ZERO, samples[0].sessions.active_clients));
            let started =
                samples.iter().map(|sample| (sample.offset + JOIN_ALLOWANCE, sample.sessions.started_clients));
            let mut previous_count = 0;
            let count_added = |(start, session_count): (Duration, u64)| {
                let time = end.saturating_sub(start + link_profile.deadline());
                let added_count = session_count - std::mem::replace(&mut previous_count, session_count);
                added_count * time.div_duration_f64(tick) as u64
            };
            Some(ready.into_iter().chain(started).map(count_added).sum::<u64>())
        };
        periods.iter().enumerate().filter_map(count_requests).sum::<u64>() * u64::from(link_profile.slots_per_request)
    }

    /// Returns the offset of the first sample in which 99% of the sessions use `version` or a newer one.
    ///
    /// A session that has never been ready counts only if it has a version.
    pub fn find_adoption_offset(&self, version: u64) -> Option<Duration> {
        let has_adopted = |Sample { sessions, .. }: &&Sample| {
            let [count, total]: [u64; 2] =
                [version, 0].map(|first| sessions.clients_by_version.range(first..).map(|(_, count)| count).sum());
            count > 0 && 100 * count >= ADOPTION_PERCENT * sessions.active_clients.max(total)
        };
        self.samples.iter().find(has_adopted).map(|sample| sample.offset)
    }

    /// Returns the lines of a series without wait percentiles.
    pub fn iter_series_lines(&self) -> impl Iterator<Item = impl Serialize> {
        self.samples.windows(2).map(|pair| SeriesLine::new(pair[1].results, &pair[0], &pair[1]))
    }

    /// Returns `None` for a run without sessions.
    pub fn create_measurement(&self) -> Option<Measurement> {
        let (start, end) = self.samples.first().zip(self.samples.last()).filter(|_| self.clients > 0)?;
        let max_lateness = self.samples[1..].iter().map(|sample| sample.max_lateness).max();
        let totals = IntervalSummary::new(start, end, max_lateness.unwrap_or_default());
        let (slots, byte_count) = (totals.slots.counters, (totals.sent_bytes + totals.received_bytes) as f64);
        let (last_index, interval_ms) = (self.samples.len() - 1, self.sample_interval.as_millis().max(1));
        let step = WINDOW_DURATION.as_millis().div_ceil(interval_ms) as usize;
        let create_window = |index: usize| Window {
            start_ms: interval_ms as u64 * index as u64,
            slots: summarize_slots(&self.samples[index], &self.samples[last_index.min(index + step)]),
        };
        Some(Measurement {
            clients: self.clients,
            duration_ms: self.duration.as_millis() as u64,
            unanswered: self.statistics.unanswered,
            results: self.statistics.create_summary(),
            missed_slots: count_ended_slots(slots).max(self.min_due_count) - slots.on_time,
            due_slots: self.mean_due_count,
            due_on_time_share: (self.mean_due_count > 0).then(|| slots.on_time as f64 / self.mean_due_count as f64),
            bytes_per_client_per_second: compute_rate(byte_count / self.clients as f64, start, end),
            windows: (0..last_index).step_by(step).map(create_window).collect(),
            totals,
        })
    }
}

impl Measurement {
    pub(crate) fn check_slots(&self, max_missed_share: f64, verdict: &mut Verdict) {
        let IntervalSummary { ref slots, socket_drops, send_errors, max_link_lateness_ms, .. } = self.totals;
        let (due_count, failure_count) = (self.missed_slots + slots.counters.on_time, verdict.failures.len());
        verdict.require_share("--max-missed-slot-share", max_missed_share, self.missed_slots, due_count);
        if let Some(failure) = verdict.failures.get_mut(failure_count)
            && (socket_drops + send_errors > 0 || max_link_lateness_ms.0 > MAX_HARMLESS_LATENESS)
        {
            *failure += &format!(
                "; the generator may be the cause: max_link_lateness_ms is {}, socket_drops {socket_drops} and \
                 send_errors {send_errors}",
                max_link_lateness_ms.0.as_millis()
            );
        }
    }

    pub(crate) fn check_results(&self, max_refused_share: f64, verdict: &mut Verdict) {
        verdict.require_zero("missing_results", self.unanswered.missing_results);
        verdict.require_share("--max-refused-share", max_refused_share, self.results.refused, self.results.lookups);
        if self.results.lookups == 0 && self.unanswered.skipped_checks > 0 {
            verdict.failures.push("every check was skipped, because its client was not ready".into());
        }
    }
}
