//! The session with one frontend, and when that frontend counts as silent.
//!
//! A request times out after two deadlines, and at least 1 s. With a long tick it is overdue after one. A handshake or a
//! cookie counts as an answer, for one lease timeout. The client keeps its rate, phase and ticket throughout.
//!
//! - After one timeout it probes, which keeps the session if only datagrams were lost. After the second it reconnects.
//! - Once its whole group is overdue, one of its two requests goes to another group, as a [trial](super::trial).
//! - With a tick above the deadline, the first request that reaches a restarted frontend restores the session, and the
//!   next is served.
//! - If both operators see a new address, as after a change at a NAT, the client starts new links. So it does if
//!   both answer three requests in a row with a handshake and no status, as when a NAT changes the address in every tick.

use std::net::SocketAddr;
use std::time::Duration;

use blindlist_link::{ClientLink, Frames};
use blindlist_protocol::LinkProfile;
use blindlist_protocol::messages::client::{Admission, KeyAnnouncement, ResponseStatus, TagKey};
use blindlist_runtime::{Now, Time};

const MIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A session whose delegation is not verified yet. Its requests and its time are limited, so that an impostor cannot hold the client.
pub(super) struct ProvisionalSession {
    pub start_time: Time,
    pub request_count: u32,
}

pub(super) struct Member {
    pub link: ClientLink,
    /// The newest status, unless the frontend has fallen silent since.
    pub status: Option<ResponseStatus>,
    /// When the oldest request after the last status, cookie or completed handshake was sent.
    pub unanswered_since: Option<Time>,
    /// When the first cookie or handshake response since the last status arrived.
    first_reply_time: Option<Time>,
    /// Whether the address has answered a hello, which only a host that received it can do.
    pub has_ever_answered: bool,
    /// Whether the link probes a session after one timeout, and has not been heard since.
    is_probing: bool,
    /// Whether a request is overdue, and the frontend has not answered since.
    pub is_overdue: bool,
    /// Whether the session was given up after a timeout, and the frontend has not answered since.
    pub is_silent: bool,
    /// The handshakes since the last status, or since the client began to send slots.
    pub handshake_count: u32,
    /// Whether the last request belonged to a session.
    pub has_sent_frames: bool,
    /// The newest announcement and the key of the status before it, unless the frontend has fallen silent since.
    pub key_announcement: Option<(KeyAnnouncement, Option<TagKey>)>,
    /// Whether the last handshake response had a delegation that the client does not accept.
    pub is_unauthorized: bool,
    pub provisional: Option<ProvisionalSession>,
    /// No provisional session starts before this time.
    pub provisional_retry_time: Time,
}

impl Member {
    pub fn new(link: ClientLink) -> Self {
        Self {
            link,
            status: None,
            unanswered_since: None,
            first_reply_time: None,
            has_ever_answered: false,
            is_probing: false,
            is_overdue: false,
            is_silent: false,
            handshake_count: 0,
            has_sent_frames: false,
            key_announcement: None,
            is_unauthorized: false,
            provisional: None,
            provisional_retry_time: Time(0),
        }
    }

    /// One timeout may be two lost datagrams, so the session stays for another one.
    pub fn check_timeout(&mut self, now: Time, link_profile: &LinkProfile) {
        let timeout = (2 * link_profile.deadline()).max(MIN_TIMEOUT);
        // With a long tick, each response is due before the next request. With a short one, a frontend may pause briefly.
        let due_time = if link_profile.has_long_tick() { link_profile.deadline().max(MIN_TIMEOUT) } else { timeout };
        self.is_overdue |= self.unanswered_since.is_some_and(|since| now - since > due_time);
        if self.unanswered_since.take_if(|since| now - *since > timeout).is_none() {
            return;
        }
        (self.status, self.key_announcement) = (None, None);
        if self.link.is_connected() && !self.is_probing {
            self.is_probing = true;
            self.link.start_probing();
        } else {
            self.give_up_session();
        }
    }

    pub fn give_up_session(&mut self) {
        (self.status, self.key_announcement, self.is_probing, self.is_silent) = (None, None, false, true);
        // An unfinished handshake continues, since a new hello would discard its cookie.
        if self.link.is_connected() {
            self.link.reconnect();
        }
    }

    pub fn reset_timeouts(&mut self) {
        (self.unanswered_since, self.first_reply_time, self.is_probing, self.is_silent) = (None, None, false, false);
        (self.is_overdue, self.handshake_count) = (false, 0);
    }

    pub fn is_serving(&self) -> bool {
        self.status.as_ref().is_some_and(|status| matches!(status.admission, Admission::Admitted(_)))
    }

    pub fn is_full(&self) -> bool {
        self.status.is_some() && !self.is_serving()
    }

    /// Passes `datagram` to the link and returns its frames.
    pub fn open_datagram<'a>(
        &mut self,
        now: Now,
        lease_timeout: Duration,
        source: SocketAddr,
        datagram: &'a mut [u8],
    ) -> Option<Frames<'a>> {
        let previous = *self.link.get_counters();
        let frames = self.link.handle_datagram(now, source, datagram);
        let has_new_keys = self.link.get_counters().handshakes_completed > previous.handshakes_completed;
        self.is_unauthorized =
            self.is_unauthorized && !has_new_keys || self.link.get_counters().unauthorized > previous.unauthorized;
        self.is_probing &= !has_new_keys;
        self.handshake_count = self.handshake_count.saturating_add(has_new_keys.into());
        let is_answer = if self.link.take_cookie_event() || has_new_keys {
            self.has_ever_answered = true;
            // A frontend that sends only these for a whole `lease_timeout` is overloaded, and counts as silent.
            now.time - *self.first_reply_time.get_or_insert(now.time) <= lease_timeout
        } else {
            // The datagram with the status may have been lost.
            frames.is_some() && (self.status.is_some() || self.provisional.is_some())
        };
        if is_answer {
            (self.unanswered_since, self.is_overdue, self.is_silent) = (None, false, false);
        } else if has_new_keys {
            // Every session gets both timeouts, so that the loss of its first request does not end it.
            (self.unanswered_since, self.is_overdue, self.is_silent) = (None, true, true);
        }
        frames
    }
}
