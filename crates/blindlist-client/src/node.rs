//! The client's state machine: the schedule of requests, and the exchange between the links and the queue.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FRAME_LANE_CHUNK, Schedule};
use blindlist_protocol::messages::client::{ClientLayout, Intent, ResponseStatus};
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_protocol::messages::{Fetcher, Message, ObjectName};
use blindlist_protocol::{ClientConfig, ConfigError, Directory, Operator, Trust, decode};
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};

use crate::filter_worker::FilterWorker;
use crate::operator_link::OperatorLink;
use crate::queue::{FreshVersion, Lookup};
use crate::shared::{QueueState, Shared, lock, try_lock};
use crate::slots::{FrameSource, PreparedKeys, SlotTracker};
use crate::versions::VersionTracker;
use crate::{Checker, ClientOptions, ClientStatus, Refusal};

/// A client whose tick is longer than this joins at this pace, so that it need not wait several ticks for a version.
const JOIN_INTERVAL: Duration = Duration::from_millis(250);
/// After this long without admission a client continues at its normal pace, so that an outage draws no flood.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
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
/// How often a client with a long tick looks for installed prefilter files and expired checks.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a start, a wake or an expiry checks wait for a fresh version. Later ones are refused on arrival.
const VERSION_TIMEOUT: Duration = Duration::from_millis(2800);

/// Whether the client holds leases.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// Asks for leases at [`JOIN_INTERVAL`] until the given time.
    Joining(Time),
    /// Sends slots in every tick.
    Querying,
    /// One operator is full, so the next request releases the lease at the other.
    Releasing,
    /// Sends nothing until the next tick of the schedule.
    Refused,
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
    shared: Arc<Shared>,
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
    filter_worker: FilterWorker,
    is_service_full: bool,
}

impl ClientNode {
    /// Returns a client that starts to connect at `now`, and the handle for its callers.
    pub fn new(
        config: &ClientConfig,
        options: ClientOptions,
        mut random: Box<dyn Random>,
        now: Now,
    ) -> Result<(Self, Checker), ConfigError> {
        let trust = Arc::new(Trust::new(&config.trust)?);
        let layout = ClientLayout::new(trust.generation())?;
        let [a, b] = Operator::BOTH.map(|operator| {
            let directory =
                trust.verify_directory(operator, &config.directories[operator.index()], now.unix_seconds)?;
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
        let shared = Arc::new(Shared::new(Arc::clone(&trust), &options));
        let checker = Checker { shared: Arc::clone(&shared) };
        let mut node = Self {
            filter_worker: FilterWorker::new(Arc::clone(&shared), options.shared_filters),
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
        node.start_joining(now.time);
        Ok((node, checker))
    }

    /// Moves the work that touches the prefilter to a thread, which ends with the node. Call it before the node runs.
    ///
    /// Otherwise the node does that work between two requests. That is deterministic, as a simulator needs, but a
    /// delta or the restart of many checks can then delay a request, which a real user's client must not allow.
    pub fn spawn_filter_thread(&mut self) -> io::Result<()> {
        self.filter_worker.spawn_thread()
    }

    /// Restarts the schedule at a random phase, which spreads clients that start together over the batches.
    fn set_mode(&mut self, mode: Mode, earliest: Time, interval: Duration) {
        (self.mode, self.schedule) = (mode, Schedule::with_random_phase(earliest, interval, &mut *self.random));
    }

    fn start_joining(&mut self, now: Time) {
        self.links.iter_mut().for_each(OperatorLink::reconnect);
        let interval = self.shared.trust.generation().request_interval();
        let mode = if interval > JOIN_INTERVAL { Mode::Joining(now + JOIN_TIMEOUT) } else { Mode::Querying };
        self.set_mode(mode, now, interval.min(JOIN_INTERVAL));
    }

    /// Decides everything about the request of `tick` other than the rows inside its keys.
    fn begin_tick(&mut self, now: Time, tick: u64) {
        let generation = self.shared.trust.generation();
        let (request_interval, deadline) = (generation.request_interval(), generation.deadline());
        let (tick_time, interval) = (self.schedule.get_deadline(tick), self.schedule.get_interval());
        let must_join = now - self.last_tick_time > generation.get_lease_timeout() || self.mode == Mode::Refused;
        if now - tick_time > MAX_TICK_LATENESS && !must_join {
            return;
        }
        let pause = (now - std::mem::replace(&mut self.last_tick_time, now)).saturating_sub(interval);
        if must_join {
            return self.start_joining(now);
        }
        // With a long tick, one missed response is enough. With a short one, a frontend may pause briefly.
        let silence_timeout = (2 * deadline).max(Duration::from_secs(1));
        for link in &mut self.links {
            link.extend_timeouts(pause);
            link.check_members(now, silence_timeout, &mut *self.random);
        }
        self.update_version(now);
        let is_admitted = self.links.iter().all(|link| link.get_serving_mask() != 0);
        self.is_service_full &= !is_admitted;
        let has_all_members = self.links.iter().all(OperatorLink::has_common_ticket);
        let is_joined =
            |timeout: Time| has_all_members || is_admitted && timeout - now <= JOIN_TIMEOUT - MEMBER_JOIN_TIME;
        if self.links.iter().any(OperatorLink::is_service_full) {
            (self.mode, self.is_service_full) = (Mode::Releasing, true);
        } else if let Mode::Joining(timeout) = self.mode
            && (now >= timeout || is_joined(timeout) && now < self.versions.get_fresh_version().valid_until)
        {
            self.exchange_time = now;
            return self.set_mode(Mode::Querying, now, request_interval);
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
        let QueueState { queue, link_status: status, filter_updates } = &mut *state;
        let (version, has_new_files) = (self.versions.get_fresh_version(), !self.versions.filter_updates.is_empty());
        let mut view = try_lock(&self.shared.view)?;
        view.set_version(version, self.versions.get_current().map(|current| current.id()), has_new_files);
        let (is_filter_updating, filter_number) = (view.is_filter_updating(), view.get_filter_number());
        drop(view);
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
        // Only a client that waits for a file needs to wake often. Otherwise it wakes once more to expire its slots.
        let idle_time = if status.needs_filter_file || self.slots.has_requests() {
            QUEUE_POLL_INTERVAL
        } else {
            10 * QUEUE_POLL_INTERVAL
        };
        let version_time = Some(self.version_deadline.unwrap_or(version.valid_until)).filter(|&time| time > now);
        self.exchange_time = version_time.map_or(now + idle_time, |time| time.min(now + idle_time));
        let lookups = std::iter::from_fn(|| queue.take_lookup(now)).take(lookup_count).collect();
        let has_filter_work = has_new_files || !is_filter_updating && queue.needs_planning(now);
        drop(state);
        if has_filter_work {
            self.filter_worker.schedule_run();
        }
        Some(lookups)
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
        let generation = self.shared.trust.generation();
        let intent = match self.mode {
            Mode::Joining(_) => Intent::Join,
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
            Mode::Joining(_) => ClientLayout::JOIN_LANE_BYTES,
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
        let Some((name, object)) = self.fetcher.take_complete() else { return };
        let accepted = object.verify().ok().and_then(|bytes| match (name, self.directory_source) {
            (ObjectName::Directory(serial), Some(operator)) => {
                let signed = decode(&bytes).ok()?;
                let directory = self.shared.trust.verify_directory(operator, &signed, now.unix_seconds).ok()?;
                (directory.serial == serial).then(|| self.links[operator.index()].set_directory(directory.clone()))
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
                FragmentHeader::KIND => {
                    self.links[operator.index()].set_refusing(member_index, body.len() <= size_of::<FragmentHeader>());
                    self.slots.handle_fragment(now.time, frame_source, body);
                }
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
                if self.exchange_with_queue(now.time, 0).is_none() {
                    self.exchange_time = now.time + LOCK_RETRY_INTERVAL;
                }
            }
            Step::Idle => {}
        }
        if matches!(self.step, Step::Idle) {
            self.filter_worker.run_inline(now);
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
    }
}
