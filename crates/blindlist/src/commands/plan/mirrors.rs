//! The load on the mirrors of the static prefilter files. `journal/prefilter-downloads.md` has the measurements.

use anyhow::{Result, ensure};
use blindlist_protocol::{Generation, MAX_DELTA_SPAN, MERGED_DELTA_SPANS, SlotKind};
use serde::Serialize;

const SECONDS_PER_DAY: f64 = 86_400.0;
/// The certified manifest at the start of a delta file.
const DELTA_HEADER_BYTES: f64 = 1500.0;
/// With two weeks of five-minute versions.
const POINTER_BYTES: f64 = 1700.0;
/// For each version in the range of an index.
const INDEX_BYTES_PER_VERSION: f64 = 50.0;
/// The records that an addition to a nearly full table moves to the other sub-table.
const MOVES_PER_ADDITION: f64 = 1.3;

#[derive(clap::Args)]
pub struct MirrorArguments {
    /// The records that a version adds
    #[arg(long, value_name = "N", default_value_t = 300)]
    changes_per_version: u32,
    /// How long each device sleeps, once a day
    #[arg(long, value_name = "HOURS", default_value_t = 12.0)]
    sleep_hours: f64,
    /// The share of the devices that need a snapshot on one day: new ones, and those that were away for two weeks
    #[arg(long, value_name = "SHARE", default_value_t = 0.01)]
    snapshot_share: f64,
}

/// Of all mirrors together, without HTTP and TLS overhead.
#[derive(Serialize)]
pub struct MirrorLoad {
    device_count: f64,
    requests_per_wake: f64,
    bytes_per_wake: f64,
    snapshot_bytes: f64,
    requests_per_second: f64,
    /// If all devices wake within one hour.
    peak_requests_per_second: f64,
    bytes_per_day: f64,
}

impl MirrorArguments {
    /// Returns the load of `client_count` online clients, or `None` if `generation` has no prefilter.
    pub fn estimate_load(&self, generation: &Generation, client_count: u32) -> Result<Option<MirrorLoad>> {
        let &Self { sleep_hours, snapshot_share, .. } = self;
        ensure!((0.0..24.0).contains(&sleep_hours), "--sleep-hours is {sleep_hours}; expected at least 0 and below 24");
        ensure!((0.0..=1.0).contains(&snapshot_share), "--snapshot-share is {snapshot_share}; expected 0 to 1");
        if generation.prefilter_bits.is_none() {
            return Ok(None);
        }
        let (record_count, versions_per_second) =
            (generation.max_records as f64, 1e3 / f64::from(generation.publish_interval_ms));
        let [requests_per_wake, bytes_per_wake] = self.estimate_wake(generation);
        let delta_bytes = self.estimate_delta_bytes(generation, 1);
        let is_in_lane = delta_bytes <= generation.create_link_profile().get_max_lane_delta_size() as f64;
        let updates_per_second = if is_in_lane { 0.0 } else { f64::from(client_count) * versions_per_second };
        let update_bytes = POINTER_BYTES + DELTA_HEADER_BYTES + delta_bytes;
        let device_count = f64::from(client_count) * 24.0 / (24.0 - sleep_hours);
        // An Elias-Fano code takes half a bit more than a Rice code.
        let snapshot_bytes = estimate_set_bytes(record_count, get_member_range(generation)) + record_count / 16.0;
        let get_request_rate =
            |wake_seconds: f64| device_count * requests_per_wake / wake_seconds + 2.0 * updates_per_second;
        Ok(Some(MirrorLoad {
            device_count,
            requests_per_wake,
            bytes_per_wake,
            snapshot_bytes,
            requests_per_second: get_request_rate(SECONDS_PER_DAY),
            peak_requests_per_second: get_request_rate(3600.0),
            bytes_per_day: device_count * (bytes_per_wake + snapshot_share * snapshot_bytes)
                + updates_per_second * update_bytes * SECONDS_PER_DAY,
        }))
    }

    /// Returns the mean requests and bytes. A device falls asleep at any offset within the aligned ranges.
    fn estimate_wake(&self, generation: &Generation) -> [f64; 2] {
        let missed_count = (self.sleep_hours * 3.6e6 / f64::from(generation.publish_interval_ms)).round() as u64;
        let list_sizes =
            |start| list_file_sizes(start, start + missed_count, |span| self.estimate_delta_bytes(generation, span));
        let sizes = Vec::from_iter((0..MAX_DELTA_SPAN).flat_map(list_sizes));
        [sizes.len() as f64, sizes.iter().sum()].map(|sum| sum / MAX_DELTA_SPAN as f64)
    }

    fn estimate_delta_bytes(&self, generation: &Generation, version_count: u64) -> f64 {
        let record_count = generation.max_records as f64;
        let added_count = (version_count as f64 * f64::from(self.changes_per_version)).min(record_count);
        let moved_count =
            if generation.get_slot_kind() == SlotKind::Located { MOVES_PER_ADDITION * added_count } else { 0.0 };
        estimate_set_bytes(added_count, get_member_range(generation))
            + estimate_set_bytes(moved_count.min(record_count / 2.0), record_count)
    }
}

impl MirrorLoad {
    pub fn describe_load(&self) -> [(&'static str, String); 3] {
        let Self { device_count, requests_per_wake, requests_per_second, peak_requests_per_second: peak, .. } = self;
        let (wake_kilobytes, snapshot_megabytes) = (self.bytes_per_wake / 1e3, self.snapshot_bytes / 1e6);
        [
            (
                "one wake",
                format!(
                    "{requests_per_wake:.1} requests, {wake_kilobytes:.0} kB; a snapshot has {snapshot_megabytes:.1} MB"
                ),
            ),
            (
                "mirror requests",
                format!("{requests_per_second:.0}/s; {peak:.0}/s if all {device_count:.0} devices wake within an hour"),
            ),
            ("mirror traffic", format!("{:.1} GB per day", self.bytes_per_day / 1e9)),
        ]
    }
}

/// Returns the number of possible members of the prefilter.
fn get_member_range(generation: &Generation) -> f64 {
    generation.create_link_profile().get_prefilter_format().map_or(1.0, |format| f64::from(format.member_bits()).exp2())
}

/// Returns the size of a Rice code of `count` random values below `range`.
fn estimate_set_bytes(count: f64, range: f64) -> f64 {
    count * ((range / count.max(1.0)).log2() + 1.5) / 8.0
}

/// Returns the sizes of the files that a client fetches between the versions `start` and `end`.
fn list_file_sizes(mut start: u64, end: u64, estimate_delta_bytes: impl Fn(u64) -> f64) -> Vec<f64> {
    let index_span = MERGED_DELTA_SPANS
        .into_iter()
        .rfind(|&span| !start.is_multiple_of(span) && start.next_multiple_of(span) <= end);
    let mut sizes = Vec::from_iter((start < end).then_some(POINTER_BYTES));
    sizes.extend(index_span.map(|span| span as f64 * INDEX_BYTES_PER_VERSION));
    while start < end {
        let span = MERGED_DELTA_SPANS
            .into_iter()
            .rfind(|&span| start.is_multiple_of(span) && start + span <= end)
            .unwrap_or(1);
        sizes.push(DELTA_HEADER_BYTES + estimate_delta_bytes(span));
        start += span;
    }
    sizes
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::{DeploymentSpec, Profile};

    use super::*;

    #[test]
    fn model_is_within_a_tenth_of_measured_catch_ups() {
        let mut generation = DeploymentSpec::with_load(Profile::Fleet, 16_000_000, 30_000, 1, 1).unwrap().generation;
        // The members of the measured prefilter had 46 bits.
        generation.prefilter_bits = Some(43);
        assert_eq!(get_member_range(&generation), 46f64.exp2());
        for (changes_per_version, sleep_hours, measured_bytes) in
            [(300, 12.0, 0.30e6), (10_000, 12.0, 6.34e6), (300, 168.0, 3.15e6)]
        {
            let arguments = MirrorArguments { changes_per_version, sleep_hours, snapshot_share: 0.0 };
            let [_, bytes] = arguments.estimate_wake(&generation);
            assert!((0.9..1.1).contains(&(bytes / measured_bytes)), "{bytes} bytes, measured {measured_bytes}");
        }
    }
}
