//! The links between servers. They are derived from the topology, so a link that is never used is a violation too.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindlist_link::Shape;
use blindlist_protocol::{NodeId, Role, SocketPurpose};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;

use super::{TOLERANCE, Tick, TickCounts, check_shape, is_overdue};
use crate::Cluster;
use crate::cluster::SendRecord;
use crate::process::Process;

struct ServerLink {
    sender: HostId,
    receiver: HostId,
    roles: (Role, Role),
    interval: Duration,
    previous: Option<Tick>,
}

pub(super) struct ServerChecker {
    links: BTreeMap<(SocketAddr, SocketAddr), ServerLink>,
    /// The first shape seen between each pair of roles, by the number of workers that the sender's topology lacks
    /// and by the link profile of the frontend's group.
    shapes: BTreeMap<((Role, Role), usize, u32), Shape>,
    /// When each worker and frontend of a pool last sent on a link to the other role.
    paced_send_times: BTreeMap<HostId, Time>,
    is_pool: bool,
    pub counts: TickCounts,
}

/// Returns the tick of the link between two server sockets, if the topology has one.
fn find_link_interval(cluster: &Cluster, nodes: [NodeId; 2], purpose: SocketPurpose) -> Option<Duration> {
    let spec = &cluster.parameters().spec;
    let get_cell = |node: NodeId| {
        let frontend_count = spec.settings.groups_per_cell * usize::from(spec.generation.frontends_per_client);
        node.index as usize / if node.role == Role::Worker { spec.settings.get_worker_count() } else { frontend_count }
    };
    let store_count = nodes.iter().filter(|node| node.role == Role::Store).count();
    match purpose {
        SocketPurpose::Replication if store_count > 0 => {
            Some(Duration::from_millis(spec.replication_interval_ms.into()))
        }
        SocketPurpose::Internal if nodes[0].party == nodes[1].party && nodes[0].role != nodes[1].role => {
            match store_count {
                0 => (get_cell(nodes[0]) == get_cell(nodes[1])).then(|| spec.settings.batch_interval()),
                _ => Some(spec.settings.control_interval()),
            }
        }
        _ => None,
    }
}

impl ServerChecker {
    pub fn new(cluster: &Cluster) -> Self {
        let mut links = BTreeMap::new();
        for (&source, &(sender, purpose)) in &cluster.sockets {
            for (&destination, &(receiver, _)) in cluster.sockets.iter().filter(|(_, other)| other.1 == purpose) {
                let nodes =
                    [sender, receiver].map(|host| cluster.get_node_id(host).expect("servers own these sockets"));
                if let Some(interval) = find_link_interval(cluster, nodes, purpose).filter(|_| sender != receiver) {
                    let link = ServerLink {
                        sender,
                        receiver,
                        roles: (nodes[0].role, nodes[1].role),
                        interval,
                        previous: None,
                    };
                    links.insert((source, destination), link);
                }
            }
        }
        let is_pool = cluster.parameters().spec.settings.get_assignment().is_pool();
        Self {
            links,
            shapes: BTreeMap::new(),
            paced_send_times: BTreeMap::new(),
            is_pool,
            counts: TickCounts::default(),
        }
    }

    pub fn check_send(&mut self, cluster: &Cluster, send: &SendRecord, tick: Tick) -> Result<(), String> {
        let link = self.links.get_mut(&(send.source, send.destination));
        let link = link.filter(|link| cluster.membership.get_link_start(link.sender, link.receiver).is_some());
        let link = link.ok_or("the topology has no such link")?;
        let profile_serial = match link.roles {
            (Role::Frontend, Role::Worker) => cluster.get_group_profile(link.sender).serial,
            // A faulty worker keeps the first profile.
            (Role::Worker, Role::Frontend)
                if !matches!(cluster.world.get_node(link.sender), Some(Process::FaultyWorker(_))) =>
            {
                cluster.get_group_profile(link.receiver).serial
            }
            _ => 0,
        };
        let shape_key = (link.roles, cluster.count_lacked_workers(link.sender), profile_serial);
        check_shape(send.shape, *self.shapes.entry(shape_key).or_insert(send.shape))?;
        link.previous
            .take_if(|previous| Some(previous.time) < cluster.membership.get_link_start(link.sender, link.receiver));
        let is_paced = self.is_pool && link.roles.0 != Role::Store && link.roles.1 != Role::Store;
        if is_paced
            && self.paced_send_times.insert(link.sender, tick.time) == Some(tick.time)
            && tick.time - tick.running_since > TOLERANCE
        {
            return Err("the link shares its offset with another link of the sender".into());
        }
        let Some(previous) =
            link.previous.replace(tick).filter(|previous| previous.running_since == tick.running_since)
        else {
            return self.counts.check_gap(Duration::ZERO, None);
        };
        // A process that wakes sends the tick that is due at once, and the next one at its usual time.
        let was_late = previous.time - previous.running_since <= TOLERANCE;
        let min_gap = if was_late { Duration::from_nanos(1) } else { link.interval - TOLERANCE };
        self.counts.check_gap(tick.local_time - previous.local_time, Some(min_gap..=link.interval + TOLERANCE))
    }

    pub fn check_silence(&self, cluster: &Cluster) -> Result<(), String> {
        let is_silent = |link: &ServerLink| {
            let start_time = cluster.membership.get_link_start(link.sender, link.receiver);
            start_time.is_some_and(|time| cluster.get_time() - time > 2 * link.interval || time == Time(0))
                && is_overdue(cluster, link.sender, link.previous, link.interval)
        };
        match self.links.iter().find(|(_, link)| is_silent(link)) {
            Some(((_, destination), link)) => {
                Err(format!("{} is running and silent towards {destination}", cluster.get_name(link.sender)))
            }
            None => Ok(()),
        }
    }
}
