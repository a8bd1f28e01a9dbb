//! The rules for one link.
//!
//! A link is one direction between two sockets. In a stream only new bytes count. Packets at most 2 ms apart form a
//! burst, and the burst volume that carries most of the link's bytes is the expected volume of a tick. A client's join
//! does not count towards that. With under 8 ticks after it, only their volumes are checked.
//!
//! | Observation | Result |
//! |---|---|
//! | Whole ticks are absent on all of a sender's links | `missing`: the sender was paused or dead |
//! | A complete tick is over half a tick late, or arrives in several bursts | `delayed`: the sender was descheduled |
//! | An incomplete tick precedes a gap, or lies at an end of the capture | `cut`: the sender died while sending |
//! | A frontend sends smaller bursts before a client's first full response, or between two sessions: in a gap of two missing ticks, or after a handshake reply in a gap of one | admission |
//! | Any other burst has a different count or size | **violation** |
//! | A whole tick has no position in the schedule, as in a burst after a pause | **violation** |
//! | The rate of 128 consecutive ticks differs by over 3%, or over 5% of the ticks shift the schedule | **violation** |
//! | The offset between two server links of one socket, over 32 ticks, changes by over 10 ms without a missing tick | **violation** |
//! | A server link is silent while its socket keeps the schedule of another link, for over 3 ticks of both | **violation** |

use crate::grid::{assign_tick_indices, find_offset_change};
use crate::ticks::{Burst, MIN_TICK_COUNT, Ticks};
use crate::{Interval, LinkReport, Verdict, Violation, ViolationKind};

/// A gap of more ticks than this has a missing tick.
const MIN_GAP: f64 = 1.5;
/// A sender that keeps its schedule on another link for this many ticks of both links was neither paused nor dead.
const MIN_SILENCE: f64 = 3.0;
/// A restart shifts a schedule. More shifts than this fraction of the ticks mean that the link has no schedule.
const MAX_PHASE_CHANGE_RATIO: f64 = 0.05;
/// Only so many violations of each link are listed.
const MAX_LISTED_VIOLATION_COUNT: usize = 1000;

impl LinkReport {
    /// Applies the rules that need only this link's `bursts`. Returns the time of its last admission burst.
    pub(crate) fn check_ticks(&mut self, bursts: &[Burst], is_reply_link: bool, is_strict: bool) -> Option<f64> {
        let Some(ticks) = Ticks::infer(bursts, MIN_TICK_COUNT) else {
            if bursts.len() >= 4 * MIN_TICK_COUNT {
                bursts.iter().for_each(|burst| self.add_changed_volume(burst));
            } else if self.admission_burst_count > 0 {
                self.check_short_link(bursts);
            }
            return None;
        };
        let placement = assign_tick_indices(&ticks.times, ticks.interval);
        self.verdict = if placement.missing_count > 0 { Verdict::ConstantWithGaps } else { Verdict::Constant };
        self.tick_ms = ticks.interval * 1000.0;
        self.per_tick = ticks.expected;
        self.tick_count = ticks.times.len() as u64;
        self.missing_tick_count = placement.missing_count;
        self.delayed_tick_count = placement.late_count + ticks.split_count;
        self.runs = placement.runs;
        for &time in &placement.surplus {
            self.add_violation(time, ViolationKind::SurplusTick);
        }
        if let Some(time) = ticks.find_rate_change() {
            self.add_violation(time, ViolationKind::UnsteadyRate);
        } else if placement.phase_change_count as f64 > 1.0 + MAX_PHASE_CHANGE_RATIO * self.tick_count as f64 {
            self.add_violation(ticks.times[0], ViolationKind::UnsteadyRate);
        }
        if is_strict && placement.missing_count > 0 {
            self.add_violation(self.runs[0].end, ViolationKind::MissingTicks);
        }
        let admission_time = self.check_irregular_bursts(&ticks, bursts, is_reply_link);
        self.tick_times = if self.is_client_link { Vec::new() } else { ticks.times };
        admission_time
    }

    /// Reports a change of the offset of this link's `times` from `reference_times`. A restart may choose a new one.
    pub(crate) fn check_offset(&mut self, times: &[f64], reference_times: &[f64]) {
        for run in self.runs.clone() {
            let range = times.partition_point(|&time| time < run.start)..times.partition_point(|&time| time <= run.end);
            if let Some(time) = find_offset_change(&times[range], reference_times, self.tick_ms / 1000.0) {
                self.add_violation(time, ViolationKind::ShiftedOffset);
            }
        }
    }

    /// Checks the volumes of a client link that has too few `bursts` after its admission for a schedule.
    fn check_short_link(&mut self, bursts: &[Burst]) {
        let sealed: Vec<_> = bursts.iter().copied().filter(|burst| !burst.has_handshake).collect();
        if let Some(ticks) = Ticks::infer(&sealed, 2) {
            self.check_irregular_bursts(&ticks, &sealed, false);
        }
    }

    fn check_irregular_bursts(&mut self, ticks: &Ticks, bursts: &[Burst], is_reply_link: bool) -> Option<f64> {
        let mut first_admission_end = None;
        let mut handshake_time = f64::NEG_INFINITY;
        for burst in &ticks.irregular {
            if burst.has_handshake {
                handshake_time = burst.start;
            }
            let next_index = ticks.times.partition_point(|&time| time < burst.start);
            let previous_tick = next_index.checked_sub(1).map(|index| ticks.times[index]);
            let is_between_sessions = match (previous_tick, ticks.times.get(next_index)) {
                // One missing tick could be a tick that shrank, unless a handshake shows a new session.
                (Some(previous), Some(next)) if handshake_time > previous => next - previous > MIN_GAP * ticks.interval,
                (Some(previous), Some(next)) => next - previous > (MIN_GAP + 1.0) * ticks.interval,
                _ => true,
            };
            let next_burst = bursts.get(bursts.partition_point(|other| other.start <= burst.start));
            let precedes_gap = next_burst.is_none_or(|next| next.start - burst.start > MIN_GAP * ticks.interval);
            let is_capture_start = burst.start == bursts[0].start && self.admission_burst_count == 0;
            // A TLS handshake may be larger than a tick.
            let is_stream_start = self.is_stream && bursts[0].has_handshake && previous_tick.is_none();
            let is_smaller = burst.volume.byte_count < ticks.expected.byte_count;
            if is_stream_start || is_reply_link && is_between_sessions && is_smaller {
                self.admission_burst_count += 1;
                if previous_tick.is_none() {
                    first_admission_end = Some(burst.end);
                }
            } else if burst.volume.is_part_of(ticks.expected) && (precedes_gap || is_capture_start) {
                self.cut_tick_count += 1;
            } else {
                self.add_changed_volume(burst);
            }
        }
        first_admission_end
    }

    /// Reports each period in which this link is silent although its sender runs for all of one of `sender_runs`.
    ///
    /// Those runs are of links with `sender_tick_ms`. A stall between two of their ticks does not interrupt them.
    pub(crate) fn check_silence(&mut self, sender_runs: &[Interval], sender_tick_ms: f64) {
        let starts = [f64::NEG_INFINITY].into_iter().chain(self.runs.iter().map(|run| run.end));
        let ends = self.runs.iter().map(|run| run.start).chain([f64::INFINITY]);
        let gaps: Vec<_> = starts.zip(ends).collect();
        for (gap_start, gap_end) in gaps {
            let first_index = sender_runs.partition_point(|run| run.end < gap_start);
            for run in sender_runs[first_index..].iter().take_while(|run| run.start < gap_end) {
                let start = run.start.max(gap_start);
                let seconds = run.end.min(gap_end) - start;
                if seconds > MIN_SILENCE * self.tick_ms.max(sender_tick_ms) / 1000.0 {
                    self.add_violation(start, ViolationKind::SilentWhileRunning { seconds });
                }
            }
        }
    }

    fn add_changed_volume(&mut self, burst: &Burst) {
        self.add_violation(burst.start, ViolationKind::ChangedVolume(burst.volume));
    }

    fn add_violation(&mut self, time: f64, kind: ViolationKind) {
        self.verdict = Verdict::Violated;
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATION_COUNT {
            self.violations.push(Violation { time, kind });
        }
    }
}
