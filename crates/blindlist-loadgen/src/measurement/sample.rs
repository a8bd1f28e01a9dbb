//! The sessions' counters at one time, and the figures between two such samples.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_client::SlotCounters;
use serde::{Deserialize, Serialize};

use super::statistics::{SlotSummary, combine_counters};
use crate::Milliseconds;

/// The state of one or more processes at one time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub offset: Duration,
    pub totals: Totals,
    pub sessions: SessionCounts,
    /// Since the previous sample.
    pub results: ResultCounts,
    /// The longest that a timer or a received datagram waited for a link thread since the previous sample.
    pub max_lateness: Duration,
}

/// Counters since the start of a process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub slots: SlotCounters,
    pub socket_drops: u64,
    pub send_errors: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub cpu_time: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SessionCounts {
    pub started_clients: u64,
    /// Those that get checks.
    pub active_clients: u64,
    pub connected_clients: u64,
    /// Those that answer from each version.
    pub clients_by_version: BTreeMap<u64, u64>,
    /// By serial, the tick of each link profile after the first that sessions use, and their number.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub link_profiles: BTreeMap<u32, ProfileUse>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProfileUse {
    pub tick_ms: u32,
    pub clients: u64,
}

impl SessionCounts {
    pub fn add_profile_use(&mut self, serial: u32, ProfileUse { tick_ms, clients }: ProfileUse) {
        self.link_profiles.entry(serial).or_insert(ProfileUse { tick_ms, clients: 0 }).clients += clients;
    }

    /// Returns the requests per second that the started sessions send if none skips a tick.
    pub fn compute_request_rate(&self, first_tick_ms: u32) -> f64 {
        let moved_count: u64 = self.link_profiles.values().map(|usage| usage.clients).sum();
        let first = ProfileUse { tick_ms: first_tick_ms, clients: self.started_clients.saturating_sub(moved_count) };
        let usages = self.link_profiles.values().chain([&first]);
        usages.map(|usage| 1000.0 * usage.clients as f64 / f64::from(usage.tick_ms)).sum()
    }

    /// Returns the serial and the tick of the link profile of all sessions, or `None` while they use several.
    pub fn find_common_profile(&self, first_tick_ms: u32) -> Option<(u32, u32)> {
        let Some((&serial, usage)) = self.link_profiles.first_key_value() else { return Some((0, first_tick_ms)) };
        (usage.clients == self.started_clients).then_some((serial, usage.tick_ms))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResultCounts {
    pub lookups: u64,
    pub refused: u64,
    pub harmless_refused: u64,
}

/// The figures between two samples, other than the results.
#[derive(Clone, Debug, Serialize)]
pub(super) struct IntervalSummary {
    pub slots: SlotSummary,
    /// From the end of the interval.
    #[serde(flatten)]
    pub sessions: SessionCounts,
    /// UDP payload of all sessions.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// If these three are high, the generator and not the service is the bottleneck.
    pub socket_drops: u64,
    pub send_errors: u64,
    pub max_link_lateness_ms: Milliseconds,
    generator_vcpus: f64,
}

/// One line of a series file.
#[derive(Serialize)]
pub(super) struct SeriesLine<Results> {
    time_ms: u64,
    #[serde(flatten)]
    pub results: Results,
    #[serde(flatten)]
    pub interval: IntervalSummary,
}

impl Sample {
    pub fn merge(&mut self, other: &Self) {
        let Self { offset, totals, sessions, results, max_lateness } = self;
        (*offset, *max_lateness) = (other.offset.max(*offset), other.max_lateness.max(*max_lateness));
        totals.slots = combine_counters(totals.slots, other.totals.slots, u64::saturating_add);
        totals.socket_drops += other.totals.socket_drops;
        totals.send_errors += other.totals.send_errors;
        totals.sent_bytes += other.totals.sent_bytes;
        totals.received_bytes += other.totals.received_bytes;
        totals.cpu_time += other.totals.cpu_time;
        sessions.started_clients += other.sessions.started_clients;
        sessions.active_clients += other.sessions.active_clients;
        sessions.connected_clients += other.sessions.connected_clients;
        for (&version, count) in &other.sessions.clients_by_version {
            *sessions.clients_by_version.entry(version).or_default() += count;
        }
        other.sessions.link_profiles.iter().for_each(|(&serial, &usage)| sessions.add_profile_use(serial, usage));
        results.lookups += other.results.lookups;
        results.refused += other.results.refused;
        results.harmless_refused += other.results.harmless_refused;
    }
}

pub(super) fn summarize_slots(start: &Sample, end: &Sample) -> SlotSummary {
    let counters = combine_counters(end.totals.slots, start.totals.slots, u64::saturating_sub);
    SlotSummary::new(counters, end.offset - start.offset)
}

/// Returns `amount` per second between two samples, with two decimal places.
pub(super) fn compute_rate(amount: f64, start: &Sample, end: &Sample) -> f64 {
    (100.0 * amount / (end.offset - start.offset).as_secs_f64().max(1e-3)).round() / 100.0
}

impl IntervalSummary {
    pub fn new(start: &Sample, end: &Sample, max_lateness: Duration) -> Self {
        Self {
            slots: summarize_slots(start, end),
            sessions: end.sessions.clone(),
            sent_bytes: end.totals.sent_bytes - start.totals.sent_bytes,
            received_bytes: end.totals.received_bytes - start.totals.received_bytes,
            socket_drops: end.totals.socket_drops - start.totals.socket_drops,
            send_errors: end.totals.send_errors - start.totals.send_errors,
            max_link_lateness_ms: Milliseconds(max_lateness),
            generator_vcpus: compute_rate((end.totals.cpu_time - start.totals.cpu_time).as_secs_f64(), start, end),
        }
    }
}

impl<Results> SeriesLine<Results> {
    /// Returns the line for the consecutive samples `start` and `end`.
    pub fn new(results: Results, start: &Sample, end: &Sample) -> Self {
        Self {
            time_ms: end.offset.as_millis() as u64,
            results,
            interval: IntervalSummary::new(start, end, end.max_lateness),
        }
    }
}
