//! The client's state machine: the schedule of requests, and the exchange between the links and the queue.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FRAME_LANE_CHUNK, Schedule};
use blindlist_protocol::messages::client::{ClientLayout, Intent, ResponseStatus};
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_protocol::messages::{Fetcher, Message, ObjectName};
use blindlist_protocol::{ClientConfig, ConfigError, Directory, Operator, Signed, Trust, decode};
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};

use crate::operator_link::OperatorLink;
use crate::queue::{FreshVersion, Lookup};
use crate::shared::{QueueState, Shared, lock, try_lock};
use crate::slots::{FrameSource, PreparedKeys, SlotTracker};
use crate::store::{ClientStore, MemoryStore};
use crate::versions::VersionTracker;
use crate::{Checker, ClientOptions, ClientStatus, Refusal};

/// A client whose tick is longer than this joins at this pace, so that it need not wait several ticks for a version.
const JOIN_INTERVAL: Duration = Duration::from_millis(250);
/// After this long without admission a client slows to its normal pace, so that an outage draws no flood.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
/// A client that no frontend answers lengthens its interval by the time since [`JOIN_TIMEOUT`], divided by this.
const JOIN_BACKOFF_DIVISOR: u32 = 4;
/// A refused client asks again after between one and two times this, or its tick if that is longer.
const BACKOFF_TIME: Duration = Duration::from_secs(2);
/// A tick that is later than this, after a short suspend, is skipped. Its request would move the session's responses.
const MAX_TICK_LATENESS: Duration = Duration::from_millis(250);
/// The largest random delay of a request. It hides the wake-up latency of the thread, which depends on CPU load.
const MAX_SEND_WINDOW: Duration = Duration::from_millis(20);
/// A status for an older request than this, and than twice the deadline, lists no versions.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(4);
/// The send times of this many requests are kept however old they are.
const MIN_SEND_TIME_COUNT: usize = 4;
/// A client joins for at least this long while any member has not admitted it, which would take two ticks afterwards.
const MEMBER_JOIN_TIME: Duration = Duration::from_secs(2);
/// The wait before the queue's lock is tried again.
const LOCK_RETRY_INTERVAL: Duration = Duration::from_micros(100);
/// How often a client with a long tick and no other thread looks for installed prefilter files and expired checks.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a start, a wake or an expiry checks wait for a fresh version. Later ones are refused on arrival.
const VERSION_TIMEOUT: Duration = Duration::from_millis(2800);

/// Whether the client holds leases.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// Asks for leases at [`JOIN_INTERVAL`] until `timeout`.
    Joining { timeout: Time, reason: JoinReason },
    /// Has had no answer by the given time, and asks ever more slowly until it reaches its tick.
    Retrying(Time),
    /// Sends slots in every tick.
    Querying,
    /// One operator is full, so the next request releases the lease at the other.
    Releasing,
    /// Sends nothing until the next tick of the schedule.
    Refused,
}

/// Why a client joins.
#[derive(Clone, Copy, PartialEq, Eq)]
enum JoinReason {
    /// Many clients may start together, so the first slot has a random phase within the tick.
    Start,
    /// The time of the change is as good a phase as a random one, so the first slot follows the admission.
    NetworkChange,
    /// A frontend has answered a retry. No further retries follow.
    Recovery,
}

/// The progress of the current tick.
enum Step {
    /// Waits for the next tick.
    Idle,
    /// Takes lookups from the queue as soon as its lock is free, and dummies instead from `cutoff`.
    Collecting { retry_time: Time, cutoff: Time, send_time: Time },
    /// Waits for the send time.
    Ready { send_time: Time, keys: Option<PreparedKeys> },
    /// Has sent to the first member of each group, and waits for the send time of the second.
    Staggering { send_time: Time, keys: Option<PreparedKeys> },
}

/// A client without I/O. It uses socket index 0.
pub struct ClientNode {
    pub(crate) shared: Arc<Shared>,
    /// See [`ClientOptions::route`].
    fixed_route: Option<u32>,
    random: Box<dyn Random>,
    links: [OperatorLink; 2],
    versions: VersionTracker,
    slots: SlotTracker,
    fetcher: Fetcher,
    /// The operator whose directory is being fetched. Other objects come from both.
    directory_source: Option<Operator>,
    mode: Mode,
    step: Step,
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
    /// Fetched directories that the filter worker must store.
    unsaved_directories: Vec<(Operator, Signed<Directory>)>,
    is_service_full: bool,
}

impl ClientNode {
    /// Returns a client that starts to connect at `now`, and the handle for its callers.
    pub fn new(
        config: &ClientConfig,
        options: ClientOptions,
        random: Box<dyn Random>,
        now: Now,
    ) -> Result<(Self, Checker), ConfigError> {
        Self::with_store(config, options, Arc::new(MemoryStore), random, now)
    }

    pub(crate) fn with_store(
        config: &ClientConfig,
        options: ClientOptions,
        store: Arc<dyn ClientStore>,
        mut random: Box<dyn Random>,
        now: Now,
    ) -> Result<(Self, Checker), ConfigError> {
        let trust = Arc::new(Trust::new(&config.trust)?);
        let layout = ClientLayout::new(trust.generation())?;
        let [a, b] = Operator::BOTH.map(|operator| {
            // An expired directory still leads to frontends, which prove who they are and offer the current one.
            let verify_directory = |signed| trust.verify_directory(operator, signed, 0);
            let (configured, stored) =
                (verify_directory(&config.directories[operator.index()])?, store.load_directory(operator));
            let stored = stored.as_ref().and_then(|signed| verify_directory(signed).ok());
            let directory = stored.filter(|stored| stored.serial > configured.serial).unwrap_or(configured);
            let route = options.route.unwrap_or_else(|| random.next_u64() as u32);
            let link = OperatorLink::new(
                Arc::clone(&trust),
                operator,
                directory.clone(),
                layout.request_shape,
                route,
                &mut *random,
            );
            Ok::<_, ConfigError>(link)
        });
        let shared = Arc::new(Shared::new(Arc::clone(&trust), store, &options));
        let checker = Checker::new(Arc::clone(&shared));
        let mut node = Self {
            fixed_route: options.route,
            filter_deadline: Time(0),
            unsaved_directories: Vec::new(),
            shared,
            random,
            links: [a?, b?],
            slots: SlotTracker::new(&trust, layout),
            fetcher: Fetcher::default(),
            directory_source: None,
            mode: Mode::Querying,
            step: Step::Idle,
            schedule: Schedule::new(now.time, trust.generation().request_interval()),
            last_tick_time: now.time,
            sequence: 0,
            send_times: VecDeque::new(),
            exchange_time: now.time,
            version_deadline: None,
            is_service_full: false,
            versions: VersionTracker::new(trust),
        };
        node.start_joining(now.time, JoinReason::Start);
        Ok((node, checker))
    }

    /// Starts new links after a wake or a change of network, with a new route, group, ticket, sequence and phase.
    ///
    /// Move to a new port too, so that nothing identifies the device. Never call it because of a check.
    pub fn handle_network_change(&mut self, now: Time) {
        self.restart_links(now, JoinReason::NetworkChange);
    }

    /// Makes the node take installed prefilter files at once rather than at its next exchange with the queue.
    pub fn request_exchange(&mut self, now: Time) {
        self.exchange_time = self.exchange_time.min(now);
    }

    /// Makes checks wait briefly for a prefilter that is being loaded. It holds for the current links.
    pub(crate) fn expect_filter(&mut self, now: Time) {
        self.filter_deadline = now + VERSION_TIMEOUT;
    }

    /// Returns whether the next request is the first of new links.
    pub(crate) fn is_unstarted(&self) -> bool {
        self.send_times.is_empty()
    }

    fn restart_links(&mut self, now: Time, reason: JoinReason) {
        for link in &mut self.links {
            link.restart(self.fixed_route.unwrap_or_else(|| self.random.next_u64() as u32), &mut *self.random);
        }
        self.slots.reset_sequences();
        self.send_times.clear();
        (self.sequence, self.step, self.last_tick_time) = (0, Step::Idle, now);
        (self.version_deadline, self.exchange_time, self.is_service_full) = (None, now, false);
        self.start_joining(now, reason);
    }

    /// Restarts the schedule at a random phase, which spreads clients that start together over the batches.
    fn set_mode(&mut self, mode: Mode, earliest: Time, interval: Duration) {
        (self.mode, self.schedule) = (mode, Schedule::with_random_phase(earliest, interval, &mut *self.random));
    }

    fn start_joining(&mut self, now: Time, reason: JoinReason) {
        let interval = self.shared.trust.generation().request_interval();
        let joining = Mode::Joining { timeout: now + JOIN_TIMEOUT, reason };
        let mode = if interval > JOIN_INTERVAL { joining } else { Mode::Querying };
        self.set_mode(mode, now, interval.min(JOIN_INTERVAL));
    }

    /// Decides everything about the request of `tick` other than the rows inside its keys.
    fn begin_tick(&mut self, now: Time, tick: u64) {
        let generation = self.shared.trust.generation();
        let deadline = generation.deadline();
        let (tick_time, interval) = (self.schedule.get_deadline(tick), self.schedule.get_interval());
        if self.mode != Mode::Refused && now - self.last_tick_time > generation.get_lease_timeout()
            || now - tick_time > generation.get_lease_timeout()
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
        // With a long tick, one missed response is enough. With a short one, a frontend may pause briefly.
        let silence_timeout = (2 * deadline).max(Duration::from_secs(1));
        for link in &mut self.links {
            link.extend_timeouts(pause);
            link.check_members(now, silence_timeout, &mut *self.random);
        }
        self.update_version(now);
        if self.update_mode(now) {
            return;
        }
        // Keys are ready before the send time, which is drawn before the queue is read.
        let lead = (Duration::from_millis(2) + Duration::from_micros(20) * self.slots.get_slot_count() as u32)
            .min(interval / 8);
        let window = (interval / 8).min(MAX_SEND_WINDOW);
        // The wake-up latency depends on CPU load, so it moves the send time only if the keys would be late otherwise.
        let start = if now - tick_time <= lead / 2 { tick_time } else { now };
        let send_time = start + lead + Duration::from_nanos(self.random.next_below(window.as_nanos() as u64));
        self.step = Step::Collecting { retry_time: now, cutoff: start + lead / 2, send_time };
    }

    /// Returns whether the new mode has its own schedule, so that the current tick is dropped.
    fn update_mode(&mut self, now: Time) -> bool {
        let request_interval = self.shared.trust.generation().request_interval();
        let is_admitted = self.links.iter().all(|link| link.get_serving_mask() != 0);
        self.is_service_full &= !is_admitted;
        if self.links.iter().any(OperatorLink::is_service_full) {
            (self.mode, self.is_service_full) = (Mode::Releasing, true);
            return false;
        }
        let has_session = self.links.iter().any(OperatorLink::has_session);
        let has_all_members = self.links.iter().all(OperatorLink::has_common_ticket);
        let is_joined = |timeout: Time| {
            (has_all_members || is_admitted && timeout - now <= JOIN_TIMEOUT - MEMBER_JOIN_TIME)
                && now < self.versions.get_fresh_version().valid_until
        };
        match self.mode {
            Mode::Joining { timeout, reason: JoinReason::NetworkChange } if is_joined(timeout) => {
                let phase = Duration::from_nanos(self.random.next_below(JOIN_INTERVAL.as_nanos() as u64));
                (self.mode, self.schedule) = (Mode::Querying, Schedule::new(now + phase, request_interval));
            }
            Mode::Joining { timeout, reason } if now >= timeout && !has_session && reason != JoinReason::Recovery => {
                // The backoff counts from the last request, so that no gap after the timeout has the join pace.
                self.schedule_retry(now, Time(now.0.saturating_sub(JOIN_INTERVAL.as_nanos() as u64)), has_session);
                return false;
            }
            Mode::Joining { timeout, .. } if now >= timeout || is_joined(timeout) => {
                self.set_mode(Mode::Querying, now, request_interval);
            }
            Mode::Retrying(start) => {
                self.schedule_retry(now, start, has_session);
                return false;
            }
            _ => return false,
        }
        self.exchange_time = now;
        true
    }

    /// Chooses the time of the tick after the current one, for a client that has been retrying since `start`.
    fn schedule_retry(&mut self, now: Time, start: Time, has_session: bool) {
        let request_interval = self.shared.trust.generation().request_interval();
        let (mode, interval) = match JOIN_INTERVAL + (now - start) / JOIN_BACKOFF_DIVISOR {
            _ if has_session => {
                (Mode::Joining { timeout: now + JOIN_TIMEOUT, reason: JoinReason::Recovery }, JOIN_INTERVAL)
            }
            interval if interval < request_interval => (Mode::Retrying(start), interval),
            _ => (Mode::Querying, request_interval),
        };
        (self.mode, self.schedule) = (mode, Schedule::new(now + interval, interval));
    }

    fn update_version(&mut self, now: Time) {
        if let Ok(mut files) = self.shared.filter_files.try_lock() {
            self.versions.add_filter_files(files.drain(..));
        }
        self.versions.choose_version(now, &self.links);
        let directory = || self.links.iter().find_map(|link| Some((link.operator, link.find_newer_directory()?)));
        let (source, target) = match self.versions.select_object() {
            Some(target) => (None, Some(target)),
            None => directory()
                .map(|(operator, serial)| (operator, (ObjectName::Directory(serial), Directory::MAX_SIZE)))
                .unzip(),
        };
        let target = target.or_else(|| self.versions.select_filter_update());
        if std::mem::replace(&mut self.directory_source, source) != source {
            self.fetcher.set_target(None);
        }
        self.fetcher.set_target(target);
    }

    /// Gives the queue the version and the outcomes, and takes up to `lookup_count` lookups.
    ///
    /// Returns `None` if another thread holds a lock.
    fn exchange_with_queue(&mut self, now: Time, lookup_count: usize) -> Option<Vec<Lookup>> {
        self.slots.expire_requests(now, self.links.each_ref().map(OperatorLink::get_serving_mask));
        let mut state = try_lock(&self.shared.state)?;
        let QueueState { queue, link_status: status, filter_updates, unsaved_directories } = &mut *state;
        let (version, has_new_files) = (self.versions.get_fresh_version(), !self.versions.filter_updates.is_empty());
        let mut view = try_lock(&self.shared.view)?;
        view.set_filter_deadline(self.filter_deadline);
        view.set_version(version, self.versions.get_current().map(|current| current.id()), has_new_files);
        let (is_filter_updating, filter_number) = (view.is_filter_updating(), view.get_filter_number());
        drop(view);
        let has_new_directories = !self.unsaved_directories.is_empty();
        unsaved_directories.append(&mut self.unsaved_directories);
        filter_updates.append(&mut self.versions.filter_updates);
        if !is_filter_updating && filter_number != self.versions.get_filter_number() {
            self.versions.discard_filter();
        }
        let no_fresh_version = Refusal::NoFreshVersion { filter_age: None };
        if self.versions.take_history_change() {
            // The queue knows versions by number, so nothing of the previous history may remain in it or in flight.
            self.slots.expire_requests(Time::MAX, [0; 2]);
            self.slots.outcomes.iter_mut().for_each(|(_, outcome)| *outcome = Err(no_fresh_version));
            queue.set_version(FreshVersion::default());
        }
        for (lookup, outcome) in self.slots.outcomes.drain(..) {
            let is_fresh = now < self.versions.get_expiry(lookup.version);
            queue.complete_lookup(now, lookup, if is_fresh { outcome } else { Err(no_fresh_version) });
        }
        queue.set_version(version);
        self.version_deadline =
            (now >= version.valid_until).then(|| self.version_deadline.unwrap_or(now + VERSION_TIMEOUT));
        let version_refusal = self.version_deadline.filter(|&deadline| now >= deadline).map(|_| no_fresh_version);
        queue.set_global_refusal(now, self.is_service_full.then_some(Refusal::ServiceFull).or(version_refusal));
        queue.expire_checks(now);
        *status = ClientStatus {
            is_connected: self.links.iter().all(OperatorLink::is_connected),
            filter_version: self.versions.get_filter_number(),
            needs_filter_file: self.versions.needs_filter_file(),
            issue_time: self.versions.get_current().map(|current| current.manifest().issue_time),
            slots: self.slots.counters,
            ..ClientStatus::default()
        };
        self.exchange_time = self.get_next_exchange_time(now, version.valid_until, status.needs_filter_file);
        let lookups = std::iter::from_fn(|| queue.take_lookup(now)).take(lookup_count).collect();
        let has_filter_work = has_new_files || has_new_directories || !is_filter_updating && queue.needs_planning(now);
        let needs_filter_file = status.needs_filter_file;
        drop(state);
        if has_filter_work {
            self.shared.schedule_filter_work();
        }
        if needs_filter_file {
            self.shared.filter_loader.notify_thread();
        }
        Some(lookups)
    }

    fn get_next_exchange_time(&self, now: Time, valid_until: Time, needs_filter_file: bool) -> Time {
        // Only a client that waits for a file needs to wake often. Otherwise it wakes once more to expire its slots.
        let poll_time = if self.shared.link_thread.is_registered() {
            Time::MAX
        } else if needs_filter_file || self.slots.has_requests() {
            now + QUEUE_POLL_INTERVAL
        } else {
            now + 10 * QUEUE_POLL_INTERVAL
        };
        let deadlines = [self.version_deadline.unwrap_or(valid_until), self.filter_deadline];
        deadlines.into_iter().filter(|&time| time > now).fold(poll_time, Time::min)
    }

    fn collect_lookups(&mut self, now: Time, cutoff: Time, send_time: Time) {
        let version = self.versions.get_current().filter(|_| self.mode == Mode::Querying).cloned();
        let lookup_count = if version.is_some() { self.slots.get_slot_count() } else { 0 };
        let lookups = self.exchange_with_queue(now, lookup_count);
        self.step = if lookups.is_none() && now < cutoff {
            Step::Collecting { retry_time: cutoff.min(now + LOCK_RETRY_INTERVAL), cutoff, send_time }
        } else {
            let lookups = lookups.unwrap_or_default();
            let keys = version
                .map(|version| self.slots.prepare_keys(self.sequence, send_time, version, &lookups, &mut *self.random));
            Step::Ready { send_time, keys }
        };
    }

    /// Starts the request of this tick, and returns how long after the first members the second ones get it.
    fn begin_request(&mut self, now: Time) -> Duration {
        // A handshake that has completed since the start of the tick ends the backoff too.
        if let Mode::Retrying(start) = self.mode
            && self.links.iter().any(OperatorLink::has_session)
        {
            self.schedule_retry(now, start, true);
        }
        let generation = self.shared.trust.generation();
        let intent = match self.mode {
            Mode::Joining { .. } | Mode::Retrying(_) => Intent::Join,
            Mode::Querying => Intent::Query,
            Mode::Releasing | Mode::Refused => Intent::Release,
        };
        self.links.iter_mut().for_each(|link| link.begin_request(now, self.sequence, intent));
        self.sequence = self.sequence.wrapping_add(1);
        self.send_times.push_back(now);
        let history_time = (2 * generation.deadline()).max(MAX_ROUND_TRIP_TIME);
        if self.send_times.len() > MIN_SEND_TIME_COUNT && now - self.send_times[0] > history_time {
            self.send_times.pop_front();
        }
        if intent == Intent::Join { Duration::ZERO } else { generation.get_member_stagger() }
    }

    /// Sends the current request to the member `member_index` of both groups.
    fn send_request(&mut self, now: Now, member_index: usize, keys: Option<&PreparedKeys>, output: &mut dyn Transmit) {
        let lane_bytes = match self.mode {
            Mode::Joining { .. } | Mode::Retrying(_) => ClientLayout::JOIN_LANE_BYTES,
            Mode::Querying => self.shared.trust.generation().client_lane_bytes as usize,
            Mode::Releasing | Mode::Refused => 0,
        };
        for link in &mut self.links {
            let operator = link.operator;
            let is_source = lane_bytes > 0 && self.directory_source.is_none_or(|source| source == operator);
            link.send_request(now, member_index, &mut *self.random, output, |writer| {
                keys.inspect(|keys| keys.write_slots(writer, operator));
                if is_source {
                    self.fetcher.write_request(writer, get_source_index(operator, member_index), lane_bytes);
                }
            });
        }
    }

    /// Sends the current request to the second members, if groups have them, and ends the tick.
    fn finish_request(&mut self, now: Now, keys: Option<&PreparedKeys>, output: &mut dyn Transmit) {
        for member_index in 1..self.shared.trust.generation().frontends_per_client.into() {
            self.send_request(now, member_index, keys, output);
        }
        // After a pause, this request takes the place of the tick that has become due, so that there is no burst.
        self.schedule.poll_tick(now.time);
        if self.mode == Mode::Releasing {
            let backoff = BACKOFF_TIME.max(self.shared.trust.generation().request_interval());
            self.set_mode(Mode::Refused, now.time + backoff, backoff);
        }
    }

    fn handle_status(&mut self, now: Time, operator: Operator, member_index: usize, status: ResponseStatus) {
        let age = self.sequence.wrapping_sub(status.acknowledged_sequence) as usize;
        if let Some(&request_time) = self.send_times.len().checked_sub(age).and_then(|index| self.send_times.get(index))
        {
            self.slots.record_round_trip(operator, (now - request_time).min(MAX_ROUND_TRIP_TIME));
            self.versions.handle_listing(operator, request_time, &status);
        }
        self.links[operator.index()].handle_status(member_index, status, self.sequence);
    }

    fn accept_download(&mut self, now: Now) {
        // An update may be complete before both operators list it. Rejecting it would repeat the download from one source.
        if matches!(self.fetcher.get_name(), Some(ObjectName::FilterUpdate(number)) if !self.versions.is_common(number))
        {
            return;
        }
        let Some((name, object)) = self.fetcher.take_complete() else { return };
        let accepted = object.verify().ok().and_then(|bytes| match (name, self.directory_source) {
            (ObjectName::Directory(serial), Some(operator)) => {
                let signed = decode(&bytes).ok()?;
                let directory = self.shared.trust.verify_directory(operator, &signed, now.unix_seconds).ok()?;
                (directory.serial == serial).then(|| self.links[operator.index()].set_directory(directory.clone()))?;
                self.unsaved_directories.push((operator, signed));
                Some(())
            }
            _ => self.versions.accept_object(now, name, &bytes),
        });
        match accepted {
            Some(()) => self.fetcher.set_target(None),
            None => self.fetcher.restart(),
        }
    }
}

/// Numbers the frontends of both operators for the lane.
fn get_source_index(operator: Operator, member_index: usize) -> usize {
    2 * member_index + operator.index()
}

impl Node for ClientNode {
    fn handle_datagram(&mut self, now: Now, _socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((operator, member_index)) =
            self.links.iter().find_map(|link| Some((link.operator, link.find_member(source)?)))
        else {
            return;
        };
        let link = &mut self.links[operator.index()];
        let Some(frames) = link.open_datagram(now, member_index, source, datagram) else { return };
        let frame_source = FrameSource { operator, member_index, serving_mask: link.get_serving_mask() };
        for (kind, body) in frames {
            match kind {
                FragmentHeader::KIND => self.slots.handle_fragment(now.time, frame_source, body).unwrap_or_default(),
                FRAME_LANE_CHUNK => self.fetcher.handle_chunk(get_source_index(operator, member_index), body),
                ResponseStatus::KIND => {
                    if let Ok(status) = ResponseStatus::decode_frame(body) {
                        self.handle_status(now.time, operator, member_index, status);
                    }
                }
                _ => {}
            }
        }
        self.accept_download(now);
        self.exchange_time = self.exchange_time.min(now.time);
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if matches!(self.step, Step::Idle)
            && let Some(tick) = self.schedule.poll_tick(now.time)
        {
            self.begin_tick(now.time, tick);
        }
        match std::mem::replace(&mut self.step, Step::Idle) {
            Step::Collecting { cutoff, send_time, .. } => self.collect_lookups(now.time, cutoff, send_time),
            Step::Ready { send_time, keys } if now.time >= send_time => {
                let stagger = self.begin_request(now.time);
                self.send_request(now, 0, keys.as_ref(), output);
                if stagger.is_zero() {
                    self.finish_request(now, keys.as_ref(), output);
                } else {
                    self.step = Step::Staggering { send_time: send_time + stagger, keys };
                }
            }
            Step::Staggering { send_time, keys } if now.time >= send_time => {
                self.finish_request(now, keys.as_ref(), output);
            }
            // The queue's work depends on demand, so none is done between key generation and the send.
            step @ (Step::Ready { .. } | Step::Staggering { .. }) => self.step = step,
            Step::Idle if now.time >= self.exchange_time => {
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
            Step::Idle => {}
        }
        if matches!(self.step, Step::Idle) && !self.shared.filter_worker.is_registered() {
            self.shared.run_filter_work(|| now);
        }
    }

    fn get_next_deadline(&self) -> Time {
        match self.step {
            Step::Idle => self.schedule.get_next_deadline().min(self.exchange_time),
            Step::Collecting { retry_time, .. } => retry_time,
            Step::Ready { send_time, .. } | Step::Staggering { send_time, .. } => send_time,
        }
    }
}

impl Drop for ClientNode {
    fn drop(&mut self) {
        let queue = &mut lock(&self.shared.state).queue;
        lock(&self.shared.view).set_version(FreshVersion::default(), None, false);
        queue.set_global_refusal(self.last_tick_time, Some(Refusal::Stopped));
        queue.set_version(FreshVersion::default());
        self.shared.stop_threads();
    }
}
