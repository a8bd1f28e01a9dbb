//! The audit of a whole capture, and its result. Times are seconds since the first packet.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use serde::Serialize;

use crate::join::{MAX_JITTER, count_join_replies, count_retries};
use crate::stream::list_new_bytes;
use crate::ticks::Burst;
use crate::{Capture, Volume};

/// What the auditor knows beyond the capture.
#[derive(Clone, Debug, Default)]
pub struct AuditOptions {
    /// The frontends' public addresses. Their links are client links, which start at admission and end with the lease.
    pub public_addresses: BTreeSet<SocketAddr>,
    /// Names to print in place of addresses.
    pub names: BTreeMap<SocketAddr, String>,
    /// No process was paused or dead, so a missing tick is a violation.
    pub is_strict: bool,
    /// The missing ticks, over all links, that known pauses and crashes explain.
    pub max_missing_ticks: u64,
    /// The links that may have too few ticks to be measured.
    pub max_inconclusive_links: u64,
}

/// The result for a link or for the whole capture, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every tick has the same volume, and none is missing.
    Constant,
    /// Every tick has the same volume, and whole ticks are missing, as they are when the sender is paused or dead.
    ConstantWithGaps,
    /// There are too few ticks to measure a schedule, or for the whole capture more gaps than were accepted.
    #[default]
    Inconclusive,
    /// The traffic changed in a way that no pause or death of the sender explains.
    Violated,
}

/// A period of time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Interval {
    /// Its start.
    pub start: f64,
    /// Its end.
    pub end: f64,
}

/// How a link's traffic changed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "kind")]
pub enum ViolationKind {
    /// A burst has another datagram count or size than the link's ticks.
    ChangedVolume(Volume),
    /// A whole tick was sent in addition to the schedule.
    SurplusTick,
    /// The ticks follow no single schedule.
    UnsteadyRate,
    /// A server link moved within the tick, relative to another link of its running sender.
    ShiftedOffset,
    /// The link was silent while its sender kept the schedule of another link.
    SilentWhileRunning {
        /// The duration of the silence.
        seconds: f64,
    },
    /// Ticks are missing although [`AuditOptions::is_strict`] is set.
    MissingTicks,
}

/// One change of a link's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// When it happened.
    pub time: f64,
    /// What happened.
    #[serde(flatten)]
    pub kind: ViolationKind,
}

/// The traffic from one socket to another.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LinkReport {
    /// The sender's name or address.
    pub source: String,
    /// The receiver's name or address.
    pub destination: String,
    /// Whether one end is a public address.
    pub is_client_link: bool,
    /// Whether it is a TCP connection. Its tick then counts as one datagram.
    pub is_stream: bool,
    /// The result.
    pub verdict: Verdict,
    /// The measured tick.
    pub tick_ms: f64,
    /// The volume of each complete tick.
    pub per_tick: Volume,
    /// Ticks of exactly `per_tick`.
    pub tick_count: u64,
    /// Whole ticks missing between the link's first and last tick.
    pub missing_tick_count: u64,
    /// Complete ticks that were sent over half a tick late, or in several bursts.
    pub delayed_tick_count: u64,
    /// Incomplete ticks directly before a gap or at an end of the capture.
    pub cut_tick_count: u64,
    /// Bursts of a client link before admission.
    pub admission_burst_count: u64,
    /// The periods in which no tick is missing.
    pub runs: Vec<Interval>,
    /// The start of each complete tick of a server link.
    #[serde(skip)]
    pub(crate) tick_times: Vec<f64>,
    /// All violations, also those beyond the limit of `violations`.
    pub violation_count: u64,
    /// The first 1,000 violations.
    pub violations: Vec<Violation>,
}

/// The result of an audit. `Display` prints it as a table.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The worst verdict of any measured link, or inconclusive if a count below exceeds its limit.
    pub verdict: Verdict,
    /// The missing ticks of all links. [`AuditOptions::max_missing_ticks`] is their limit.
    pub missing_tick_count: u64,
    /// The links with too few ticks. [`AuditOptions::max_inconclusive_links`] is their limit.
    pub inconclusive_link_count: u64,
    /// The time of the first packet.
    pub start_unix_seconds: f64,
    /// The time from the first packet to the last.
    pub duration_seconds: f64,
    /// UDP packets and segments of streams, as captured. One may hold several datagrams.
    pub packet_count: u64,
    /// Other packets, later IP fragments, and packets that are truncated within their headers.
    pub ignored_packet_count: u64,
    /// Whether a capture file ends inside a packet record.
    pub is_truncated: bool,
    /// Every link, ordered by source address and destination address.
    pub links: Vec<LinkReport>,
}

type LinkKey = (SocketAddr, SocketAddr);

impl Report {
    /// Audits `capture`.
    pub fn new(mut capture: Capture, options: &AuditOptions) -> Self {
        let mut streams = BTreeMap::new();
        for (link, segments) in std::mem::take(&mut capture.streams) {
            let is_public = options.public_addresses.contains(&link.0) || options.public_addresses.contains(&link.1);
            if is_public && segments.iter().any(|(_, segment)| !segment.is_syn) {
                capture.packet_count += segments.len() as u64;
                streams.insert(link, list_new_bytes(segments));
            } else {
                capture.ignored_packet_count += segments.len() as u64;
            }
        }
        let iter_bursts = || capture.links.values().chain(streams.values()).flatten();
        let start = iter_bursts().map(|burst| burst.start).reduce(f64::min).unwrap_or(0.0);
        let end = iter_bursts().map(|burst| burst.end).fold(start, f64::max);
        for bursts in capture.links.values_mut().chain(streams.values_mut()) {
            // Several files, or several CPUs in one file, can record a link out of order.
            bursts.sort_by(|left, right| left.start.total_cmp(&right.start));
            bursts.dedup_by(|later, earlier| earlier.try_merge(later));
            bursts.iter_mut().for_each(|burst| (burst.start, burst.end) = (burst.start - start, burst.end - start));
        }
        let (streams, stream_admissions) = check_links(&streams, true, &BTreeMap::new(), options);
        let (mut links, _) = check_links(&capture.links, false, &stream_admissions, options);
        check_senders(&mut links);
        check_offsets(&mut links);
        let links: Vec<_> = links.into_values().chain(streams.into_values()).collect();
        let measured_verdicts =
            || links.iter().map(|link| link.verdict).filter(|&verdict| verdict != Verdict::Inconclusive);
        let inconclusive_link_count = (links.len() - measured_verdicts().count()) as u64;
        let missing_tick_count = links.iter().map(|link| link.missing_tick_count).sum();
        let exceeds_limits =
            missing_tick_count > options.max_missing_ticks || inconclusive_link_count > options.max_inconclusive_links;
        Self {
            verdict: measured_verdicts()
                .chain(exceeds_limits.then_some(Verdict::Inconclusive))
                .max()
                .unwrap_or_default(),
            missing_tick_count,
            inconclusive_link_count,
            start_unix_seconds: start,
            duration_seconds: end - start,
            packet_count: capture.packet_count,
            ignored_packet_count: capture.ignored_packet_count,
            is_truncated: capture.is_truncated,
            links,
        }
    }

    /// Returns 0 if the traffic is constant, 1 if it is not, and 3 if the capture cannot tell.
    pub fn get_exit_code(&self) -> u8 {
        match self.verdict {
            Verdict::Constant | Verdict::ConstantWithGaps => 0,
            Verdict::Violated => 1,
            Verdict::Inconclusive => 3,
        }
    }
}

/// For each client and frontend, in that order, the end of the first admission.
type AdmissionTimes = BTreeMap<LinkKey, f64>;

/// Returns when the first frontend admitted the client at `address` and one of `ports`.
fn find_first_admission(times: &AdmissionTimes, address: IpAddr, ports: RangeInclusive<u16>) -> Option<f64> {
    let following = times.range((SocketAddr::new(address, *ports.start()), SocketAddr::from(([0; 4], 0)))..);
    let own = following.take_while(|((client, _), _)| client.ip() == address && ports.contains(&client.port()));
    own.map(|(_, &time)| time).reduce(f64::min)
}

/// A client sends to all frontends at one pace. So if a frontend has not admitted it, the admission by another one
/// counts, or else that in `stream_admissions`.
fn check_links(
    links: &BTreeMap<LinkKey, Vec<Burst>>,
    is_stream: bool,
    stream_admissions: &AdmissionTimes,
    options: &AuditOptions,
) -> (BTreeMap<LinkKey, LinkReport>, AdmissionTimes) {
    let is_public = |address| options.public_addresses.contains(&address);
    let get_name = |address: SocketAddr| options.names.get(&address).cloned().unwrap_or_else(|| address.to_string());
    let mut reports = BTreeMap::new();
    let mut admission_times = BTreeMap::new();
    // Replies come first, because they show when a client was admitted.
    let (reply_links, other_links): (Vec<_>, Vec<_>) = links.iter().partition(|((source, _), _)| is_public(*source));
    for (&(source, destination), bursts) in reply_links.into_iter().chain(other_links) {
        let admission_burst_count = if is_public(source) {
            count_join_replies(bursts).unwrap_or(0)
        } else if is_public(destination) {
            let find_other = || find_first_admission(&admission_times, source.ip(), source.port()..=source.port());
            let admission_time = (admission_times.get(&(source, destination)).copied())
                .or_else(|| Some(find_other().filter(|_| bursts[0].has_handshake)? + MAX_JITTER))
                .or_else(|| find_first_admission(stream_admissions, source.ip(), 0..=u16::MAX));
            admission_time
                .map_or_else(|| count_retries(bursts), |end| bursts.partition_point(|burst| burst.start <= end))
        } else {
            0
        };
        let (admission, bursts) = bursts.split_at(admission_burst_count);
        let mut report = LinkReport {
            source: get_name(source),
            destination: get_name(destination),
            is_client_link: is_public(source) || is_public(destination),
            is_stream,
            admission_burst_count: admission_burst_count as u64,
            ..LinkReport::default()
        };
        let admission_time = report.check_ticks(bursts, is_public(source), options.is_strict);
        if let Some(time) = admission_time.or(admission.last().map(|burst| burst.end)).filter(|_| is_public(source)) {
            admission_times.insert((destination, source), time);
        }
        if is_stream {
            report.per_tick.datagram_count = report.per_tick.datagram_count.min(1);
        }
        reports.insert((source, destination), report);
    }
    (reports, admission_times)
}

fn check_senders(links: &mut BTreeMap<LinkKey, LinkReport>) {
    let mut runs_by_sender = BTreeMap::<SocketAddr, BTreeMap<u64, Vec<Interval>>>::new();
    for ((source, _), link) in links.iter() {
        let runs_by_tick = runs_by_sender.entry(*source).or_default();
        runs_by_tick.entry(link.tick_ms.round() as u64).or_default().extend(&link.runs);
    }
    runs_by_sender.values_mut().flat_map(BTreeMap::values_mut).for_each(merge_intervals);
    for ((source, _), link) in links.iter_mut().filter(|(_, link)| !link.is_client_link && !link.runs.is_empty()) {
        for (&tick_ms, runs) in &runs_by_sender[source] {
            link.check_silence(runs, tick_ms as f64);
        }
    }
}

/// Compares each server link with the first one that has the same socket and tick.
fn check_offsets(links: &mut BTreeMap<LinkKey, LinkReport>) {
    let mut references = BTreeMap::new();
    for ((source, _), link) in links.iter_mut().filter(|(_, link)| !link.tick_times.is_empty()) {
        let times = std::mem::take(&mut link.tick_times);
        let reference = references.entry((*source, link.tick_ms.round() as u64)).or_insert_with(|| times.clone());
        link.check_offset(&times, reference);
    }
}

/// Replaces `intervals` with their union, in ascending order.
pub(crate) fn merge_intervals(intervals: &mut Vec<Interval>) {
    intervals.sort_by(|left, right| left.start.total_cmp(&right.start));
    intervals.dedup_by(|later, earlier| {
        let overlaps = later.start <= earlier.end;
        if overlaps {
            earlier.end = earlier.end.max(later.end);
        }
        overlaps
    });
}
