//! The decision to leave a frontend group that responds but does not serve: it has lost its workers or its stores.
//!
//! An operator treats real and dummy slots alike, so nothing here depends on demand.

use std::time::Duration;

use blindlist_protocol::LinkProfile;
use blindlist_protocol::messages::client::ResponseStatus;
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_runtime::{Random, Time};

/// The shortest outage that moves a client, unless three ticks are longer. A restart of several workers is over sooner.
const MIN_OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each move that does not help doubles the timeout up to this factor, because the whole operator may be down.
const MAX_BACKOFF_FACTOR: u32 = 8;

pub(super) struct OutageDetector {
    timeout: Duration,
    /// Whether a share and whether a refusal has arrived since the last tick.
    has_share: bool,
    has_refusal: bool,
    /// The duration of failed ticks after which the client leaves. Ticks without a response do not count.
    remaining_time: Option<Duration>,
    last_poll_time: Time,
    backoff_factor: u32,
}

impl OutageDetector {
    pub fn new(link_profile: &LinkProfile) -> Self {
        Self {
            timeout: MIN_OUTAGE_TIMEOUT.max(3 * link_profile.request_interval()),
            has_share: false,
            has_refusal: false,
            remaining_time: None,
            last_poll_time: Time(0),
            backoff_factor: 1,
        }
    }

    /// Records the `body` of a fragment frame from any member of the group. A refusal has only the header.
    ///
    /// Unless `is_version_served`, every other group would refuse the slot too.
    pub fn record_fragment(&mut self, body: &[u8], is_version_served: bool) {
        let is_share = body.len() > size_of::<FragmentHeader>();
        self.has_share |= is_share;
        self.has_refusal |= !is_share && is_version_served;
    }

    /// Returns whether the client must leave the group whose responding members have sent `statuses`. Runs once per tick.
    pub fn poll_departure<'a>(
        &mut self,
        now: Time,
        statuses: impl Iterator<Item = &'a ResponseStatus>,
        random: &mut dyn Random,
    ) -> bool {
        // A falling validity is no reason to leave: if the stores cause it, every group has the same.
        let is_stale = statuses.map(|status| status.versions.len()).max() == Some(0);
        let (has_share, has_refusal) = (std::mem::take(&mut self.has_share), std::mem::take(&mut self.has_refusal));
        let elapsed = now - std::mem::replace(&mut self.last_poll_time, now);
        if has_share {
            (self.remaining_time, self.backoff_factor) = (None, 1);
            return false;
        }
        if !has_refusal && !is_stale {
            return false;
        }
        // The random part keeps the clients of one group from arriving at the others together.
        let timeout = self.timeout * self.backoff_factor;
        let draw_timeout = || timeout + Duration::from_nanos(random.next_below(timeout.as_nanos() as u64));
        self.remaining_time = Some(self.remaining_time.map_or_else(draw_timeout, |time| time.saturating_sub(elapsed)));
        let is_due = self.remaining_time == Some(Duration::ZERO);
        if is_due {
            self.backoff_factor = (2 * self.backoff_factor).min(MAX_BACKOFF_FACTOR);
        }
        is_due
    }

    /// Restarts the timeout for another group or new sessions.
    pub fn restart_timeout(&mut self) {
        (self.has_share, self.has_refusal, self.remaining_time) = (false, false, None);
    }
}
