//! The client's state machine: the schedule of requests, and the responses.

mod admission;
mod exchange;
mod lane;
mod profile;
mod tick;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FRAME_LANE_CHUNK, Schedule};
use blindlist_protocol::messages::client::{KeyAnnouncement, ResponseStatus};
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_protocol::messages::{Fetcher, Message};
use blindlist_protocol::{ClientConfig, ConfigError, Operator, ProfileListing, Trust};
use blindlist_runtime::{Executor, Node, Now, Random, SocketIndex, Time, Transmit};

use self::admission::{JoinReason, Mode};
use self::exchange::VERSION_TIMEOUT;
use self::profile::ProfileState;
use self::tick::{TickState, get_first_time};
use crate::directories::DirectoryTracker;
use crate::keys::KeyTracker;
use crate::operator_link::OperatorLink;
use crate::prefilter::{ClientStore, MemoryStore};
use crate::profiles::ProfileTracker;
use crate::shared::ClientState;
use crate::silence::OperatorSilence;
use crate::slots::{FrameSource, SlotTracker};
use crate::versions::VersionTracker;
use crate::{Checker, ClientOptions, VerifiedConfig};

/// A multiple of the stripe count. The priorities of so many consecutive sequence numbers cover their range evenly.
const FIRST_SEQUENCE_COUNT: u64 = 64;
/// A status for an older request than this, and than twice the deadline, lists no versions.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(4);
/// The wait before the queue's lock is tried again.
const LOCK_RETRY_INTERVAL: Duration = Duration::from_micros(100);

/// A client without I/O. It uses socket index 0.
pub struct ClientNode {
    pub(crate) shared: Arc<ClientState>,
    executor: Arc<dyn Executor>,
    /// The clock of the executor's jobs. Without one they use the time of their submission.
    pub(crate) read_clock: Option<fn() -> Now>,
    /// See [`ClientStatus::stream_count`](crate::ClientStatus::stream_count).
    pub(crate) stream_count: usize,
    /// Whether an exchange with the queue has left work for the executor.
    has_filter_work: bool,
    /// See [`ClientOptions::route`].
    fixed_route: Option<u32>,
    random: Box<dyn Random>,
    pub(crate) links: [OperatorLink; 2],
    versions: VersionTracker,
    slots: SlotTracker,
    fetcher: Fetcher,
    /// Whether `fetcher` waits for an object that exists, rather than for the next prefilter update.
    is_fetch_urgent: bool,
    pub(crate) directories: [DirectoryTracker; 2],
    keys: KeyTracker,
    /// The client's trust with the profile of the links.
    profile_trust: Arc<Trust>,
    profiles: Option<Box<ProfileTracker>>,
    profile_state: ProfileState,
    mode: Mode,
    step: TickState,
    schedule: Schedule,
    last_tick_time: Time,
    /// The sequence number of the next request to be sent.
    sequence: u32,
    /// When the requests before `sequence` were sent, oldest first.
    send_times: VecDeque<Time>,
    /// The next time to pass `FreshVersion` to the queue and expire checks. It never depends on a lookup.
    exchange_time: Time,
    /// While there is no fresh version, the time from which checks are refused.
    version_deadline: Option<Time>,
    /// See [`ListView::set_filter_deadline`](crate::view::ListView::set_filter_deadline).
    filter_deadline: Time,
    is_service_full: bool,
    pub(crate) silence: OperatorSilence,
}

impl ClientNode {
    /// Returns a client that starts to connect at `now`, and the handle for its callers.
    ///
    /// `executor` applies prefilter files and plans checks again. That work depends on the checks, so a user's client
    /// must run it on another thread than the node.
    pub fn new(
        config: &ClientConfig,
        options: ClientOptions,
        executor: Arc<dyn Executor>,
        random: Box<dyn Random>,
        now: Now,
    ) -> Result<(Self, Checker), ConfigError> {
        Self::with_store(config, options, Arc::new(MemoryStore), executor, random, now)
    }

    /// Like [`new`](Self::new), for one of many clients with the same configuration.
    pub fn from_verified(
        config: &VerifiedConfig,
        options: ClientOptions,
        executor: Arc<dyn Executor>,
        random: Box<dyn Random>,
        now: Now,
    ) -> (Self, Checker) {
        Self::from_parts(config, options, Arc::new(MemoryStore), executor, random, now)
    }

    pub(crate) fn with_store(
        config: &ClientConfig,
        options: ClientOptions,
        store: Arc<dyn ClientStore>,
        executor: Arc<dyn Executor>,
        random: Box<dyn Random>,
        now: Now,
    ) -> Result<(Self, Checker), ConfigError> {
        Ok(Self::from_parts(&VerifiedConfig::new(config)?, options, store, executor, random, now))
    }

    fn from_parts(
        config: &VerifiedConfig,
        options: ClientOptions,
        store: Arc<dyn ClientStore>,
        executor: Arc<dyn Executor>,
        mut random: Box<dyn Random>,
        now: Now,
    ) -> (Self, Checker) {
        let (trust, layout) = (store.load_trust(&config.trust), config.layout);
        let sequence = draw_first_sequence(&trust, &mut *random);
        let mut directories = Operator::BOTH.map(|operator| {
            DirectoryTracker::new(operator, Arc::clone(&config.directories[operator.index()]), now.time)
        });
        let keys = KeyTracker::new(Arc::clone(&trust), &config.trust, now.time);
        let links = Operator::BOTH.map(|operator| {
            let directory = directories[operator.index()].restart(now.time);
            let route = options.route.unwrap_or_else(|| random.next_u64() as u32);
            OperatorLink::new(
                Arc::clone(&keys.link_trust),
                operator,
                directory,
                layout.request_shape,
                route,
                &mut *random,
            )
        });
        let shared = Arc::new(ClientState::new(Arc::clone(&trust), store, &options));
        let checker = Checker::new(Arc::clone(&shared));
        let mut node = Self {
            executor,
            read_clock: None,
            stream_count: 0,
            has_filter_work: false,
            fixed_route: options.route,
            filter_deadline: Time(0),
            shared,
            random,
            links,
            slots: SlotTracker::new(&trust, layout),
            fetcher: Fetcher::default(),
            is_fetch_urgent: false,
            directories,
            keys,
            profile_trust: Arc::clone(&trust),
            profiles: None,
            profile_state: ProfileState::Undrawn,
            mode: Mode::Querying,
            step: TickState::Idle,
            schedule: Schedule::new(now.time, trust.link_profile().request_interval()),
            last_tick_time: now.time,
            sequence,
            send_times: VecDeque::new(),
            exchange_time: now.time,
            version_deadline: None,
            is_service_full: false,
            silence: OperatorSilence::new(now.time + VERSION_TIMEOUT),
            versions: VersionTracker::new(trust),
        };
        node.start_joining(now.time, JoinReason::Start);
        (node, checker)
    }

    /// Starts new links after a wake or a change of network, with a new route, group, ticket, sequence and phase.
    ///
    /// Move to a new port too, so that nothing identifies the device. Never call it because of a check.
    pub fn handle_network_change(&mut self, now: Time) {
        self.restart_links(now, JoinReason::NetworkChange);
    }

    /// Returns the pinned roots, the confirmed key statements and those of the current links.
    pub fn trust(&self) -> &Trust {
        &self.shared.trust
    }

    /// Returns whether the next request is the first of new links.
    pub(crate) fn is_unstarted(&self) -> bool {
        self.send_times.is_empty()
    }

    fn restart_links(&mut self, now: Time, reason: JoinReason) {
        self.keys.restart(now);
        self.reset_profile();
        for (link, directories) in self.links.iter_mut().zip(&mut self.directories) {
            link.restart(
                directories.restart(now),
                self.fixed_route.unwrap_or_else(|| self.random.next_u64() as u32),
                &mut *self.random,
            );
        }
        self.slots.reset_sequences();
        let sequence = draw_first_sequence(&self.shared.trust, &mut *self.random);
        self.versions.restart();
        // The ranges of a lane request follow from earlier chunks, with which an operator could mark the device.
        self.fetcher.set_target(None);
        self.send_times.clear();
        (self.sequence, self.step, self.last_tick_time) = (sequence, TickState::Idle, now);
        (self.version_deadline, self.exchange_time, self.is_service_full) = (None, now, false);
        self.silence = OperatorSilence::new(now + VERSION_TIMEOUT);
        self.start_joining(now, reason);
    }

    /// Returns the address of each frontend that gets the requests.
    pub(crate) fn iter_frontends(&self) -> impl Iterator<Item = (Operator, SocketAddr)> {
        self.links.iter().flat_map(|link| link.iter_addresses().map(|address| (link.operator, address)))
    }

    fn handle_status(&mut self, now: Now, operator: Operator, member_index: usize, status: ResponseStatus) {
        let age = self.sequence.wrapping_sub(status.acknowledged_sequence) as usize;
        if let Some(&request_time) = self.send_times.len().checked_sub(age).and_then(|index| self.send_times.get(index))
        {
            self.slots.record_round_trip(operator, (now.time - request_time).min(MAX_ROUND_TRIP_TIME));
            self.versions.handle_listing(operator, request_time, &status);
            self.keys.handle_listing(now, (&self.links[operator.index()], member_index), request_time, &status);
        }
        self.links[operator.index()].handle_status(member_index, status, self.sequence);
    }
}

impl Node for ClientNode {
    fn handle_datagram(&mut self, now: Now, _socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((operator, member_index)) =
            self.links.iter().find_map(|link| Some((link.operator, link.find_member(source)?)))
        else {
            return;
        };
        self.exchange_time = self.exchange_time.min(now.time);
        let link = &mut self.links[operator.index()];
        let frames = link.open_datagram(now, member_index, source, datagram);
        let is_authenticated = link.is_authenticated(member_index);
        if is_authenticated && (frames.is_some() || link.has_answered(member_index)) {
            self.silence.record_response(operator);
        } else if frames.is_some() || !is_authenticated && link.has_answered(member_index) {
            self.silence.extend_deadline(operator, now.time + VERSION_TIMEOUT);
        }
        let Some(frames) = frames else { return self.check_new_sessions(now.time) };
        let frame_source = FrameSource { operator, member_index, serving_mask: link.get_serving_mask() };
        for (kind, body) in frames {
            match kind {
                KeyAnnouncement::KIND => self.links[operator.index()].handle_key_announcement(member_index, body),
                FRAME_LANE_CHUNK => self.handle_chunk(now, operator, member_index, is_authenticated, body),
                _ if !is_authenticated => {}
                FragmentHeader::KIND => {
                    let version = self.versions.get_dummy_version().or(self.versions.get_current());
                    let version_number = version.map(|version| version.id().number);
                    self.links[operator.index()].record_fragment(body, version_number);
                    self.slots.handle_fragment(now.time, frame_source, body);
                }
                ProfileListing::KIND => {
                    self.profiles.get_or_insert_default().handle_listing(operator, member_index, body)
                }
                ResponseStatus::KIND => {
                    if let Ok(status) = ResponseStatus::decode_frame(body) {
                        self.handle_status(now, operator, member_index, status);
                    }
                }
                _ => {}
            }
        }
        self.apply_key_statements(now);
        self.accept_download(now);
        self.leave_drained_group(now.time);
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if matches!(self.step, TickState::Idle)
            && let Some(tick) = self.schedule.poll_tick(now.time)
        {
            self.begin_tick(now.time, tick);
        }
        match std::mem::replace(&mut self.step, TickState::Idle) {
            TickState::Collecting { cutoff, send_times, .. } => self.collect_lookups(now.time, cutoff, send_times),
            TickState::Sending { send_times, keys } if now.time >= get_first_time(send_times) => {
                self.send_due_requests(now, send_times, keys, output);
            }
            // The queue's work depends on demand, so none is done between key generation and the last send.
            step @ TickState::Sending { .. } => self.step = step,
            TickState::Idle if now.time >= self.exchange_time => {
                self.update_version(now.time);
                // The listing that a complete update waits for counts only after `update_version`.
                if self.fetcher.is_complete() {
                    self.accept_download(now);
                    self.update_version(now.time);
                }
                if self.exchange_with_queue(now.time, 0).is_none() {
                    self.exchange_time = now.time + LOCK_RETRY_INTERVAL;
                }
            }
            TickState::Idle => {}
        }
        if matches!(self.step, TickState::Idle) {
            self.submit_filter_work(now);
        }
    }

    fn get_next_deadline(&self) -> Time {
        match self.step {
            TickState::Idle => self.schedule.get_next_deadline().min(self.exchange_time),
            TickState::Collecting { retry_time, .. } => retry_time,
            TickState::Sending { send_times, .. } => get_first_time(send_times),
        }
    }
}

impl Drop for ClientNode {
    fn drop(&mut self) {
        self.shared.stop_checks(self.last_tick_time);
        self.shared.stop_threads();
    }
}

/// Returns the sequence number of new links, from which the stripes and the priorities of their slots follow.
///
/// With a long tick and stripes, clients that start together would otherwise have the same priority in each tick. An overloaded
/// operator would then drop their slots at random, and not the same share of each client's.
fn draw_first_sequence(trust: &Trust, random: &mut dyn Random) -> u32 {
    if trust.link_profile().has_long_tick() && trust.link_profile().stripe_count > 1 {
        random.next_below(FIRST_SEQUENCE_COUNT) as u32
    } else {
        draw_stripe_offset(trust, random)
    }
}

/// Returns a random number of stripes, so that clients that start together load all of them.
fn draw_stripe_offset(trust: &Trust, random: &mut dyn Random) -> u32 {
    match trust.link_profile().stripe_count {
        1 => 0,
        stripe_count => random.next_below(stripe_count.into()) as u32,
    }
}
