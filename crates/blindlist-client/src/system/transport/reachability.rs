//! Whether UDP reaches each operator from the current network.

use std::time::Duration;

use blindlist_protocol::Operator;
use blindlist_runtime::Time;

/// How long a response may take beyond the time at which it is due.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// When UDP fails again after a return to it, streams stay for two ticks and at least this long. That time doubles with
/// each failure up to [`MAX_STREAM_TIME`], and falls by the time for which UDP works.
const MIN_STREAM_TIME: Duration = Duration::from_secs(10);
const MAX_STREAM_TIME: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Default)]
struct OperatorState {
    has_responded: bool,
    /// When the oldest request since the last answer on UDP times out.
    deadline: Option<Time>,
    is_silent: bool,
    is_blocked: bool,
    /// Once a stream has been open, the earliest return to UDP.
    return_time: Option<Time>,
    stream_time: Duration,
    /// The last answer on UDP, unless a stream has been open since.
    last_response_time: Option<Time>,
}

#[derive(Default)]
pub(super) struct Reachability {
    operators: [OperatorState; 2],
}

impl Reachability {
    /// `response_time` is the link profile's deadline.
    pub fn record_request(&mut self, operator: Operator, now: Time, response_time: Duration) {
        let state = &mut self.operators[operator.index()];
        if !state.is_silent {
            // A hello is answered at once.
            state.deadline.get_or_insert(now + RESPONSE_TIMEOUT + response_time * state.has_responded.into());
        }
    }

    pub fn record_udp_response(&mut self, operator: Operator, now: Time) {
        let state = &mut self.operators[operator.index()];
        if state.return_time.is_none_or(|time| now >= time) {
            let stream_time = state.stream_time.saturating_sub(now - state.last_response_time.unwrap_or(now));
            *state = OperatorState {
                has_responded: true,
                stream_time,
                last_response_time: Some(now),
                ..OperatorState::default()
            };
        }
    }

    pub fn record_stream(&mut self, operator: Operator, now: Time, request_interval: Duration) {
        let state = &mut self.operators[operator.index()];
        if state.is_blocked && state.return_time.is_none() {
            (state.return_time, state.last_response_time) = (Some(now + state.stream_time), None);
            state.stream_time = (2 * state.stream_time.max(request_interval)).clamp(MIN_STREAM_TIME, MAX_STREAM_TIME);
        }
    }

    /// An operator that falls silent while the other responds is down, and streams would only add to its load.
    pub fn check_timeouts(&mut self, now: Time) {
        for state in &mut self.operators {
            state.is_silent |= state.deadline.take_if(|deadline| now >= *deadline).is_some();
        }
        let are_both_silent = self.operators.iter().all(|state| state.is_silent);
        for state in &mut self.operators {
            state.is_blocked =
                state.return_time.is_some() || are_both_silent || state.is_silent && !state.has_responded;
        }
    }

    pub fn is_blocked(&self, operator: Operator) -> bool {
        self.operators[operator.index()].is_blocked
    }

    /// Returns whether a stream has been open since UDP last worked.
    pub fn has_used_stream(&self, operator: Operator) -> bool {
        self.operators[operator.index()].return_time.is_some()
    }

    pub fn get_next_deadline(&self) -> Time {
        self.operators.iter().filter_map(|state| state.deadline).fold(Time::MAX, Time::min)
    }
}

#[cfg(test)]
mod tests {
    use Operator::{A, B};

    use super::*;

    /// Runs the tick at `seconds`, in which `responders` answer by UDP, and returns which operators are blocked.
    fn run_tick(reachability: &mut Reachability, seconds: u64, responders: &[Operator]) -> [bool; 2] {
        let now = Time(0) + Duration::from_secs(seconds);
        for operator in Operator::BOTH {
            reachability.record_request(operator, now, Duration::from_secs(3));
            reachability.record_stream(operator, now, Duration::from_secs(30));
        }
        responders.iter().for_each(|&operator| reachability.record_udp_response(operator, now));
        reachability.check_timeouts(now + Duration::from_secs(4));
        Operator::BOTH.map(|operator| reachability.is_blocked(operator))
    }

    #[test]
    fn outage_of_one_operator_opens_no_stream_unless_it_has_never_responded() {
        let mut reachability = Reachability::default();
        assert_eq!(run_tick(&mut reachability, 0, &[A]), [false, true]);
        assert_eq!(run_tick(&mut reachability, 30, &[A, B]), [false; 2]);
        assert_eq!(run_tick(&mut reachability, 60, &[A]), [false; 2]);
        assert_eq!(run_tick(&mut reachability, 90, &[]), [true; 2]);
    }

    #[test]
    fn rare_failures_of_udp_do_not_delay_the_return_to_it() {
        let mut reachability = Reachability::default();
        for tick_index in 0..100 {
            let is_failing = tick_index % 10 == 0;
            let responders: &[_] = if is_failing { &[] } else { &[A, B] };
            assert_eq!(
                run_tick(&mut reachability, 30 * tick_index, responders),
                [is_failing; 2],
                "tick_index={tick_index}"
            );
        }
    }

    #[test]
    fn time_on_streams_follows_the_current_tick() {
        for (request_interval_seconds, expected_seconds) in [(4, 10), (30, 60)] {
            let mut reachability = Reachability::default();
            reachability.operators[0].is_blocked = true;
            reachability.record_stream(A, Time(0), Duration::from_secs(request_interval_seconds));
            assert_eq!(reachability.operators[0].stream_time, Duration::from_secs(expected_seconds));
        }
    }

    #[test]
    fn each_failure_of_udp_delays_the_next_return_to_it() {
        let (mut reachability, mut ticks) = (Reachability::default(), (0..).step_by(30));
        for expected_seconds in [30, 90, 150, 270] {
            let start = ticks.next().unwrap();
            assert_eq!(run_tick(&mut reachability, start, &[]), [true; 2]);
            let end = ticks.find(|&seconds| run_tick(&mut reachability, seconds, &[A, B]) == [false; 2]).unwrap();
            assert_eq!(end - start, expected_seconds);
        }
    }
}
