//! How many lookups the slots carry in a given time.

use std::time::Duration;

use blindlist_protocol::LinkProfile;

#[derive(Clone, Copy)]
pub(crate) struct SlotRate {
    pub request_interval: Duration,
    pub slots_per_request: usize,
    /// The most slots that a whole record takes.
    pub stripe_count: u8,
    /// The longest time from a request to its answers.
    pub deadline: Duration,
}

impl SlotRate {
    pub fn new(link_profile: &LinkProfile) -> Self {
        let (request_interval, deadline) = (link_profile.request_interval(), link_profile.deadline());
        Self {
            request_interval,
            slots_per_request: link_profile.slots_per_request.into(),
            stripe_count: link_profile.stripe_count,
            deadline,
        }
    }

    /// Returns the slots that are sent and answered within `duration`, whatever the phase of the requests is.
    pub fn count_slots(self, duration: Duration) -> usize {
        let request_count = duration.saturating_sub(self.deadline).as_nanos() / self.request_interval.as_nanos();
        (request_count.min(1 << 17) as usize).saturating_mul(self.slots_per_request)
    }

    /// Returns whether `duration` suffices to collect `record_count` long records, and again after a new version.
    pub fn can_collect_twice(self, record_count: usize, duration: Duration) -> bool {
        self.count_slots(duration) >= 2 * record_count * usize::from(self.stripe_count)
    }
}
