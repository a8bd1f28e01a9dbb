//! The request of one tick: its send times, its keys, and each frontend's copy.

use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::SavedVersion;
use blindlist_protocol::messages::client::{ClientLayout, Intent};
use blindlist_runtime::{Now, Time, Transmit};

use super::admission::{JoinReason, Mode};
use super::exchange::VERSION_TIMEOUT;
use super::profile::ProfileState;
use super::{ClientNode, LOCK_RETRY_INTERVAL, MAX_ROUND_TRIP_TIME};
use crate::operator_link::OperatorLink;
use crate::slots::PreparedKeys;

/// A tick that is later than this, after a short suspend, is skipped. Its request would move the session's responses.
const MAX_TICK_LATENESS: Duration = Duration::from_millis(250);
/// The largest random delay of a request. It hides the wake-up latency of the thread, which depends on CPU load.
const MAX_SEND_WINDOW: Duration = Duration::from_millis(20);
/// The send times of this many requests are kept however old they are.
const MIN_SEND_TIME_COUNT: usize = 4;

/// The progress of the current tick.
pub(super) enum TickState {
    /// Waits for the next tick.
    Idle,
    /// Takes lookups from the queue as soon as its lock is free, and dummies instead from `cutoff`.
    Collecting { retry_time: Time, cutoff: Time, send_times: SendTimes },
    /// Waits for the next send time.
    Sending { send_times: SendTimes, keys: Option<PreparedKeys> },
}

impl TickState {
    /// Returns whether some frontends have the request of this tick, and others not yet.
    pub(super) fn is_partly_sent(&self) -> bool {
        matches!(self, Self::Sending { send_times, .. } if send_times[..2].contains(&Time::MAX))
    }
}

/// When the request leaves for each frontend, by [`lane::get_source_index`]. It is `Time::MAX` once it has.
pub(super) type SendTimes = [Time; 4];

pub(super) fn get_first_time(send_times: SendTimes) -> Time {
    send_times.into_iter().fold(Time::MAX, Time::min)
}

impl ClientNode {
    /// Returns whether the next timeout only sends slots whose keys are ready. A load generator runs it early.
    pub fn is_sending_slots(&self) -> bool {
        matches!(self.step, TickState::Sending { keys: Some(_), .. }) && self.has_one_request_in_flight()
    }

    /// Returns how many of the next datagrams a load generator may deliver together, without delaying any check.
    ///
    /// It depends on the lookups, so a user's client must not act on it.
    pub fn count_deferrable_datagrams(&self) -> usize {
        let frontend_count = 2 * usize::from(self.link_profile().frontends_per_client);
        let can_defer = self.has_one_request_in_flight() && self.slots.awaits_only_dummies();
        if can_defer { frontend_count * self.slots.layout.response_shape.datagram_count } else { 1 }
    }

    fn has_one_request_in_flight(&self) -> bool {
        self.mode == Mode::Querying && self.link_profile().request_interval() >= self.link_profile().deadline()
    }

    /// Decides everything about the request of `tick` other than the rows inside its keys.
    pub(super) fn begin_tick(&mut self, now: Time, tick: u64) {
        let link_profile = self.profile_trust.link_profile();
        let (tick_time, interval) = (self.schedule.get_deadline(tick), self.schedule.get_interval());
        if self.mode != Mode::Refused && now - self.last_tick_time > link_profile.get_lease_timeout()
            || now - tick_time > link_profile.get_lease_timeout()
        {
            return self.restart_links(now, JoinReason::Start);
        }
        if now - tick_time > MAX_TICK_LATENESS && self.mode != Mode::Refused {
            return;
        }
        let pause = (now - std::mem::replace(&mut self.last_tick_time, now)).saturating_sub(interval);
        if self.mode == Mode::Refused {
            self.links.iter_mut().for_each(OperatorLink::reconnect);
            return self.start_joining(now, JoinReason::Start);
        }
        let intent = self.get_intent();
        let newest_numbers = self.links.each_ref().map(OperatorLink::get_newest_listed_number);
        for link in &mut self.links {
            link.extend_timeouts(pause);
            link.check_members(now, intent, newest_numbers[link.operator.other().index()], &mut *self.random);
        }
        self.update_version(now);
        if self.update_profile(now, JoinReason::Start) || self.update_mode(now) {
            return;
        }
        // Keys are ready before the send time, which is drawn before the queue is read.
        let lead = (Duration::from_millis(2) + Duration::from_micros(20) * self.slots.get_slot_count() as u32)
            .min(interval / 8);
        let window = (interval / 8).min(MAX_SEND_WINDOW);
        // The wake-up latency depends on CPU load, so it moves the send time only if the keys would be late otherwise.
        let start = if now - tick_time <= lead / 2 { tick_time } else { now };
        let link_profile = self.profile_trust.link_profile();
        let stagger = if self.get_intent() == Intent::Join { window } else { link_profile.get_member_stagger() };
        let mut send_times = [Time::MAX; 4];
        // A common delay would cancel in the difference of two arrival times, and leave the wake-up latencies.
        for (index, time) in (0..2 * u32::from(link_profile.frontends_per_client)).zip(&mut send_times) {
            let window = if stagger.is_zero() { window } else { window.min(stagger) };
            let delay = Duration::from_nanos(self.random.next_below(window.as_nanos() as u64));
            *time = start + lead + stagger * (index / 2) + delay;
        }
        self.step = TickState::Collecting { retry_time: now, cutoff: start + lead / 2, send_times };
    }

    /// Returns the version that slots name, if both groups serve the link profile and its slots can read that table.
    pub(super) fn find_slot_version(&self) -> Option<&Arc<SavedVersion>> {
        let can_read =
            |version: &SavedVersion| self.link_profile().can_read(self.trust().get_layout(version.manifest()));
        self.versions.get_slot_version().filter(|version| self.is_profile_served() && can_read(version))
    }

    pub(super) fn collect_lookups(&mut self, now: Time, cutoff: Time, send_times: SendTimes) {
        let version = self.find_slot_version().filter(|_| self.mode == Mode::Querying).cloned();
        if version.is_some() {
            self.profile_state = ProfileState::Settled;
        }
        let may_look_up = self.versions.get_nameable().is_some() && self.keys.has_current_links();
        let lookup_count = if version.is_some() && may_look_up { self.slots.get_slot_count() } else { 0 };
        let lookups = self.exchange_with_queue(now, lookup_count);
        self.step = if lookups.is_none() && now < cutoff {
            TickState::Collecting { retry_time: cutoff.min(now + LOCK_RETRY_INTERVAL), cutoff, send_times }
        } else {
            let (lookups, send_time) = (lookups.unwrap_or_default(), get_first_time(send_times));
            let keys = version
                .map(|version| self.slots.prepare_keys(self.sequence, send_time, version, &lookups, &mut *self.random));
            TickState::Sending { send_times, keys }
        };
    }

    pub(super) fn get_intent(&self) -> Intent {
        match self.mode {
            Mode::Joining { .. } | Mode::Retrying { .. } => Intent::Join,
            Mode::Querying => Intent::Query,
            Mode::Releasing | Mode::Refused => Intent::Release,
        }
    }

    /// Starts the request of this tick.
    fn begin_request(&mut self, now: Time) {
        let (link_profile, intent) = (self.profile_trust.link_profile(), self.get_intent());
        self.links.iter_mut().for_each(|link| link.begin_request(now, self.sequence, intent));
        self.sequence = self.sequence.wrapping_add(1);
        self.send_times.push_back(now);
        for link in self.links.iter().filter(|link| link.expects_response()) {
            self.silence.record_request(link.operator, now, (2 * link_profile.deadline()).max(VERSION_TIMEOUT));
        }
        self.exchange_time = self.exchange_time.min(self.silence.get_deadline().max(now));
        let history_time = (2 * link_profile.deadline()).max(MAX_ROUND_TRIP_TIME);
        if self.send_times.len() > MIN_SEND_TIME_COUNT && now - self.send_times[0] > history_time {
            self.send_times.pop_front();
        }
    }

    /// Sends the current request to the frontend with `source_index`.
    fn send_request(&mut self, now: Now, source_index: usize, keys: Option<&PreparedKeys>, output: &mut dyn Transmit) {
        let (link, member_index) = (&mut self.links[source_index % 2], source_index / 2);
        let lane_bytes = match self.mode {
            Mode::Joining { .. } | Mode::Retrying { .. } => ClientLayout::JOIN_LANE_BYTES,
            Mode::Querying => link.get_lane_size(member_index, &self.slots.layout),
            Mode::Releasing | Mode::Refused => 0,
        };
        let (operator, is_authenticated) = (link.operator, link.update_authentication(now, member_index));
        let keys = keys.filter(|_| is_authenticated && link.has_slots(now, member_index));
        let [own, other] = self
            .directories
            .get_disjoint_mut([operator.index(), operator.other().index()])
            .expect("the operators differ");
        let fetcher = own.find_fetcher(operator).or_else(|| other.find_fetcher(operator));
        let fetcher = fetcher.filter(|_| !self.is_fetch_urgent || link.is_spare_lane(member_index));
        let fetcher = match self.keys.find_fetcher(operator, is_authenticated) {
            None if is_authenticated => {
                let profile_fetcher = self.profiles.as_mut().and_then(|profiles| profiles.find_fetcher(operator));
                profile_fetcher.or(fetcher).or(Some(&mut self.fetcher))
            }
            key_fetcher => key_fetcher,
        };
        link.send_request(now, member_index, &mut *self.random, output, |writer| {
            keys.inspect(|keys| keys.write_slots(writer, operator));
            if let Some(fetcher) = fetcher.filter(|_| lane_bytes > 0) {
                fetcher.write_request(writer, source_index, lane_bytes);
            }
        });
    }

    /// Sends the current request to the frontends whose time has come, and ends the tick after the last.
    pub(super) fn send_due_requests(
        &mut self,
        now: Now,
        mut send_times: SendTimes,
        keys: Option<PreparedKeys>,
        output: &mut dyn Transmit,
    ) {
        if !send_times[..2].contains(&Time::MAX) {
            self.begin_request(now.time);
        }
        for (source_index, time) in send_times.iter_mut().enumerate().filter(|(_, time)| now.time >= **time) {
            *time = Time::MAX;
            self.send_request(now, source_index, keys.as_ref(), output);
        }
        if get_first_time(send_times) < Time::MAX {
            self.step = TickState::Sending { send_times, keys };
            return;
        }
        // After a pause, this request takes the place of the tick that has become due, so that there is no burst.
        self.schedule.poll_tick(now.time);
        if self.mode == Mode::Releasing {
            self.start_backoff(now.time);
        }
        self.check_new_sessions(now.time);
    }
}
