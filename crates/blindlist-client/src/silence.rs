//! Whether an operator has stopped responding. It decides only about refusals, never about what the client sends.

use std::time::Duration;

use blindlist_protocol::Operator;
use blindlist_runtime::Time;

pub(crate) struct OperatorSilence {
    /// For each operator, when the oldest request since its last datagram times out.
    deadlines: [Option<Time>; 2],
    has_extension: [bool; 2],
}

impl OperatorSilence {
    /// Returns the state of new links, on which both operators must send a datagram by `deadline`.
    pub fn new(deadline: Time) -> Self {
        Self { deadlines: [Some(deadline); 2], has_extension: [false; 2] }
    }

    /// Records a request to `operator`, which must send a datagram within `timeout`.
    pub fn record_request(&mut self, operator: Operator, now: Time, timeout: Duration) {
        self.deadlines[operator.index()].get_or_insert(now + timeout);
    }

    /// Withdraws a request to `operator` that had no usable transport. A silent operator stays silent.
    pub fn cancel_request(&mut self, operator: Operator, now: Time) {
        self.deadlines[operator.index()].take_if(|deadline| now < *deadline);
    }

    /// Records a datagram from any frontend of `operator`.
    pub fn record_response(&mut self, operator: Operator) {
        self.deadlines[operator.index()] = None;
    }

    /// Gives a frontend of `operator` whose root is unknown until `deadline` to prove it. An impostor gets this only once.
    pub fn extend_deadline(&mut self, operator: Operator, deadline: Time) {
        if let Some(current) = &mut self.deadlines[operator.index()]
            && !std::mem::replace(&mut self.has_extension[operator.index()], true)
        {
            *current = deadline.max(*current);
        }
    }

    /// Returns the time from which an operator is silent unless a datagram arrives.
    pub fn get_deadline(&self) -> Time {
        self.deadlines.into_iter().flatten().fold(Time::MAX, Time::min)
    }

    /// Returns whether one operator is silent and the other is not, so that the client's network works.
    pub fn is_one_silent(&self, now: Time) -> bool {
        let [first, second] = self.deadlines.map(|deadline| deadline.is_some_and(|deadline| now >= deadline));
        first != second
    }

    pub fn is_silent(&self, now: Time) -> bool {
        now >= self.get_deadline()
    }
}
