//! The requests of a client to one operator, whichever frontend serves it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use blindlist_link::Shape;
use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::{LinkProfile, Party, SocketPurpose};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;

use super::{Tick, TickCounts, check_shape, is_overdue};
use crate::Cluster;
use crate::cluster::SendRecord;
use crate::parameters::STEP;

/// A client with a longer tick asks for admission at this pace, for at most `JOIN_TIMEOUT`.
const JOIN_INTERVAL: Duration = Duration::from_millis(250);
const JOIN_TIMEOUT: Duration = Duration::from_millis(15_500);
/// A client without a session makes each gap an eighth longer than the last, until it reaches its tick.
const RETRY_GROWTH_DIVISOR: u32 = 8;
/// The send windows of the three requests around two such gaps.
const MAX_RETRY_ERROR: Duration = Duration::from_millis(46);
/// A refused client sends nothing for between one and two times this, or its tick if that is longer.
const BACKOFF_TIME: Duration = Duration::from_secs(2);
/// From a refusal to the backoff: a client waits for a newer directory, for a silent member and for a lease conflict.
const MAX_BACKOFF_DELAY: Duration = Duration::from_secs(8);
/// The largest random delay of a request, if an eighth of the tick is more.
const MAX_SEND_WINDOW: Duration = Duration::from_millis(20);
/// The rounding of a drifting clock.
const MAX_STAGGER_ERROR: Duration = Duration::from_micros(1);

#[derive(Default)]
struct RequestLink {
    previous: Option<Tick>,
    /// The frontends that got the request of `previous`.
    copy_count: u8,
    /// When the client began to ask for admission, until it sends at its normal pace.
    join_start: Option<Time>,
    /// Whether the request of `previous` belonged to a session.
    was_sealed: bool,
    /// The route in the last hello.
    route: u32,
    /// The gap before `previous`, unless the client has started or paused since.
    previous_gap: Option<Duration>,
    /// The gaps in a row that may have been retries.
    retry_count: u32,
    /// Whether the client has returned from retries to the join pace before.
    has_retried: bool,
    /// Whether `previous` was sent during a move to another link profile.
    is_moving: bool,
}

impl RequestLink {
    fn start_joining(&mut self, time: Time) {
        (self.join_start, self.previous_gap, self.retry_count, self.has_retried) = (Some(time), None, 0, false);
    }

    /// Returns the range of the next gap if the client may be retrying. Its first gap after a pause has no predecessor.
    fn find_retry_range(&self, interval: Duration) -> Option<RangeInclusive<Duration>> {
        let shortest = *get_gap_range(JOIN_INTERVAL).end();
        let (start, end) = self.previous_gap.map(|gap| gap + gap / RETRY_GROWTH_DIVISOR).map_or(
            (shortest, interval + MAX_SEND_WINDOW),
            |gap| {
                (shortest.max(gap.min(interval).saturating_sub(MAX_RETRY_ERROR)), gap.min(interval) + MAX_RETRY_ERROR)
            },
        );
        (!self.was_sealed && !self.has_retried && self.join_start.is_some()).then_some(start..=end)
    }

    /// Checks that the second member of a group gets each request once, the generation's stagger after the first.
    fn check_second_copy(&mut self, link_profile: &LinkProfile, tick: Tick) -> Result<(), String> {
        self.copy_count += 1;
        let first = self.previous.filter(|_| self.copy_count == 2).ok_or("the second member got a surplus request")?;
        let (delay, stagger) = (tick.local_time - first.local_time, link_profile.get_member_stagger());
        let is_joining = self.join_start.is_some() && link_profile.request_interval() > JOIN_INTERVAL;
        // Both send times are drawn together, so a wake makes a copy that is overdue leave at once.
        let is_overdue_copy = tick.time == tick.running_since && (is_joining || delay > stagger);
        let follows_overdue_copy = first.time == first.running_since && delay < stagger;
        if delay.abs_diff(stagger) <= MAX_SEND_WINDOW.min(stagger) + MAX_STAGGER_ERROR
            || is_joining && delay <= 2 * MAX_SEND_WINDOW
            || is_overdue_copy
            || follows_overdue_copy
        {
            return Ok(());
        }
        Err(format!("the second member got the request after {delay:?}; expected {stagger:?}"))
    }
}

#[derive(Default)]
pub(super) struct RequestChecker {
    /// By the serial of a link profile.
    shapes: BTreeMap<u32, Shape>,
    links: BTreeMap<(HostId, Party), RequestLink>,
    pub counts: TickCounts,
    /// The requests of clients that move to another link profile, whose sizes are checked and whose gaps are not.
    pub moving_count: u64,
    /// By client, the time for which its gaps were exempt while no fault could prolong a move.
    move_durations: BTreeMap<HostId, Duration>,
    /// The largest share of its bound that one of `move_durations` has reached.
    pub max_move_permille: u64,
}

/// Each request leaves at a random time within a window of at most an eighth of the tick.
fn get_gap_range(interval: Duration) -> RangeInclusive<Duration> {
    interval - interval / 8..=interval + interval / 8
}

/// Returns the longest gap when a client changes its pace, which restarts its schedule at a random phase.
fn get_max_transition_gap(interval: Duration) -> Duration {
    interval + interval / 8 + JOIN_INTERVAL
}

/// Returns the longest gap of a backoff, if a frontend told the client on `host` that it is full shortly before `tick`.
fn find_max_backoff_gap(cluster: &Cluster, host: HostId, tick: Tick) -> Option<Duration> {
    let (refusal_time, link_profile) = (cluster.get_client(host)?.refusal_time?, cluster.link_profile());
    let interval = link_profile.request_interval();
    // A pause of the client, unless it outlasts the lease, delays the backoff.
    let has_paused = tick.local_time - refusal_time > tick.time - tick.running_since;
    let max_delay = MAX_BACKOFF_DELAY + 2 * interval + link_profile.get_lease_timeout() * has_paused.into();
    (tick.local_time - refusal_time <= max_delay).then(|| 2 * BACKOFF_TIME.max(interval) + 2 * JOIN_INTERVAL)
}

impl RequestChecker {
    pub fn check_send(&mut self, cluster: &Cluster, send: &SendRecord, tick: Tick) -> Result<(), String> {
        let receiver = cluster.sockets.get(&send.destination).filter(|(_, purpose)| *purpose == SocketPurpose::Public);
        let frontend = receiver.and_then(|&(host, _)| cluster.get_node_id(host)).ok_or("that is no public address")?;
        let link = self.links.entry((send.host, frontend.party)).or_default();
        let client = cluster.get_client(send.host);
        let link_profile = client.map_or(cluster.link_profile(), |client| client.node.link_profile());
        let create_shape = || ClientLayout::new(link_profile).expect("the profile is valid").request_shape;
        let shape = *self.shapes.entry(link_profile.serial).or_insert_with(create_shape);
        // A client that moves to the groups of another link profile joins again.
        let move_time = client.and_then(|client| client.move_time);
        if move_time >= Some(link.previous.map_or(Time(0), |previous| previous.local_time)) {
            let shape = self.shapes.values().copied().find(|&other| other == send.shape).unwrap_or(shape);
            *link = RequestLink { previous: Some(tick), is_moving: true, ..RequestLink::default() };
            self.moving_count += 1;
            return check_shape(send.shape, shape);
        }
        check_shape(send.shape, shape)?;
        if !frontend.index.is_multiple_of(link_profile.frontends_per_client.into()) {
            return if link.is_moving { Ok(()) } else { link.check_second_copy(link_profile, tick) };
        }
        if link.is_moving {
            let was_sealed = send.header.is_sealed();
            *link = RequestLink { previous: Some(tick), copy_count: 1, was_sealed, ..RequestLink::default() };
            link.route = if was_sealed { 0 } else { send.hello_route };
            link.start_joining(tick.time);
            self.moving_count += 1;
            return Ok(());
        }
        self.check_first_copy(cluster, link_profile, (send, frontend.party), tick)
    }

    /// Checks the time of a request to the first member of a group of `party`.
    fn check_first_copy(
        &mut self,
        cluster: &Cluster,
        link_profile: &LinkProfile,
        (send, party): (&SendRecord, Party),
        tick: Tick,
    ) -> Result<(), String> {
        let link = self.links.entry((send.host, party)).or_default();
        let copy_count = std::mem::replace(&mut link.copy_count, 1);
        // A process that is killed between two staggered copies sends only the first.
        let was_interrupted = |previous: Tick| previous.running_since != tick.running_since;
        if link.previous.is_some_and(|previous| !was_interrupted(previous))
            && copy_count != link_profile.frontends_per_client
        {
            return Err(format!("the previous tick went to {copy_count} frontends"));
        }
        let interval = link_profile.request_interval();
        let retry_range = link.find_retry_range(interval);
        link.was_sealed = send.header.is_sealed();
        let has_new_route =
            !link.was_sealed && std::mem::replace(&mut link.route, send.hello_route) != send.hello_route;
        let previous = link.previous.replace(tick).filter(|previous| previous.running_since == tick.running_since);
        let Some(previous) = previous else {
            link.start_joining(tick.time);
            return self.counts.check_gap(Duration::ZERO, None);
        };
        let gap = tick.local_time - previous.local_time;
        let is_backoff = gap >= BACKOFF_TIME.max(interval)
            && find_max_backoff_gap(cluster, send.host, previous).is_some_and(|max_gap| gap <= max_gap);
        // A client that wakes sends the request that is due at once, and may find only then that its lease has ended.
        let was_late = previous.time - previous.running_since <= interval.min(JOIN_INTERVAL) / 8;
        // A client starts new links when frontends that have not restarted no longer know its sessions.
        let reply_time = cluster.get_client(send.host).and_then(|client| client.handshake_reply_time);
        let is_new_link = has_new_route && link_profile.has_long_tick() && reply_time > Some(previous.local_time);
        if is_backoff || was_late || is_new_link {
            link.start_joining(tick.time);
            return self.counts.check_gap(gap, None);
        }
        let Some(join_start) = link.join_start.filter(|_| interval > JOIN_INTERVAL) else {
            return self.counts.check_gap(gap, Some(get_gap_range(interval)));
        };
        link.previous_gap = Some(gap);
        if retry_range.as_ref().is_some_and(|range| range.contains(&gap)) {
            (link.join_start, link.retry_count) = (Some(tick.time), link.retry_count + 1);
            return self.counts.check_gap(gap, retry_range);
        }
        let retry_count = std::mem::take(&mut link.retry_count);
        if retry_count == 1 && get_gap_range(interval).contains(&gap) {
            // The previous gap was the one between the two paces, and had a retry's length by chance.
            link.join_start = None;
            return self.counts.check_gap(gap, Some(get_gap_range(interval)));
        }
        if retry_count > 0 {
            // A completed handshake ends the retries, once, and shortens the gap in which it falls.
            (link.join_start, link.has_retried) = (Some(tick.time), true);
            let longest = *retry_range.unwrap_or(get_gap_range(interval)).end();
            return self.counts.check_gap(gap, Some(*get_gap_range(JOIN_INTERVAL).start()..=longest));
        }
        if get_gap_range(JOIN_INTERVAL).contains(&gap) && previous.time - join_start <= JOIN_TIMEOUT {
            return self.counts.check_gap(gap, Some(get_gap_range(JOIN_INTERVAL)));
        }
        // The one gap between the two paces. `check_silence` bounds it.
        link.join_start = None;
        self.counts.check_gap(gap, None)
    }

    /// Bounds the time for which a client's own state exempts its gaps. The bound is zero until a change is signed.
    pub fn check_moves(&mut self, cluster: &Cluster, strict_since: Option<Time>) -> Result<(), String> {
        let (change_count, link_profile) = (cluster.trust().get_link_profiles().newest.serial, cluster.link_profile());
        for host in cluster.list_clients() {
            let Some(client) = cluster.get_client(host).filter(|client| client.move_time.is_some()) else { continue };
            if change_count == 0 {
                return Err(format!("{} moves although the link profile has not changed", cluster.get_name(host)));
            }
            if strict_since.is_none() || client.is_profile_served() || cluster.get_running_since(host).is_none() {
                continue;
            }
            // In each change, every group of a client may drain under it.
            let spec = &cluster.parameters().spec;
            let move_count = change_count * (spec.cell_count * spec.settings.groups_per_cell) as u32;
            let bound = move_count * 3 * (link_profile.request_interval() + link_profile.deadline());
            let duration = self.move_durations.entry(host).or_default();
            *duration += STEP;
            self.max_move_permille = self.max_move_permille.max((1000.0 * duration.div_duration_f64(bound)) as u64);
            if *duration > bound {
                return Err(format!("{} has moved between link profiles for over {bound:?}", cluster.get_name(host)));
            }
        }
        Ok(())
    }

    pub fn check_silence(&self, cluster: &Cluster) -> Result<(), String> {
        let interval = cluster.link_profile().request_interval();
        for (&(host, party), link) in &self.links {
            let max_backoff_gap = link.previous.and_then(|previous| find_max_backoff_gap(cluster, host, previous));
            // After a wake, a client may skip a late tick and then restart its schedule.
            let limit = max_backoff_gap.unwrap_or_default().max(interval + get_max_transition_gap(interval));
            if is_overdue(cluster, host, link.previous, limit) {
                return Err(format!("{} is running and silent towards operator {party}", cluster.get_name(host)));
            }
        }
        Ok(())
    }
}
