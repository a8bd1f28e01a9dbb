//! The links of a worker or frontend to the other nodes of its operator.
//!
//! The format of a link between a frontend and a worker depends only on the frontend's group. Its capacity also depends
//! on the size of the pool, but each end computes what it sends from its own topology and accepts any number of frames.
//! So the nodes of a cell can reload a new topology in any order.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FrameWriter, Frames, LinkTimers, PeerConfig, PeerLinks, Schedule, Shape, compute_link_offset};
use blindlist_protocol::messages::batch::{BatchLayout, SlotAddress};
use blindlist_protocol::{ConfigError, LinkProfile, NodeConfig, NodeId, NodeSecret, Role, STORE_COUNT, Trust};
use blindlist_runtime::{Now, PREFETCH_COUNT, Random, ReceivedDatagram, Time, Transmit};
use smallvec::SmallVec;
use zerocopy::FromBytes;

use crate::create_batch_layout;

/// The batch ticks without a datagram after which a worker or a frontend takes the other to be silent.
pub(crate) const MAX_SILENT_TICKS: u32 = 3;
/// How often in a tick a node wakes for frequent datagrams, which affect only what later ticks send. A wake-up costs more
/// CPU time than a datagram does (journal/bug-3541-cpu-time-of-coded-profiles.md).
pub(crate) const RECEIVES_PER_TICK: u32 = 8;

/// A link between a frontend and a worker, as one of them sees it.
#[derive(Clone)]
pub(crate) struct BatchLink {
    /// The other end.
    pub node: NodeId,
    pub address: SocketAddr,
    /// The frontend's group.
    pub group_index: usize,
    pub link_profile: LinkProfile,
    pub layout: BatchLayout,
}

impl BatchLink {
    pub fn get_node_index(&self) -> usize {
        self.node.index as usize
    }
}

/// Returns the links of a worker or frontend to the nodes of the opposite role in its cell, ordered by node index.
pub(crate) fn list_batch_links(config: &NodeConfig, trust: &Trust) -> Result<Vec<BatchLink>, ConfigError> {
    let (operator, (cell, _), settings) = (config.get_operator()?, config.get_cell()?, config.get_cell_settings()?);
    let (mut links, link_profiles) = (Vec::new(), trust.get_link_profiles());
    for group in &cell.groups {
        let link_profile = link_profiles.get_group_profile(config.get_group_move(), group.index as u32);
        let layout = create_batch_layout(link_profile, &settings)?;
        let create_link = |role, (index, address)| BatchLink {
            node: NodeId::new(operator, role, index),
            address,
            group_index: group.index,
            link_profile: link_profile.clone(),
            layout,
        };
        if config.node.role == Role::Worker {
            links.extend(group.iter_members().map(|(index, peer)| create_link(Role::Frontend, (index, peer.internal))));
        } else if group.iter_members().any(|(index, _)| index == config.node.index as usize) {
            links.extend(cell.iter_workers().map(|peer| create_link(Role::Worker, peer)));
        }
    }
    Ok(links)
}

/// The sender of a datagram.
#[derive(Clone, Copy)]
pub(crate) enum Peer {
    /// The store with this index.
    Store(usize),
    /// The worker or frontend with this node index.
    Batch(usize),
}

/// The plaintext of datagrams that were queued together.
pub(crate) struct OpenedDatagrams<'a>(SmallVec<[(Peer, Frames<'a>); PREFETCH_COUNT]>);

impl<'a> OpenedDatagrams<'a> {
    /// Yields the peer, the kind and the body of each frame.
    pub fn iter_frames(&self) -> impl Iterator<Item = (Peer, u8, &'a [u8])> {
        self.0.iter().flat_map(|(peer, frames)| frames.clone().map(|(kind, body)| (*peer, kind, body)))
    }

    /// Yields the address at the start of each key or answer frame of `kind`.
    pub fn iter_addresses(&self, kind: u8) -> impl Iterator<Item = &'a SlotAddress> {
        let frames = self.iter_frames().filter(move |frame| frame.1 == kind);
        frames.filter_map(|(.., body)| Some(SlotAddress::ref_from_prefix(body).ok()?.0))
    }
}

/// Links to the three stores, at peer indices `0..STORE_COUNT`, and to the cell's nodes of the opposite role.
pub(crate) struct OperatorLinks {
    pub peers: PeerLinks,
    /// The tick of the links to the stores.
    pub control_schedule: Schedule,
    /// The tick of the links between frontends and workers.
    pub batch_schedule: Schedule,
    /// When each of those links sends, by the peer's node index.
    pub batch_timers: LinkTimers<usize>,
    /// How long received datagrams may wait.
    pub coalescing_interval: Duration,
    /// The peer index of each of those links, by the peer's node index.
    peer_indices: BTreeMap<usize, usize>,
    own_index: usize,
    pacing_interval: Duration,
}

impl OperatorLinks {
    /// Returns the links to the stores. [`Self::set_batch_links`] adds the others.
    pub fn new(
        config: &NodeConfig,
        secret: &NodeSecret,
        trust: &Trust,
        control_shape: Shape,
        mut random: Box<dyn Random>,
        now: Now,
    ) -> Result<Self, ConfigError> {
        let (operator, topology) = (config.get_operator()?, config.get_topology()?);
        let settings = &topology.settings;
        let (control_interval, batch_interval) = (settings.control_interval(), settings.batch_interval());
        let create_peer = |(index, address)| PeerConfig {
            id: NodeId::new(operator, Role::Store, index).into(),
            address,
            shape: control_shape,
            interval: control_interval,
        };
        let stores = topology.stores.into_iter().enumerate().map(create_peer).collect();
        let [control_schedule, batch_schedule] = [control_interval, batch_interval]
            .map(|interval| Schedule::with_random_phase(now.time, interval, &mut *random));
        let pacing_interval = settings.get_pacing_interval();
        // It uses keys only at its tick. One receive between two ticks halves what the tick has to drain.
        let is_coded_worker = config.node.role == Role::Worker && !settings.get_assignment().is_pool();
        let (identity, authorizer) = (secret.create_identity(), Arc::new(trust.clone()));
        Ok(Self {
            peers: PeerLinks::new(config.node.into(), identity, trust.get_prologue(), authorizer, random, 0, stores),
            control_schedule,
            batch_schedule,
            batch_timers: LinkTimers::new(batch_interval),
            coalescing_interval: batch_interval / if is_coded_worker { 2 } else { RECEIVES_PER_TICK },
            peer_indices: BTreeMap::new(),
            own_index: config.node.index as usize,
            pacing_interval,
        })
    }

    /// Adopts the store addresses of `config`, and `secret`.
    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret) -> Result<(), ConfigError> {
        self.peers.set_identity(secret.create_identity());
        for (store_index, address) in config.get_topology()?.stores.into_iter().enumerate() {
            self.peers.set_address(store_index, address);
        }
        Ok(())
    }

    /// Adds, removes and resizes links to match `links`. The remaining ones keep their sessions and their phases.
    pub fn set_batch_links(&mut self, links: &[BatchLink], now: Time) {
        let mut previous = std::mem::take(&mut self.peer_indices);
        let interval = self.batch_schedule.get_interval();
        for link in links {
            let shape = if link.node.role == Role::Worker { link.layout.key_shape } else { link.layout.answer_shape };
            let peer_index = previous.remove(&link.get_node_index()).unwrap_or_else(|| {
                // Each node starts with another peer. An even shift keeps the members of a group half a tick apart.
                let offset = compute_link_offset(link.get_node_index() + 2 * self.own_index, self.pacing_interval);
                let tick_time = self.batch_schedule.get_next_deadline() + offset;
                self.batch_timers.add_link(link.get_node_index(), tick_time, now.min(tick_time));
                self.peers.add_peer(PeerConfig { id: link.node.into(), address: link.address, shape, interval })
            });
            self.peers.set_address(peer_index, link.address);
            self.peers.set_shape(peer_index, shape);
            self.peer_indices.insert(link.get_node_index(), peer_index);
        }
        self.batch_timers.retain_links(|node_index| !previous.contains_key(node_index));
        previous.into_values().for_each(|peer_index| self.peers.remove_peer(peer_index));
    }

    /// Returns the other end of the link with `peer_index`, which [`PeerLinks::handle_datagram`] has returned.
    pub fn find_peer(&self, peer_index: usize) -> Peer {
        if peer_index < STORE_COUNT {
            return Peer::Store(peer_index);
        }
        let id = self.peers.get_config(peer_index).expect("a removed link delivers nothing").id;
        Peer::Batch(NodeId::from_peer_id(id).expect("the ID is that of a node").index as usize)
    }

    /// Sends one tick to the worker or frontend with `node_index`, which `batch_timers` has returned.
    pub fn send_batch_tick(
        &mut self,
        now: Now,
        node_index: usize,
        output: &mut dyn Transmit,
        write: impl FnOnce(&mut FrameWriter),
    ) {
        self.peers.send_tick(now, self.peer_indices[&node_index], output, write);
    }

    /// Like [`Self::send_batch_tick`], but a send thread may call `write`.
    pub fn submit_batch_tick(
        &mut self,
        now: Now,
        node_index: usize,
        output: &mut dyn Transmit,
        write: impl FnOnce(&mut FrameWriter) + Send + 'static,
    ) {
        self.peers.submit_tick(now, self.peer_indices[&node_index], output, write);
    }

    /// Returns whether the worker or frontend with `node_index` has been silent for over [`MAX_SILENT_TICKS`].
    pub fn is_silent(&self, node_index: usize, now: Now) -> bool {
        self.peers.get_silence(self.peer_indices[&node_index], now)
            > MAX_SILENT_TICKS * self.batch_schedule.get_interval()
    }

    /// Decrypts `datagrams` in place, and returns the peer and the frames of each that is authentic and new.
    pub fn open_datagrams<'a>(&mut self, now: Now, datagrams: &'a mut [ReceivedDatagram<'_>]) -> OpenedDatagrams<'a> {
        let open_datagram = |(source, datagram): &'a mut ReceivedDatagram<'_>| {
            let (peer_index, frames) = self.peers.handle_datagram(now, *source, datagram)?;
            Some((self.find_peer(peer_index), frames))
        };
        OpenedDatagrams(datagrams.iter_mut().filter_map(open_datagram).collect())
    }

    pub fn get_next_deadline(&self) -> Time {
        let next_tick = self.control_schedule.get_next_deadline().min(self.batch_schedule.get_next_deadline());
        next_tick.min(self.batch_timers.get_next_deadline())
    }

    /// Returns how many stores were heard within the last ten control ticks.
    pub fn count_responsive_stores(&self, now: Now) -> usize {
        STORE_COUNT - self.list_silent_stores(now).len()
    }

    /// Returns the indices of the stores that have not been heard within ten control ticks.
    pub fn list_silent_stores(&self, now: Now) -> Vec<usize> {
        let timeout = 10 * self.control_schedule.get_interval();
        (0..STORE_COUNT).filter(|&index| self.peers.get_silence(index, now) >= timeout).collect()
    }
}
