//! Counts and wait percentiles of check results, and slot counts.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_client::{CheckResult, SlotCounters};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::Milliseconds;

/// How a check ended. Times are offsets from the start of the run.
pub(crate) struct CheckOutcome {
    /// Whether a listed answer comes from striped slots, and so may lack its least specific matches.
    pub is_striped: bool,
    pub result: CheckResult,
    pub submitted: Duration,
    pub end: Duration,
    pub suspected: Option<Duration>,
    /// The time of a verified decision that preceded the result.
    pub decided: Option<Duration>,
}

/// Waits in microseconds, to three significant digits.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "BTreeMap<u64, u64>", try_from = "BTreeMap<u64, u64>")]
struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 is a valid precision"))
    }
}

impl From<Waits> for BTreeMap<u64, u64> {
    fn from(waits: Waits) -> Self {
        waits.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl TryFrom<BTreeMap<u64, u64>> for Waits {
    type Error = hdrhistogram::RecordError;

    fn try_from(counts: BTreeMap<u64, u64>) -> Result<Self, Self::Error> {
        let mut waits = Self::default();
        counts.into_iter().try_for_each(|(value, count)| waits.0.record_n(value, count)).map(|()| waits)
    }
}

impl Waits {
    fn record_wait(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram resizes itself");
    }

    fn get_percentiles(&self) -> Option<Percentiles> {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
            .map(|quantile| Milliseconds(Duration::from_micros(self.0.value_at_quantile(quantile))));
        (!self.0.is_empty()).then_some(Percentiles { p50, p99, p999, max })
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Percentiles {
    p50: Milliseconds,
    p99: Milliseconds,
    p999: Milliseconds,
    max: Milliseconds,
}

/// The checks without a result.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct UnansweredChecks {
    /// Those whose client did not deliver one within its timeout.
    pub missing_results: u64,
    /// Those that were in progress when a signal ended the run.
    pub interrupted_checks: u64,
    /// Those that were not submitted, because their session had never been ready.
    pub skipped_checks: u64,
}

/// The results of an interval.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Statistics {
    listed: Waits,
    not_listed: Waits,
    /// The waits for provisional results.
    suspected: Waits,
    /// The waits for the verified decisions that follow a provisional result, alone or as part of an answer.
    decisions: Waits,
    /// The waits for the answers that follow a provisional result.
    records: Waits,
    /// The part of each wait that precedes the submission.
    submit_delays: Waits,
    refusals: BTreeMap<String, u64>,
    suspected_refusal_count: u64,
    /// `None` without a result for a URL that is known to be harmless.
    harmless_refusal_count: Option<u64>,
    pub(super) unanswered: UnansweredChecks,
}

/// The serialized form of [`Statistics`]. Waits are those of answers, from the scheduled offset.
#[derive(Clone, Debug, Serialize)]
pub(super) struct ResultSummary {
    pub lookups: u64,
    listed: u64,
    not_listed: u64,
    pub refused: u64,
    refusals: BTreeMap<String, u64>,
    suspected: u64,
    suspected_refused: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub harmless_refused: Option<u64>,
    wait_ms: Option<Percentiles>,
    listed_wait_ms: Option<Percentiles>,
    not_listed_wait_ms: Option<Percentiles>,
    suspected_wait_ms: Option<Percentiles>,
    decision_wait_ms: Option<Percentiles>,
    record_wait_ms: Option<Percentiles>,
    submit_delay_ms: Option<Percentiles>,
}

impl Statistics {
    pub fn record_outcome(&mut self, start: Duration, is_harmless: bool, outcome: &CheckOutcome) {
        let is_refused = matches!(outcome.result, CheckResult::Refused { .. });
        if is_harmless {
            *self.harmless_refusal_count.get_or_insert(0) += u64::from(is_refused);
        }
        self.submit_delays.record_wait(outcome.submitted - start);
        outcome.suspected.inspect(|&time| self.suspected.record_wait(time - start));
        let record_time = (outcome.suspected.is_some() && !is_refused).then_some(outcome.end);
        record_time.inspect(|&time| self.records.record_wait(time - start));
        outcome.decided.or(record_time).inspect(|&time| self.decisions.record_wait(time - start));
        match &outcome.result {
            CheckResult::Listed { .. } => self.listed.record_wait(outcome.end - start),
            CheckResult::NotListed { .. } => self.not_listed.record_wait(outcome.end - start),
            CheckResult::Refused { reason, suspected, .. } => {
                *self.refusals.entry(reason.code().to_owned()).or_default() += 1;
                self.suspected_refusal_count += u64::from(*suspected);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.listed.0 += &other.listed.0;
        self.not_listed.0 += &other.not_listed.0;
        self.suspected.0 += &other.suspected.0;
        self.decisions.0 += &other.decisions.0;
        self.records.0 += &other.records.0;
        self.submit_delays.0 += &other.submit_delays.0;
        self.suspected_refusal_count += other.suspected_refusal_count;
        other.harmless_refusal_count.inspect(|count| *self.harmless_refusal_count.get_or_insert(0) += count);
        self.unanswered.missing_results += other.unanswered.missing_results;
        self.unanswered.interrupted_checks += other.unanswered.interrupted_checks;
        self.unanswered.skipped_checks += other.unanswered.skipped_checks;
        other.refusals.iter().for_each(|(code, count)| *self.refusals.entry(code.clone()).or_default() += count);
    }

    pub(super) fn create_summary(&self) -> ResultSummary {
        let answers = Waits(self.listed.0.clone() + &self.not_listed.0);
        let refused = self.refusals.values().sum();
        ResultSummary {
            lookups: answers.0.len() + refused,
            listed: self.listed.0.len(),
            not_listed: self.not_listed.0.len(),
            refused,
            refusals: self.refusals.clone(),
            suspected: self.suspected.0.len(),
            suspected_refused: self.suspected_refusal_count,
            harmless_refused: self.harmless_refusal_count,
            wait_ms: answers.get_percentiles(),
            listed_wait_ms: self.listed.get_percentiles(),
            not_listed_wait_ms: self.not_listed.get_percentiles(),
            suspected_wait_ms: self.suspected.get_percentiles(),
            decision_wait_ms: self.decisions.get_percentiles(),
            record_wait_ms: self.records.get_percentiles(),
            submit_delay_ms: self.submit_delays.get_percentiles(),
        }
    }
}

impl ResultSummary {
    pub fn get_p99_wait(&self) -> Option<Duration> {
        self.wait_ms.map(|percentiles| percentiles.p99.0)
    }
}

/// The slots of an interval, real and dummy.
#[derive(Clone, Debug, Serialize)]
pub(super) struct SlotSummary {
    #[serde(flatten)]
    pub counters: SlotCounters,
    /// Of the slots that ended in the interval.
    pub on_time_share: Option<f64>,
    pub verified_per_second: f64,
}

impl SlotSummary {
    pub fn new(counters: SlotCounters, duration: Duration) -> Self {
        let (SlotCounters { on_time, late, .. }, ended_count) = (counters, count_ended_slots(counters));
        Self {
            counters,
            on_time_share: (ended_count > 0).then(|| on_time as f64 / ended_count as f64),
            verified_per_second: ((on_time + late) as f64 / duration.as_secs_f64().max(1e-3)).round(),
        }
    }
}

pub(super) fn count_ended_slots(counters: SlotCounters) -> u64 {
    counters.on_time + counters.late + counters.refused + counters.lost + counters.invalid
}

/// Applies `operation` to each pair of corresponding counters.
pub(super) fn combine_counters(a: SlotCounters, b: SlotCounters, operation: fn(u64, u64) -> u64) -> SlotCounters {
    SlotCounters {
        sent: operation(a.sent, b.sent),
        on_time: operation(a.on_time, b.on_time),
        late: operation(a.late, b.late),
        refused: operation(a.refused, b.refused),
        lost: operation(a.lost, b.lost),
        invalid: operation(a.invalid, b.invalid),
    }
}
