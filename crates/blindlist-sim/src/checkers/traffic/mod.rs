//! P5: every running process sends the same count and bytes on each of its links in every tick.
//!
//! No checker here knows the active faults. A gap between two ticks is exempt only because of an event on that link or
//! in its sender: a start, a pause, or the end of a lease.

mod requests;
mod responses;
mod servers;

use std::ops::RangeInclusive;
use std::time::Duration;

use blindlist_link::Shape;
use blindlist_protocol::SocketPurpose;
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;

use self::requests::RequestChecker;
use self::responses::ResponseChecker;
use self::servers::ServerChecker;
use crate::cluster::SendRecord;
use crate::{Cluster, Statistics};

/// The simulator's least time between two timeout calls, and rounding.
const TOLERANCE: Duration = Duration::from_micros(30);

/// A tick of a link.
#[derive(Clone, Copy)]
struct Tick {
    time: Time,
    local_time: Time,
    /// When the sender had last started or resumed.
    running_since: Time,
}

/// The ticks of one kind of link, by whether the time since the link's previous tick was checked.
#[derive(Default)]
struct TickCounts {
    checked: u64,
    exempt: u64,
}

impl TickCounts {
    /// Checks `gap` against `expected`, or counts the tick as exempt if there is none.
    fn check_gap(&mut self, gap: Duration, expected: Option<RangeInclusive<Duration>>) -> Result<(), String> {
        *if expected.is_some() { &mut self.checked } else { &mut self.exempt } += 1;
        match expected.filter(|range| !range.contains(&gap)) {
            Some(range) => Err(format!("a tick came {gap:?} after the previous one; expected {range:?}")),
            None => Ok(()),
        }
    }
}

pub(crate) struct TrafficChecker {
    servers: ServerChecker,
    requests: RequestChecker,
    responses: ResponseChecker,
}

impl TrafficChecker {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            servers: ServerChecker::new(cluster),
            requests: RequestChecker::default(),
            responses: ResponseChecker::new(cluster),
        }
    }

    /// Checks one send. `running_since` is when its sender had last started or resumed.
    pub fn check_send(&mut self, cluster: &Cluster, send: &SendRecord, running_since: Time) -> Result<(), String> {
        let tick = Tick { time: send.time, local_time: send.local_time, running_since };
        let result = match cluster.sockets.get(&send.source) {
            None => {
                self.responses.record_route(cluster, send);
                self.requests.check_send(cluster, send, tick)
            }
            // `check_step` reads these at the production frontend, which in an intercepted run is behind its proxy.
            Some((_, SocketPurpose::Public)) => Ok(()),
            Some(_) => self.servers.check_send(cluster, send, tick),
        };
        result.map_err(|error| format!("{} to {}: {error}", cluster.get_name(send.host), send.destination))
    }

    /// Checks what the frontends sent to clients in the last step, and that no running process has left out a tick.
    ///
    /// From `strict_since` on, no fault may prolong a client's move to another link profile.
    pub fn check_step(&mut self, cluster: &Cluster, strict_since: Option<Time>) -> Result<(), String> {
        self.requests.check_moves(cluster, strict_since)?;
        self.responses.check_step(cluster)?;
        self.servers.check_silence(cluster)?;
        self.requests.check_silence(cluster)
    }

    /// A link whose tick is over 1 s has few ticks in a run, of which the first is exempt, so it is counted apart.
    pub fn add_counts(&self, cluster: &Cluster, statistics: &mut Statistics) {
        statistics.add_count("requests of moving clients", self.requests.moving_count);
        statistics.add_count("max move time, in 1/1000 of the bound", self.requests.max_move_permille);
        let [request, response] = match cluster.link_profile().request_interval_ms {
            ..=1000 => ["request", "response"],
            _ => ["long request", "long response"],
        };
        for (kind, counts) in
            [("server", &self.servers.counts), (request, &self.requests.counts), (response, &self.responses.counts)]
        {
            statistics.add_count(&format!("{kind} ticks checked"), counts.checked);
            statistics.add_count(&format!("{kind} ticks exempt"), counts.exempt);
        }
    }
}

/// Returns whether the running process on `host` has sent nothing for longer than `limit`, on a clock that drifts.
fn is_overdue(cluster: &Cluster, host: HostId, previous: Option<Tick>, limit: Duration) -> bool {
    let last_time = cluster.get_running_since(host).map(|since| previous.map_or(since, |tick| tick.time.max(since)));
    last_time.is_some_and(|time| cluster.get_time() - time > limit + limit / 100)
}

fn check_shape(actual: Shape, expected: Shape) -> Result<(), String> {
    if actual == expected { Ok(()) } else { Err(format!("sent {actual:?}; expected {expected:?}")) }
}
