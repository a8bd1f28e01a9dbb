//! Checks that are generated while they are submitted.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::answers::AnswerCounts;
use crate::measurement::{Check, CheckOutcome, CheckStream};
use crate::synthetic::{SyntheticList, Target, Traffic};

/// At this interval a check asks for an entry of the next update, so that the stream notices every update.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The checks of every `stream_count`-th session.
pub(super) struct GeneratedStream<'a> {
    pub list: SyntheticList,
    pub traffic: Traffic,
    pub stream_index: usize,
    pub stream_count: usize,
    /// The newest update that an answer of any stream has shown.
    pub step: &'a AtomicU64,
    pub probe_offset: Duration,
    pub answers: AnswerCounts,
}

impl CheckStream for GeneratedStream<'_> {
    type Tag = Target;

    fn take_check(&mut self) -> Option<Check<Target>> {
        let (offset, client_index) = self.traffic.draw_arrival()?;
        let step = self.step.load(Ordering::Relaxed);
        let probe = (offset >= self.probe_offset).then(|| self.list.create_probe(step + 1)).flatten();
        if probe.is_some() {
            self.probe_offset = offset + PROBE_INTERVAL;
        }
        let (url, tag) = probe.unwrap_or_else(|| self.traffic.draw_url(step));
        Some(Check { offset, session_index: client_index as usize * self.stream_count + self.stream_index, url, tag })
    }

    fn is_harmless(target: &Target) -> bool {
        *target == Target::Unlisted
    }

    fn handle_outcome(&mut self, check: Check<Target>, outcome: CheckOutcome) {
        if let Some(step) = self.answers.record_outcome(&self.list, check.tag, &outcome) {
            self.step.fetch_max(step, Ordering::Relaxed);
        }
    }
}
