//! A store's links to the workers and frontends of its operator.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::peer_traffic::{PeerTraffic, list_peer_traffic};
use blindlist_link::{
    FRAME_LANE_REQUEST, LaneSender, LinkCounters, LinkTimers, Object, PeerConfig, PeerLinks, Schedule,
    compute_link_offset,
};
use blindlist_protocol::messages::control::{
    ControlShapes, FreshnessGrant, FreshnessRequest, GroupCounts, HighestVersion, VersionUse, WorkerStatus,
};
use blindlist_protocol::messages::{Message, ObjectName};
use blindlist_protocol::{
    ConfigError, NodeConfig, NodeId, NodeSecret, Operator, OperatorSettings, Role, Topology, Trust, VersionId,
    VersionKey, WorkerAssignment, decode,
};
use blindlist_runtime::{Now, Random, Time, Transmit};

use super::announcement::{Announcement, WorkerProgress};
use crate::keys::NodeKeys;

/// The control ticks of silence after which a worker or frontend counts as unresponsive.
const SILENCE_TICKS: u32 = 10;

/// A worker or frontend.
struct Member {
    link_index: usize,
    /// For a worker, the index of its cell and that of its set within the cell.
    set_id: (usize, usize),
    tick: u64,
    lane: LaneSender,
    progress: WorkerProgress,
    request: Option<FreshnessRequest>,
    oldest_used_number: Option<u64>,
    /// The last [`HighestVersion`] of the member, once it has sent one.
    known_version: Option<VersionId>,
}

pub(super) struct Cells {
    operator: Operator,
    start_time: Time,
    pub settings: OperatorSettings,
    /// By cell index.
    assignments: BTreeMap<usize, WorkerAssignment>,
    links: PeerLinks,
    /// The tick from which the offsets of `timers` count.
    schedule: Schedule,
    timers: LinkTimers<NodeId>,
    members: BTreeMap<NodeId, Member>,
    nodes_by_link: BTreeMap<usize, NodeId>,
    /// The oldest valid version that the clients of a responsive frontend use, as of the last tick.
    oldest_used_number: Option<u64>,
    /// As of the last tick.
    groups: GroupCounts,
}

impl Cells {
    pub fn new(
        config: &NodeConfig,
        secret: &NodeSecret,
        trust: Arc<Trust>,
        mut random: Box<dyn Random>,
        now: Now,
    ) -> Result<Self, ConfigError> {
        let topology = config.get_topology()?;
        let schedule = Schedule::with_random_phase(now.time, topology.settings.control_interval(), &mut *random);
        let (identity, prologue) = (secret.create_identity(), trust.get_prologue());
        let mut cells = Self {
            operator: config.get_operator()?,
            start_time: now.time,
            settings: topology.settings.clone(),
            assignments: BTreeMap::new(),
            links: PeerLinks::new(config.node.into(), identity, prologue, trust, random, 0, Vec::new()),
            timers: LinkTimers::new(schedule.get_interval()),
            schedule,
            members: BTreeMap::new(),
            nodes_by_link: BTreeMap::new(),
            oldest_used_number: None,
            groups: GroupCounts::default(),
        };
        cells.set_topology(topology, now.time)?;
        Ok(cells)
    }

    pub fn set_secret(&mut self, secret: &NodeSecret) {
        self.links.set_identity(secret.create_identity());
    }

    /// Adds and removes links to match `topology`. The remaining links keep their sessions.
    pub fn set_topology(&mut self, topology: &Topology, now: Time) -> Result<(), ConfigError> {
        let shapes = ControlShapes::new(&topology.settings)?;
        self.settings = topology.settings.clone();
        self.assignments =
            topology.cells.iter().map(|cell| (cell.index, topology.get_cell_settings(cell).get_assignment())).collect();
        let mut addresses: BTreeMap<NodeId, (SocketAddr, (usize, usize))> = BTreeMap::new();
        let get_node = |role, index| NodeId::new(self.operator, role, index);
        for cell in &topology.cells {
            let set_size = self.assignments[&cell.index].get_set_size();
            for (position, (index, address)) in cell.iter_workers().enumerate() {
                addresses.insert(get_node(Role::Worker, index), (address, (cell.index, position / set_size)));
            }
            for (index, peer) in cell.iter_frontends() {
                addresses.insert(get_node(Role::Frontend, index), (peer.internal, (cell.index, 0)));
            }
        }
        self.members.retain(|node, member| {
            match addresses.get(node) {
                Some(&(address, _)) => self.links.set_address(member.link_index, address),
                None => self.links.remove_peer(member.link_index),
            }
            addresses.contains_key(node)
        });
        self.timers.retain_links(|node| addresses.contains_key(node));
        for (node, (address, set_id)) in addresses {
            let shape = if node.role == Role::Worker { shapes.store_to_worker } else { shapes.store_to_frontend };
            let config = PeerConfig { id: node.into(), address, shape, interval: self.schedule.get_interval() };
            let member = self.members.entry(node).or_insert_with(|| {
                let offset = compute_link_offset(node.index as usize, config.interval);
                self.timers.add_link(node, self.schedule.get_next_deadline() + offset, now);
                Member {
                    link_index: self.links.add_peer(config),
                    set_id,
                    tick: 0,
                    lane: LaneSender::new(),
                    progress: WorkerProgress::default(),
                    request: None,
                    oldest_used_number: None,
                    known_version: None,
                }
            });
            member.set_id = set_id;
            self.links.set_shape(member.link_index, shape);
        }
        self.nodes_by_link = self.members.iter().map(|(&node, member)| (member.link_index, node)).collect();
        Ok(())
    }

    pub fn get_next_deadline(&self) -> Time {
        self.timers.get_next_deadline()
    }

    pub fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        let Some((link_index, frames)) = self.links.handle_datagram(now, source, datagram) else { return };
        let Some(member) = self.nodes_by_link.get(&link_index).and_then(|node| self.members.get_mut(node)) else {
            return;
        };
        for (kind, body) in frames {
            match kind {
                FRAME_LANE_REQUEST => member.lane.handle_request(body),
                WorkerStatus::KIND => member.progress.held = WorkerStatus::decode_frame(body).unwrap_or_default().held,
                VersionUse::KIND => {
                    member.oldest_used_number =
                        VersionUse::decode_frame(body).ok().and_then(|frame| frame.oldest_number);
                }
                HighestVersion::KIND => {
                    member.known_version = HighestVersion::decode_frame(body).ok().map(|frame| frame.version);
                }
                FreshnessRequest::KIND => {
                    let Ok(request) = FreshnessRequest::decode_frame(body) else { continue };
                    let is_newer = |last: FreshnessRequest| {
                        last.incarnation != request.incarnation || last.send_time < request.send_time
                    };
                    if member.request.is_none_or(is_newer) {
                        member.request = Some(request);
                    }
                }
                _ => {}
            }
        }
    }

    /// Sends the ticks that are due. `resolve` gets a member, its link's index and the object that it requests.
    pub fn send_due_tick<'a>(
        &mut self,
        now: Now,
        output: &mut dyn Transmit,
        keys: &NodeKeys,
        create_announcement: impl FnOnce(&Self) -> Option<Announcement<'a>>,
        mut resolve: impl FnMut(NodeId, usize, ObjectName) -> Option<Object>,
    ) -> Option<Announcement<'a>> {
        if self.schedule.poll_tick(now.time).is_some() {
            let frontends = self.iter_responsive(Role::Frontend, now);
            self.oldest_used_number = frontends.filter_map(|(_, member)| member.oldest_used_number).min();
            let frontends = self.members.iter().filter(|(node, _)| node.role == Role::Frontend);
            let frontends = frontends.map(|(node, member)| (node.index as usize, self.is_responsive(member, now)));
            self.groups = GroupCounts::count_groups(keys.trust().link_profile(), frontends);
        }
        if now.time < self.timers.get_next_deadline() {
            return None;
        }
        let announcement = create_announcement(self);
        while let Some(node) = self.timers.poll_link(now.time) {
            let member = self.members.get_mut(&node).expect("only members have timers");
            member.tick += 1;
            self.links.send_tick(now, member.link_index, output, |writer| {
                let Some(announcement) = &announcement else { return keys.write_fragment(writer, member.tick) };
                match (node.role, member.request) {
                    (Role::Worker, _) => {
                        let (assignment, details) = announcement.create_assignment(&member.progress);
                        assignment.write_frame(writer) && details.write_frame(writer)
                    }
                    (_, Some(request)) => {
                        FreshnessGrant { request, validities: announcement.validities.clone(), groups: self.groups }
                            .write_frame(writer)
                    }
                    (_, None) => false,
                };
                keys.write_fragment(writer, member.tick);
                member.lane.write_chunks(writer, |name| {
                    let name = decode(name).ok()?;
                    member.progress.record_request(name);
                    resolve(node, member.link_index, name)
                });
            });
        }
        announcement
    }

    /// Returns the oldest valid version that the clients of a responsive frontend use.
    pub fn get_oldest_used_number(&self) -> Option<u64> {
        self.oldest_used_number
    }

    pub fn iter_worker_progress(&self, now: Now) -> impl Iterator<Item = &WorkerProgress> {
        self.iter_responsive(Role::Worker, now).map(|(_, member)| &member.progress)
    }

    /// Returns whether there are responsive workers, and all of them have shown that they use cell patches.
    pub fn uses_cell_patches(&self, now: Now) -> bool {
        self.iter_worker_progress(now).map(|worker| worker.uses_cell_patches).min().unwrap_or(false)
    }

    pub fn get_silence_timeout(&self) -> Duration {
        self.schedule.get_interval() * SILENCE_TICKS
    }

    /// Returns whether the store has run long enough to have heard every member that runs.
    pub fn has_heard_members(&self, now: Now) -> bool {
        now.time - self.start_time > self.get_silence_timeout()
    }

    /// Returns whether no worker has run since the store's start.
    pub fn lacks_workers(&self, now: Now) -> bool {
        let mut workers = self.members.iter().filter(|(node, _)| node.role == Role::Worker);
        self.has_heard_members(now)
            && workers.all(|(_, member)| self.links.get_incarnation(member.link_index).is_none())
    }

    fn is_responsive(&self, member: &Member, now: Now) -> bool {
        self.links.get_silence(member.link_index, now) < self.get_silence_timeout()
    }

    fn iter_responsive(&self, role: Role, now: Now) -> impl Iterator<Item = (&NodeId, &Member)> {
        self.members.iter().filter(move |(node, member)| node.role == role && self.is_responsive(member, now))
    }

    /// Returns each member with the newest saved version that it knows of, or with `None` until it has sent that.
    pub fn iter_known_versions(&self) -> impl Iterator<Item = (NodeId, Option<VersionId>)> {
        self.members.iter().map(|(&node, member)| (node, member.known_version))
    }

    pub fn count_responsive(&self, role: Role, now: Now) -> usize {
        self.iter_responsive(role, now).count()
    }

    /// Returns the number of the newest of the versions `live` and `staged` up to which every set of workers has advanced.
    ///
    /// A set that can serve none of them does not count, and neither does a worker that holds none. Only `staged` needs
    /// enough workers for the full load: a saved version that fewer hold costs slots, but a wait for it could cost all.
    pub fn find_served_number(&self, live: &[VersionId], staged: Option<VersionId>, now: Now) -> Option<u64> {
        let versions = Vec::from_iter(live.iter().copied().chain(staged));
        let mut sets = BTreeMap::<_, Vec<&[VersionKey]>>::new();
        for (_, Member { set_id, progress, .. }) in self.iter_responsive(Role::Worker, now) {
            if versions.iter().any(|version| progress.held.contains(&version.get_key())) {
                sets.entry(*set_id).or_default().push(&progress.held);
            }
        }
        let find_newest = |((cell_index, _), workers): ((usize, usize), Vec<&[VersionKey]>)| {
            versions.iter().rfind(|version| {
                let holder_count = workers.iter().filter(|held| held.contains(&version.get_key())).count();
                let assignment = self.assignments[&cell_index];
                match Some(**version) == staged {
                    true => assignment.can_serve_all_clients(holder_count, workers.len()),
                    false => assignment.can_serve_version(holder_count, workers.len()),
                }
            })
        };
        sets.into_iter().filter_map(find_newest).map(|version| version.number).min()
    }

    pub fn list_traffic(&self) -> Vec<PeerTraffic> {
        list_peer_traffic(&self.links)
    }

    pub fn get_counters(&self) -> LinkCounters {
        *self.links.get_counters()
    }
}
